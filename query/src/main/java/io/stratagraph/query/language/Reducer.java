package io.stratagraph.query.language;

import io.stratagraph.model.value.Dates;
import io.stratagraph.model.value.GremlinValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.apache.tinkerpop.gremlin.process.traversal.Operator;
import org.apache.tinkerpop.gremlin.util.NumberHelper;
import org.jspecify.annotations.Nullable;

/**
 * One of Gremlin's arithmetic operators, {@code min}, {@code max} or {@code addAll}. TinkerPop's implementation reads NaN as 0 beside an
 * integer, rounds an integer that is the extremum beside a float, cannot compare dates of different Java classes, and
 * modifies stored collections.
 */
public record Reducer(Operator operator) implements BinaryOperator<@Nullable Object> {
    public static final Reducer SUM = new Reducer(Operator.sum);
    public static final Reducer MIN = new Reducer(Operator.min);
    public static final Reducer MAX = new Reducer(Operator.max);

    private static final Set<Operator> OPERATORS =
            Set.of(Operator.sum, Operator.minus, Operator.mult, Operator.div, Operator.min, Operator.max);

    /** Replaces the last of {@code arguments} by a reducer, if it is such an operator. */
    static void replaceLastArgument(Object[] arguments) {
        if (arguments.length > 0
                && arguments[arguments.length - 1] instanceof Operator operator
                && OPERATORS.contains(operator)) {
            arguments[arguments.length - 1] = new Reducer(operator);
        }
    }

    @Override
    public @Nullable Object apply(@Nullable Object left, @Nullable Object right) {
        boolean isExtremum = operator == Operator.min || operator == Operator.max;
        if (isExtremum && Dates.isDate(left) && Dates.isDate(right)) {
            return selectExtremum(left, right, GremlinValues.compareForOrder(left, right));
        }
        if (isExtremum
                && left instanceof Number first
                && right instanceof Number second
                && (isRoundedBeside(first, second) || isRoundedBeside(second, first))) {
            return selectExtremum(left, right, Double.compare(first.doubleValue(), second.doubleValue()));
        }
        if (!isExtremum
                && left instanceof Number
                && right instanceof Number
                && NumberHelper.eitherAreNaN(left, right)) {
            return NumberHelper.isNaN(left) ? left : right;
        }
        return checkDigitCount(
                operator.apply(operator == Operator.addAll ? OwnedCollections.toOwned(left) : left, right));
    }

    /** Repeated multiplication doubles the digits in each iteration of a loop. A digit takes less than 4 bits. */
    private static @Nullable Object checkDigitCount(@Nullable Object result) {
        BigInteger digits = result instanceof BigDecimal decimal
                ? decimal.unscaledValue()
                : result instanceof BigInteger integer ? integer : BigInteger.ZERO;
        if (digits.bitLength() > 4 * QueryLimits.MAX_NUMBER_DIGITS
                || (result instanceof BigDecimal decimal
                        && Math.abs((long) decimal.scale()) > QueryLimits.MAX_NUMBER_DIGITS)) {
            throw QueryLimits.newLimitError("digits in a number", QueryLimits.MAX_NUMBER_DIGITS);
        }
        return result;
    }

    private @Nullable Object selectExtremum(@Nullable Object left, @Nullable Object right, int order) {
        return order == 0 || (order < 0) == (operator == Operator.min) ? left : right;
    }

    /** Returns whether {@code number} is an integer that changes when it is promoted to its common type with {@code other}. */
    private static boolean isRoundedBeside(Number number, Number other) {
        if (!GremlinValues.isIntegral(number)
                || !(other instanceof Float || other instanceof Double)
                || NumberHelper.isNaN(other)) {
            return false;
        }
        double promoted =
                number instanceof Integer && other instanceof Float ? number.floatValue() : number.doubleValue();
        return new BigDecimal(promoted).compareTo(BigDecimal.valueOf(number.longValue())) != 0;
    }

    @Override
    public String toString() {
        return operator.toString();
    }
}
