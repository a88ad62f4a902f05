package io.stratagraph.front.server.wire;

import io.stratagraph.query.language.NumberLiterals;
import io.stratagraph.query.language.QueryLimits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Parses the numbers of a JSON request, and refuses those that their type cannot represent. */
final class GraphSonNumbers {
    /** That of the largest double. It keeps the cost of an integer proportional to the length of its text. */
    private static final int MAX_INTEGER_EXPONENT = 308;

    private GraphSonNumbers() {}

    static BigDecimal parseDecimal(String text) {
        // A sign, a decimal point and an exponent are not counted.
        checkDigitCount(text.chars()
                .takeWhile(character -> character != 'e' && character != 'E')
                .filter(Character::isDigit)
                .count());
        BigDecimal decimal = new BigDecimal(text);
        checkDigitCount(Math.abs((long) decimal.scale()));
        return decimal;
    }

    static BigInteger parseInteger(String text) {
        BigDecimal decimal = parseDecimal(text);
        if (Math.abs(decimal.scale()) > MAX_INTEGER_EXPONENT) {
            throw new IllegalArgumentException(
                    "the exponent of the integer %s has a magnitude above %d; write all its digits"
                            .formatted(text, MAX_INTEGER_EXPONENT));
        }
        BigInteger integer = decimal.toBigInteger();
        if (decimal.scale() > 0 && new BigDecimal(integer).compareTo(decimal) != 0) {
            throw new IllegalArgumentException(text + " is not an integer");
        }
        return integer;
    }

    static double parseDouble(String text) {
        return parseFloatingPoint(text, Double::parseDouble);
    }

    static float parseFloat(String text) {
        return (float) parseFloatingPoint(text, Float::parseFloat);
    }

    private static double parseFloatingPoint(String text, ToDoubleFunction<String> parser) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "infinity", "inf" -> Double.POSITIVE_INFINITY;
            case "-infinity", "-inf" -> Double.NEGATIVE_INFINITY;
            default -> NumberLiterals.requireRange(text, parser.applyAsDouble(text));
        };
    }

    private static void checkDigitCount(long digitCount) {
        if (digitCount > QueryLimits.MAX_NUMBER_DIGITS) {
            throw QueryLimits.newLimitError("digits in a number", QueryLimits.MAX_NUMBER_DIGITS);
        }
    }
}
