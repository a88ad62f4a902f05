package io.stratagraph.query.fallback.semantics;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.QueryLimits;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.tinkerpop.gremlin.process.traversal.GType;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the input of {@code asNumber()}. TinkerPop reads a leading zero as octal, rounds
 * text to a float before it converts it to a wider type, and saturates large floating-point numbers at 2^63.
 */
final class ExactNumbers {
    private static final Pattern LEADING_ZEROS = Pattern.compile("^([+-]?)0+(?=\\d)");
    /** A decimal number with the optional type suffix of a Gremlin literal. */
    private static final Pattern DECIMAL =
            Pattern.compile("([+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d{1,9})?)[lLfFdD]?");

    private static final Pattern HEXADECIMAL = Pattern.compile("[+-]?0[xX]\\p{XDigit}++");

    private ExactNumbers() {}

    /** Returns a value whose conversion to {@code targetType} is that of {@code value}; null keeps the number's type. */
    static Object prepareConversion(Object value, @Nullable GType targetType) {
        if (value instanceof String text) {
            return parseNumber(text.trim(), targetType);
        }
        if ((targetType == GType.LONG || targetType == GType.BIGINT)
                && (value instanceof Float || value instanceof Double)) {
            double number = ((Number) value).doubleValue();
            if (Double.isFinite(number) && Math.abs(number) >= 0x1p63) {
                return targetType == GType.LONG ? new BigDecimal(number) : new BigDecimal(value.toString());
            }
        }
        return value;
    }

    private static void checkDigitCount(long digitCount) {
        if (digitCount > QueryLimits.MAX_NUMBER_DIGITS) {
            throw QueryLimits.newLimitError("digits in a number", QueryLimits.MAX_NUMBER_DIGITS);
        }
    }

    private static Number parseNumber(String text, @Nullable GType targetType) {
        checkDigitCount(text.length());
        if (HEXADECIMAL.matcher(text).matches()) {
            return NumberUtils.createNumber(text);
        }
        Matcher decimal = DECIMAL.matcher(text);
        if (!decimal.matches()) {
            throw StratagraphException.invalidRequest("Can't parse string '" + text + "' as number.");
        }
        BigDecimal exactValue = new BigDecimal(decimal.group(1));
        checkDigitCount(Math.abs((long) exactValue.scale()));
        if (targetType != null) {
            return exactValue;
        }
        Number narrowValue =
                NumberUtils.createNumber(LEADING_ZEROS.matcher(text).replaceFirst("$1"));
        boolean hasSuffix = decimal.end(1) < text.length();
        return hasSuffix || new BigDecimal(narrowValue.toString()).compareTo(exactValue) == 0
                ? narrowValue
                : exactValue;
    }
}
