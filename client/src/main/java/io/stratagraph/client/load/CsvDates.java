package io.stratagraph.client.load;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the spellings of a date that have one meaning: the year comes first, or the month is an English name. */
final class CsvDates {
    private static final int MAX_LENGTH = 64;
    private static final Pattern DATE_TIME = Pattern.compile(
            "(?i)(?:(?<year>\\d{4}|[+-]\\d{4,8})[-/.](?<month>\\d\\d?)[-/.](?<day>\\d\\d?)|(?<namedDate>\\w+[ -]\\w+,?[ -]\\d{4}))"
                    + "(?:[T ](?<time>\\d[\\d:.]+))?"
                    + "(?: ?(?:Z|UTC|GMT))?(?: ?(?<offset>[+-][\\d:]+))?");
    private static final DateTimeFormatter NAMED_DATE = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("[d MMMM][d MMM][MMMM d][MMM d] uuuu")
            .toFormatter(Locale.ENGLISH)
            .withResolverStyle(ResolverStyle.STRICT);
    private static final DateTimeFormatter TIME = new DateTimeFormatterBuilder()
            .appendPattern("H:mm[:ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private CsvDates() {}

    /**
     * A time without an offset is in UTC. As in Neptune, only the instant is kept.
     *
     * @throws DateTimeException if {@code text} has another form, or names a day or a time that does not exist
     */
    static OffsetDateTime parseDate(String text) {
        Matcher parts = DATE_TIME.matcher(text);
        if (text.length() > MAX_LENGTH || !parts.matches()) {
            throw new DateTimeException("The date has an unknown form");
        }
        String time = parts.group("time");
        String offset = parts.group("offset");
        if (time == null && offset != null) {
            throw new DateTimeException("The end of 2024-01-31-08:30 can be a time or an offset");
        }
        return OffsetDateTime.of(
                        parseCalendarDate(parts),
                        time == null ? LocalTime.MIDNIGHT : LocalTime.parse(time, TIME),
                        offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset))
                .withOffsetSameInstant(ZoneOffset.UTC);
    }

    private static LocalDate parseCalendarDate(Matcher parts) {
        String namedDate = parts.group("namedDate");
        return namedDate != null
                ? LocalDate.parse(namedDate.replace(",", "").replace('-', ' '), NAMED_DATE)
                : LocalDate.of(
                        Integer.parseInt(parts.group("year")),
                        Integer.parseInt(parts.group("month")),
                        Integer.parseInt(parts.group("day")));
    }
}
