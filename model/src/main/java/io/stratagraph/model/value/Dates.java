package io.stratagraph.model.value;

import io.stratagraph.model.StratagraphException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.tinkerpop.gremlin.util.DatetimeHelper;
import org.jspecify.annotations.Nullable;

/**
 * Gremlin's one date type, which has two Java classes: 3.7 drivers send {@link Date}, and 3.8 drivers and the loader
 * send {@link OffsetDateTime}. A date denotes an instant; its class and its offset affect no comparison.
 */
public final class Dates {
    private static final Pattern CALENDAR_DATE = Pattern.compile("[+-]?\\d++-\\d++-\\d++");

    private Dates() {}

    public static boolean isDate(@Nullable Object value) {
        return value instanceof OffsetDateTime || value instanceof Date;
    }

    /** Returns the instant of {@code date}, for which {@link #isDate} must hold. */
    public static Instant toInstant(Object date) {
        return date instanceof OffsetDateTime dateTime ? dateTime.toInstant() : ((Date) date).toInstant();
    }

    /** Returns the epoch milliseconds of {@code date}, rounded down and limited to the range of a long. */
    public static long toSaturatedEpochMillis(Object date) {
        Instant instant = toInstant(date);
        if (instant.isAfter(Instant.ofEpochMilli(Long.MAX_VALUE))) {
            return Long.MAX_VALUE;
        }
        return instant.isBefore(Instant.ofEpochMilli(Long.MIN_VALUE)) ? Long.MIN_VALUE : instant.toEpochMilli();
    }

    /** Returns {@code date} with its own offset, or in UTC if it has none. {@link #isDate} must hold. */
    public static OffsetDateTime toOffsetDateTime(Object date) {
        return date instanceof OffsetDateTime dateTime
                ? dateTime
                : toInstant(date).atOffset(ZoneOffset.UTC);
    }

    /**
     * Parses the ISO 8601 forms of Gremlin's {@code datetime()}; a missing offset means UTC. Throws
     * {@code INVALID_REQUEST} for any other text, and for a day that its month does not have.
     */
    public static OffsetDateTime parse(String text) {
        try {
            Matcher calendarDate = CALENDAR_DATE.matcher(text);
            if (calendarDate.lookingAt()) {
                // This resolves strictly. DatetimeHelper replaces February 30 with the last day of the month.
                var _ = LocalDate.parse(calendarDate.group());
            }
            return DatetimeHelper.parse(text);
        } catch (DateTimeException e) {
            throw StratagraphException.invalidRequest("Can't parse an ISO 8601 date: " + e.getMessage());
        }
    }
}
