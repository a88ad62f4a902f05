package io.stratagraph.model.value;

import io.stratagraph.model.StratagraphException;
import java.math.BigInteger;
import java.util.function.BinaryOperator;
import org.apache.tinkerpop.gremlin.util.NumberHelper;
import org.jspecify.annotations.Nullable;

/**
 * The state of {@code sum()} and {@code mean()}. Results have the types of Gremlin's numeric promotion, but floats
 * accumulate in 64 bits and are rounded once, an intermediate sum of integers cannot overflow, and NaN propagates.
 */
public final class NumberSum {
    /** The fields of an instance, for sending it to another node. */
    public record State(
            @Nullable Object exactSum,
            double floatingSum,
            boolean hasFloat,
            boolean hasDouble,
            boolean hasBigNumber,
            long count) {}

    /** The sum of all numbers other than floats and doubles; null if there are none. */
    private @Nullable Number exactSum;
    /** The sum of the floats and doubles. Only -0.0 is the identity of addition for both zeros. */
    private double floatingSum = -0.0;

    private boolean hasFloat;
    private boolean hasDouble;
    /** Whether an input had arbitrary precision. Otherwise {@code exactSum} has it only after an overflow. */
    private boolean hasBigNumber;

    private long count;

    /** Adds {@code bulk} copies of {@code value}; ignores null. */
    public NumberSum add(@Nullable Number value, long bulk) {
        if (value == null) {
            return this;
        }
        count = Math.addExact(count, bulk);
        if (value instanceof Float || value instanceof Double) {
            floatingSum += value.doubleValue() * (double) bulk;
            hasFloat |= value instanceof Float;
            hasDouble |= value instanceof Double;
        } else {
            hasBigNumber |= !GremlinValues.isIntegral(value);
            addExact(
                    bulk == 1
                            ? value
                            : computeExact(NumberHelper::mul, value, NumberHelper.coerceTo(bulk, value.getClass())));
        }
        return this;
    }

    /** Adds all numbers that {@code other} has taken. */
    public NumberSum addAll(NumberSum other) {
        count = Math.addExact(count, other.count);
        floatingSum += other.floatingSum;
        hasFloat |= other.hasFloat;
        hasDouble |= other.hasDouble;
        hasBigNumber |= other.hasBigNumber;
        if (other.exactSum != null) {
            addExact(other.exactSum);
        }
        return this;
    }

    public State getState() {
        return new State(exactSum, floatingSum, hasFloat, hasDouble, hasBigNumber, count);
    }

    public static NumberSum fromState(State state) {
        NumberSum sum = new NumberSum();
        sum.exactSum = (Number) state.exactSum;
        sum.floatingSum = state.floatingSum;
        sum.hasFloat = state.hasFloat;
        sum.hasDouble = state.hasDouble;
        sum.hasBigNumber = state.hasBigNumber;
        sum.count = state.count;
        return sum;
    }

    /** Returns null without numbers. Throws {@code INVALID_REQUEST} if a sum of 64-bit integers exceeds their range. */
    public @Nullable Number getSum() {
        Number sum = exactSum;
        if (hasFloat || hasDouble) {
            if (hasBigNumber) {
                return getWideSum();
            }
            double total = sum == null ? floatingSum : floatingSum + sum.doubleValue();
            if (hasDouble || sum instanceof Long || sum instanceof BigInteger || Float.isInfinite((float) total)) {
                return total;
            }
            return (float) total;
        }
        if (hasBigNumber || !(sum instanceof BigInteger wideSum)) {
            return sum;
        }
        if (wideSum.bitLength() >= Long.SIZE) {
            throw StratagraphException.invalidRequest(
                    "long overflow in sum(); convert the values with asNumber(GType.BIGINT) first");
        }
        return wideSum.longValue();
    }

    /** Returns a double, a decimal if an input had arbitrary precision, or null without numbers. */
    public @Nullable Number getMean() {
        if (count == 0) {
            return null;
        }
        return NumberHelper.isNaN(floatingSum) ? (Number) floatingSum : NumberHelper.div(getWideSum(), count, true);
    }

    private Number getWideSum() {
        if (exactSum == null || !Double.isFinite(floatingSum)) {
            return floatingSum;
        }
        if (!hasBigNumber) {
            return floatingSum + exactSum.doubleValue();
        }
        if (hasFloat && !hasDouble && Float.isFinite((float) floatingSum)) {
            // A float is promoted by its shortest decimal form, which widening it to a double would lengthen.
            return NumberHelper.add(exactSum, (float) floatingSum);
        }
        return hasFloat || hasDouble ? NumberHelper.add(exactSum, floatingSum) : exactSum;
    }

    private void addExact(Number value) {
        exactSum = exactSum == null ? value : computeExact(NumberHelper::add, exactSum, value);
    }

    private static Number computeExact(BinaryOperator<Number> operation, Number left, Number right) {
        try {
            return operation.apply(left, right);
        } catch (ArithmeticException longOverflow) {
            return operation.apply(BigInteger.valueOf(left.longValue()), right);
        }
    }
}
