package io.stratagraph.front.server.driver;

import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/** Converts between the date types of the drivers and the two of a query, {@link Date} and {@link OffsetDateTime}. */
public final class WireDates {
    private WireDates() {}

    /** Converts a date of any other type, taking one without an offset as UTC. Returns other values unchanged. */
    public static @Nullable Object convertRequestValue(@Nullable Object value) {
        return switch (value) {
            case Timestamp timestamp -> Date.from(timestamp.toInstant());
            case Instant instant -> instant.atOffset(ZoneOffset.UTC);
            case ZonedDateTime zoned -> zoned.toOffsetDateTime();
            case LocalDateTime local -> local.atOffset(ZoneOffset.UTC);
            case LocalDate day -> day.atStartOfDay().atOffset(ZoneOffset.UTC);
            case null, default -> value;
        };
    }

    /** Truncates {@code dateTime} to milliseconds. */
    public static Date toDate(OffsetDateTime dateTime) {
        return Date.from(dateTime.toInstant());
    }
}
