package io.stratagraph.cli.load;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The types of property columns. A value that could be read in more than one way is refused, never guessed. */
enum ColumnType {
    BOOL("true or false"),
    BYTE("an integer from -128 to 127"),
    SHORT("an integer from -32768 to 32767"),
    INT("a 32-bit integer without separators"),
    LONG("a 64-bit integer without separators"),
    FLOAT("a 32-bit number such as 1234.5 or 1.2e3, with a decimal point and no separators"),
    DOUBLE("a 64-bit number such as 1234.5 or 1.2e3, with a decimal point and no separators"),
    STRING("text"),
    DATE("an ISO 8601 date such as 2024-01-31, 2024-01-31T08:30 or 2024-01-31T08:30:00Z");

    private static final Pattern DECIMAL =
            Pattern.compile("[+-]?(NaN|Infinity|(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?)");
    private static final DateTimeFormatter DATE_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .optionalStart()
            .appendLiteral('T')
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[XXX][XX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private final String expectedForm;

    ColumnType(String expectedForm) {
        this.expectedForm = expectedForm;
    }

    /** Returns the type that a header names, in any letter case, or null. */
    static @Nullable ColumnType findByName(String name) {
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "bool", "boolean" -> BOOL;
            case "byte" -> BYTE;
            case "short" -> SHORT;
            case "int" -> INT;
            case "long" -> LONG;
            case "float" -> FLOAT;
            case "double" -> DOUBLE;
            case "string" -> STRING;
            case "date", "datetime" -> DATE;
            default -> null;
        };
    }

    String getExpectedForm() {
        return expectedForm;
    }

    /** Returns null if {@code text} is not a value of this type. */
    @Nullable
    Object tryParse(String text) {
        try {
            return switch (this) {
                case BOOL ->
                    (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) ? Boolean.valueOf(text) : null;
                case BYTE -> Byte.valueOf(removeZeroFraction(text));
                case SHORT -> Short.valueOf(removeZeroFraction(text));
                case INT -> Integer.valueOf(removeZeroFraction(text));
                case LONG -> Long.valueOf(removeZeroFraction(text));
                case FLOAT -> tryParseDecimal(text, Float::valueOf);
                case DOUBLE -> tryParseDecimal(text, Double::valueOf);
                case STRING -> text;
                case DATE -> parseDate(text);
            };
        } catch (NumberFormatException | DateTimeException exception) {
            return null;
        }
    }

    /** Data frames write an integer column that has blanks as {@code 41.0}. More zeros could be a digit group. */
    private static String removeZeroFraction(String text) {
        return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
    }

    /** Excludes Java's suffixes and hexadecimal forms, and numbers that overflow to infinity. */
    private static @Nullable Number tryParseDecimal(String text, Function<String, Number> parser) {
        if (!DECIMAL.matcher(text).matches()) {
            return null;
        }
        Number value = parser.apply(text);
        return Double.isInfinite(value.doubleValue()) && !text.endsWith("Infinity") ? null : value;
    }

    /** A time without an offset is in UTC. As in Neptune, only the instant is kept. */
    private static OffsetDateTime parseDate(String text) {
        TemporalAccessor fields = DATE_FORMAT.parse(text.replace(' ', 'T').replace('/', '-'));
        return OffsetDateTime.of(
                        LocalDate.from(fields),
                        Objects.requireNonNullElse(fields.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT),
                        Objects.requireNonNullElse(fields.query(TemporalQueries.offset()), ZoneOffset.UTC))
                .withOffsetSameInstant(ZoneOffset.UTC);
    }
}
