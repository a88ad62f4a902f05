package io.stratagraph.model.value;

import io.stratagraph.model.schema.IndexType;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.util.GremlinValueComparator;
import org.jspecify.annotations.Nullable;

/** Gremlin's equality and order. Values of the common types skip TinkerPop's type dispatch. */
public final class GremlinValues {
    private GremlinValues() {}

    public static boolean areEqual(@Nullable Object left, @Nullable Object right) {
        if (left instanceof String || left instanceof Boolean) {
            return left.equals(right);
        }
        if (isIntegral(left) && isIntegral(right)) {
            return ((Number) Objects.requireNonNull(left)).longValue()
                    == ((Number) Objects.requireNonNull(right)).longValue();
        }
        return GremlinValueComparator.COMPARABILITY.equals(left, right);
    }

    /**
     * Returns a hash key for {@code value}: two values that have keys are equal exactly if their keys are. Strings have one,
     * and so do the numbers that fit a {@code long} index. Another number may still equal one of those after rounding.
     */
    public static @Nullable Object findEqualityKey(@Nullable Object value) {
        return switch (value) {
            case String _, Long _ -> value;
            case Number number when IndexType.LONG.fits(number) -> number.longValue();
            case null, default -> null;
        };
    }

    /** Compares in the total order of {@code order()}, which spans all types. */
    public static int compareForOrder(Object left, Object right) {
        return isIntegral(left) && isIntegral(right)
                ? Long.compare(((Number) left).longValue(), ((Number) right).longValue())
                : GremlinValueComparator.ORDERABILITY.compare(left, right);
    }

    public static boolean isIntegral(@Nullable Object value) {
        return value instanceof Long || value instanceof Integer || value instanceof Short || value instanceof Byte;
    }
}
