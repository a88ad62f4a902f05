package io.stratagraph.client.load;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.Locale;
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
    DATE("an ISO 8601 date that exists, such as 2024-01-31, 2024-01-31T08:30 or 2024-01-31T08:30:00Z");

    private static final Pattern DECIMAL =
            Pattern.compile("[+-]?(NaN|Infinity|(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?)");
    /** The exact decimal expansion of every double is shorter. */
    private static final int MAX_DECIMAL_LENGTH = 1_100;
    /** Within their normal range, the types reproduce every decimal number with this many digits. */
    private static final int FLOAT_DIGIT_COUNT = 6;

    private static final int DOUBLE_DIGIT_COUNT = 15;
    private static final char MINUS_SIGN = 0x2212;
    private static final int FULL_WIDTH_OFFSET = 0xFEE0;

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

    /** Replaces a number's typographic minus and full-width characters, and Python's spellings of the special values. */
    String normalizeSpelling(String text) {
        if (this == STRING || this == DATE || this == BOOL) {
            return text;
        }
        char[] characters = text.replace(MINUS_SIGN, '-').toCharArray();
        for (int index = 0; index < characters.length; index++) {
            int asciiCharacter = characters[index] - FULL_WIDTH_OFFSET;
            if (asciiCharacter >= '+' && asciiCharacter <= '9') {
                characters[index] = (char) asciiCharacter;
            }
        }
        String number = new String(characters);
        return switch (number) {
            case "inf" -> "Infinity";
            case "-inf" -> "-Infinity";
            case "nan" -> "NaN";
            default -> number;
        };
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
                case DATE -> CsvDates.parseDate(text);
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
        if (text.length() > MAX_DECIMAL_LENGTH || !DECIMAL.matcher(text).matches()) {
            return null;
        }
        Number value = parser.apply(text);
        return Double.isInfinite(value.doubleValue()) && !text.endsWith("Infinity") ? null : value;
    }

    /**
     * Returns whether {@code value}, which {@link #tryParse} made of {@code text}, differs from it in a digit that the text
     * has. So the float nearest to 19.99 is not rounded, but that nearest to 16777217 is.
     */
    boolean isRounded(String text, Object value) {
        if ((this != FLOAT && this != DOUBLE) || !Double.isFinite(((Number) value).doubleValue())) {
            return false;
        }
        int exponentIndex = Math.max(text.indexOf('e'), text.indexOf('E'));
        if (exponentIndex < 0 && text.length() <= (this == FLOAT ? FLOAT_DIGIT_COUNT : DOUBLE_DIGIT_COUNT)) {
            return false;
        }
        double stored = ((Number) value).doubleValue();
        if (stored == 0) {
            return new BigDecimal(exponentIndex < 0 ? text : text.substring(0, exponentIndex)).signum() != 0;
        }
        BigDecimal written = new BigDecimal(text).stripTrailingZeros();
        return written.compareTo(new BigDecimal(value.toString())) != 0
                && written.subtract(new BigDecimal(stored))
                                .abs()
                                .multiply(BigDecimal.TWO)
                                .compareTo(written.ulp())
                        > 0;
    }
}
