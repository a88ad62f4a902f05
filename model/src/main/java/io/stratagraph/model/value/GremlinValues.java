package io.stratagraph.model.value;

import io.stratagraph.model.schema.IndexType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.util.GremlinValueComparator;
import org.jspecify.annotations.Nullable;

/**
 * Gremlin's equality and order: TinkerPop's comparators applied to {@link CanonicalValues canonical forms}, so dates
 * compare by instant and -0.0 equals 0.0. Values of the common types skip TinkerPop's type dispatch.
 *
 * <p>These definitions may change between releases, so the application of a log entry must not depend on them.
 */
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
        return GremlinValueComparator.COMPARABILITY.equals(
                        CanonicalValues.canonicalizeNullable(left), CanonicalValues.canonicalizeNullable(right))
                || areEqualAsStored(left, right);
    }

    /** A {@link BulkSet} is stored as a list, and so also equals that list, at any depth of lists and maps. */
    private static boolean areEqualAsStored(@Nullable Object left, @Nullable Object right) {
        if (left instanceof Map<?, ?> first && right instanceof Map<?, ?> second) {
            return first.keySet().equals(second.keySet())
                    && first.entrySet().stream()
                            .allMatch(entry -> areEqual(entry.getValue(), second.get(entry.getKey())));
        }
        if (left instanceof BulkSet) {
            return right instanceof List && areEqualAsStored(right, left);
        }
        if (!(left instanceof List<?> list) || !(right instanceof List || right instanceof BulkSet)) {
            return false;
        }
        Iterator<?> others = ((Collection<?>) right).iterator();
        return list.stream().allMatch(item -> others.hasNext() && areEqual(item, others.next())) && !others.hasNext();
    }

    /** Evaluates {@code left comparison right}. Values of different types, and NaN, satisfy only {@code neq}. */
    public static boolean testComparison(Compare comparison, @Nullable Object left, @Nullable Object right) {
        if (comparison == Compare.eq || comparison == Compare.neq) {
            return areEqual(left, right) == (comparison == Compare.eq);
        }
        if (left instanceof Number first && right instanceof Number second && isIntegral(first) && isIntegral(second)) {
            int order = Long.compare(first.longValue(), second.longValue());
            return order == 0
                    ? comparison == Compare.lte || comparison == Compare.gte
                    : (order < 0) == (comparison == Compare.lt || comparison == Compare.lte);
        }
        if (left instanceof Double number && (right instanceof Double || isIntegral(right))) {
            return compareDoubles(comparison, number, ((Number) Objects.requireNonNull(right)).doubleValue());
        }
        return comparison.test(CanonicalValues.canonicalizeNullable(left), CanonicalValues.canonicalizeNullable(right));
    }

    private static boolean compareDoubles(Compare inequality, double left, double right) {
        if (left == right) {
            return inequality == Compare.lte || inequality == Compare.gte;
        }
        return (inequality == Compare.lt || inequality == Compare.lte) ? left < right : left > right;
    }

    /**
     * Returns the numbers that equal {@code value} only after rounding, and so have other keys in a {@code double} index: a float equals
     * the decimal that it prints as, and the ints that round to it.
     */
    public static List<Number> listRoundedEquals(Object value) {
        List<Number> candidates = new ArrayList<>(0);
        if (value instanceof BigDecimal || value instanceof BigInteger || value instanceof Integer) {
            candidates.add(((Number) value).floatValue());
        } else if (value instanceof Float number && Float.isFinite(number)) {
            candidates.add(new BigDecimal(number.toString()));
            long margin = Math.abs(number) > 0x1p31 ? -1 : (long) Math.ulp(number) / 2;
            for (long offset = -margin; offset <= margin; offset++) {
                candidates.add((int) (number.longValue() + offset));
            }
        }
        candidates.removeIf(
                candidate -> candidate.doubleValue() == ((Number) value).doubleValue() || !areEqual(candidate, value));
        return candidates;
    }

    /** Returns whether {@code value} {@link #areEqual equals} one of {@code members}. */
    public static boolean isWithin(@Nullable Object value, Collection<?> members) {
        if (members instanceof HashedValues hashed) {
            return hashed.containsEqualValue(value);
        }
        if (value instanceof Element
                && members instanceof BulkSet<?> bulkSet
                && value.getClass() == bulkSet.getAllContainedElementsClass()) {
            return bulkSet.contains(value);
        }
        Object canonicalValue = CanonicalValues.canonicalizeNullable(value);
        for (Object member : CanonicalValues.ignoreBulk(members)) {
            if (areEqual(canonicalValue, member)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns a hash key for {@code value}: two values that have keys are equal exactly if their keys are. Strings and dates
     * have one, and so do the numbers that fit a {@code long} index. Another number may still equal one of those after rounding.
     */
    public static @Nullable Object findEqualityKey(@Nullable Object value) {
        Object canonicalValue = CanonicalValues.canonicalizeNullable(value);
        return switch (canonicalValue) {
            case String _, Long _, OffsetDateTime _ -> canonicalValue;
            case Number number when IndexType.LONG.fits(number) -> number.longValue();
            case null, default -> null;
        };
    }

    /**
     * Returns a value that TinkerPop's comparator sorts as {@link #compareForOrder} sorts {@code value}. That comparator rounds one
     * of two numbers of different types, which is not transitive, so the result has only numbers that it compares exactly.
     */
    public static Object toSortKey(Object value) {
        return value instanceof String
                ? value
                : CanonicalValues.mapScalars(
                        value,
                        scalar -> CanonicalValues.canonicalize(
                                scalar instanceof Number number ? widenNumber(number) : scalar));
    }

    /** Keeps the order of a {@code double} index. Beside a decimal, a double stands for its shortest decimal form, unless longs lie closer than doubles. */
    private static Number widenNumber(Number number) {
        double magnitude = Math.abs(number.doubleValue());
        return switch (number) {
            case BigDecimal _ -> number;
            case BigInteger integer -> new BigDecimal(integer);
            case Long integer when magnitude >= IndexType.DOUBLE_INTEGER_LIMIT -> BigDecimal.valueOf(integer);
            case Float _, Double _
            when magnitude >= IndexType.DOUBLE_INTEGER_LIMIT && magnitude <= 0x1p63 ->
                new BigDecimal(number.doubleValue());
            case Float _ -> Double.valueOf(number.doubleValue());
            default -> number;
        };
    }

    /** Compares in the total order of {@code order()}, which spans all types. Unlike a predicate, it rounds no number. */
    public static int compareForOrder(@Nullable Object left, @Nullable Object right) {
        if (left instanceof String first && right instanceof String second) {
            return first.compareTo(second);
        }
        if (left instanceof Double first && right instanceof Double second) {
            // Adding positive zero changes only negative zero. NaN is the greatest number in both orders.
            return Double.compare(first + 0.0, second + 0.0);
        }
        return left instanceof Number first && right instanceof Number second && isIntegral(first) && isIntegral(second)
                ? Long.compare(first.longValue(), second.longValue())
                : GremlinValueComparator.ORDERABILITY.compare(
                        left == null ? null : toSortKey(left), right == null ? null : toSortKey(right));
    }

    public static boolean isIntegral(@Nullable Object value) {
        return value instanceof Long || value instanceof Integer || value instanceof Short || value instanceof Byte;
    }
}
