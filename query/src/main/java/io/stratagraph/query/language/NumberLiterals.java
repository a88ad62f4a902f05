package io.stratagraph.query.language;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.regex.Pattern;

/** The numeric literals of gremlin-lang: which texts are one, and their values and types. */
public final class NumberLiterals {
    /** Underscores are allowed only between digits. */
    private static final String DIGITS = "\\d(?:[\\d_]*\\d)?";

    private static final Pattern INTEGER = Pattern.compile(
            "(?i)[+-]?(?:(?!0)" + DIGITS + "|0(?:[0-7_]*[0-7])?|0x[\\da-f](?:[\\da-f_]*[\\da-f])?)[bsinl]?");
    private static final Pattern DECIMAL =
            Pattern.compile("(?i)[+-]?(?:%1$s(?=[efdm])|(?:%1$s)?\\.%1$s)(?:e[+-]?%1$s)?[fdm]?".formatted(DIGITS));

    private static final Pattern AMBIGUOUS_INTEGER = Pattern.compile("[+-]?0(?:x.*b|\\d+n)");
    private static final Pattern NONZERO_SIGNIFICAND = Pattern.compile("[^eE1-9]*+[1-9]");

    private NumberLiterals() {}

    /** Throws {@link NumberFormatException} if {@code literal} is malformed or an integer out of range, and {@link IllegalArgumentException} with the reason for any other refusal. */
    static Number parseLiteral(String literal) {
        if (isPlainInteger(literal) || literal.equals("0")) {
            return parseNarrowestInteger(literal);
        }
        String normalized = literal.replace("_", "").toLowerCase(Locale.ROOT);
        char suffix = normalized.charAt(normalized.length() - 1);
        String digits = normalized.substring(0, normalized.length() - 1);
        if (INTEGER.matcher(literal).matches()) {
            checkRadix(normalized);
            return switch (suffix) {
                case 'b' -> Byte.decode(digits);
                case 's' -> Short.decode(digits);
                case 'i' -> Integer.decode(digits);
                case 'l' -> Long.decode(digits);
                case 'n' -> new BigInteger(digits);
                default -> parseNarrowestInteger(normalized);
            };
        }
        if (DECIMAL.matcher(literal).matches()) {
            return switch (suffix) {
                case 'm' -> new BigDecimal(digits);
                case 'f' -> (Number) (float) requireRange(digits, Float.parseFloat(digits));
                default -> (Number) requireRange(normalized, Double.parseDouble(normalized));
            };
        }
        return switch (literal) {
            case "+Infinity" -> Double.POSITIVE_INFINITY;
            case "-Infinity" -> Double.NEGATIVE_INFINITY;
            default -> throw new NumberFormatException();
        };
    }

    /** Returns {@code number}, which was parsed from the decimal {@code text}, unless it has overflowed or become zero. */
    public static double requireRange(String text, double number) {
        if (Double.isInfinite(number)
                || (number == 0 && NONZERO_SIGNIFICAND.matcher(text).lookingAt())) {
            throw new IllegalArgumentException(text + " is out of the range of its floating-point type");
        }
        return number;
    }

    /** TinkerPop takes the last digit of {@code 0xAB} for the suffix of a byte, and reads {@code 010n} as decimal although {@code 010} is octal. */
    private static void checkRadix(String integer) {
        if (AMBIGUOUS_INTEGER.matcher(integer).matches()) {
            throw new IllegalArgumentException(
                    "the number %s is ambiguous; end a hexadecimal number with i or L, as in 0xABi, and write no leading zero before n"
                            .formatted(integer));
        }
    }

    /** Spares the most common literals, such as ids, the regular expressions. */
    private static boolean isPlainInteger(String literal) {
        int start = literal.length() > 1 && literal.charAt(0) == '-' ? 1 : 0;
        for (int index = start; index < literal.length(); index++) {
            if (literal.charAt(index) < (index == start ? '1' : '0') || literal.charAt(index) > '9') {
                return false;
            }
        }
        return true;
    }

    private static Number parseNarrowestInteger(String literal) {
        long value;
        try {
            value = Long.decode(literal);
        } catch (NumberFormatException e) {
            int radix = literal.contains("0x") ? 16 : literal.matches("[+-]?0.*") ? 8 : 10;
            return new BigInteger(literal.replace("0x", ""), radix);
        }
        if (value == (int) value) {
            return (int) value;
        }
        return value;
    }
}
