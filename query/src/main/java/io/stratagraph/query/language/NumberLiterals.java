package io.stratagraph.query.language;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.regex.Pattern;

/** The numeric literals of gremlin-lang: which texts are one, and their values and types. */
final class NumberLiterals {
    /** Underscores are allowed only between digits. */
    private static final String DIGITS = "\\d(?:[\\d_]*\\d)?";

    private static final Pattern INTEGER = Pattern.compile(
            "(?i)[+-]?(?:(?!0)" + DIGITS + "|0(?:[0-7_]*[0-7])?|0x[\\da-f](?:[\\da-f_]*[\\da-f])?)[bsinl]?");
    private static final Pattern DECIMAL =
            Pattern.compile("(?i)[+-]?(?:%1$s(?=[efdm])|(?:%1$s)?\\.%1$s)(?:e[+-]?%1$s)?[fdm]?".formatted(DIGITS));

    private NumberLiterals() {}

    /** Throws {@link NumberFormatException} if {@code literal} is malformed or out of range for its type. */
    static Number parseLiteral(String literal) {
        if (isPlainInteger(literal) || literal.equals("0")) {
            return parseNarrowestInteger(literal);
        }
        String normalized = literal.replace("_", "").toLowerCase(Locale.ROOT);
        char suffix = normalized.charAt(normalized.length() - 1);
        String digits = normalized.substring(0, normalized.length() - 1);
        if (INTEGER.matcher(literal).matches()) {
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
                case 'f' -> Float.valueOf(digits);
                default -> Double.valueOf(normalized);
            };
        }
        return switch (literal) {
            case "+Infinity" -> Double.POSITIVE_INFINITY;
            case "-Infinity" -> Double.NEGATIVE_INFINITY;
            default -> throw new NumberFormatException();
        };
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
