package io.stratagraph.model.query;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.model.value.NumberSum;
import org.jspecify.annotations.Nullable;

/**
 * The sum, minimum and maximum of one property over some edges. Summaries of disjoint sets of edges can be merged.
 *
 * <p>It is <b>uniform</b> while all values are finite numbers of one primitive type, and none is negative zero. Otherwise the results of
 * Gremlin's steps depend on the order of the values, or are errors, and the caller must read the values themselves.
 */
public final class NumberSummary {
    private record Encoded(
            NumberSum.State sum,
            @Nullable Object min,
            @Nullable Object max,
            boolean isUniform) {}

    private static final Codec<Encoded> ENCODED_CODEC = Codecs.forType(Encoded.class);

    public static final Codec<NumberSummary> CODEC = Codec.of(
            (writer, summary) -> ENCODED_CODEC.encode(
                    writer, new Encoded(summary.sum.getState(), summary.min, summary.max, summary.isUniform)),
            reader -> new NumberSummary(ENCODED_CODEC.decode(reader)));

    private final NumberSum sum;
    private @Nullable Number min;
    private @Nullable Number max;
    private boolean isUniform = true;

    public NumberSummary() {
        sum = new NumberSum();
    }

    private NumberSummary(Encoded encoded) {
        sum = NumberSum.fromState(encoded.sum);
        min = (Number) encoded.min;
        max = (Number) encoded.max;
        isUniform = encoded.isUniform;
    }

    /** Adds the value of one edge; null stands for an edge without the property. */
    public void addValue(@Nullable Object value) {
        if (value instanceof Number number && isOrdinary(number)) {
            extendRange(number);
            sum.add(number, 1);
        } else if (value != null) {
            isUniform = false;
        }
    }

    public void addAll(NumberSummary other) {
        isUniform &= other.isUniform;
        if (other.min != null && other.max != null) {
            extendRange(other.min);
            extendRange(other.max);
            sum.addAll(other.sum);
        }
    }

    /** Returns whether the other getters are valid. */
    public boolean isUniform() {
        return isUniform;
    }

    public NumberSum getSum() {
        return sum;
    }

    /** Returns null if no edge has the property. */
    public @Nullable Number getMin() {
        return min;
    }

    /** Returns null if no edge has the property. */
    public @Nullable Number getMax() {
        return max;
    }

    private void extendRange(Number number) {
        if (min == null || max == null) {
            min = number;
            max = number;
        } else if (number.getClass() != min.getClass()) {
            isUniform = false;
        } else if (isLess(number, min)) {
            min = number;
        } else if (isLess(max, number)) {
            max = number;
        }
    }

    private static boolean isLess(Number left, Number right) {
        return GremlinValues.isIntegral(left)
                ? left.longValue() < right.longValue()
                : left.doubleValue() < right.doubleValue();
    }

    private static boolean isOrdinary(Number number) {
        return GremlinValues.isIntegral(number)
                || ((number instanceof Double || number instanceof Float)
                        && Double.isFinite(number.doubleValue())
                        && CanonicalValues.isCanonical(number));
    }
}
