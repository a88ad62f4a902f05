package io.stratagraph.transaction.search;

import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.value.Dates;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.Postings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Translates predicates into key ranges.
 *
 * <p>Invariant: the ranges contain the key of every value that fits the index and satisfies the predicate. Gremlin
 * compares numbers of different types after rounding them, so where rounding can decide, the ranges are slightly wider
 * and verification applies the predicate itself.
 */
final class ValueRanges {
    /** At least twice the relative error of rounding to a float. */
    private static final double FLOAT_ROUNDING_MARGIN = 0x1p-22;

    /** A literal index has a key for each sign. */
    private static final Neighborhood BOTH_ZEROS = new Neighborhood(
            Neighborhood.between(IndexKeys.encodeDouble(-0.0), IndexKeys.encodeDouble(0.0))
                    .range(),
            true);

    /**
     * Keys below {@code range} compare as less than an operand, and keys above it as greater.
     *
     * @param exact whether every key in {@code range} compares as equal
     */
    private record Neighborhood(KeyRange range, boolean exact) {
        static Neighborhood ofKey(byte[] key) {
            return new Neighborhood(KeyRange.ofPrefix(key), true);
        }

        static Neighborhood between(byte[] lowestKey, byte[] highestKey) {
            return new Neighborhood(new KeyRange(lowestKey, KeyPrefixes.getPrefixEnd(highestKey)), false);
        }
    }

    /** Locates operands among the keys of one tag. */
    @FunctionalInterface
    private interface Locator {
        @Nullable
        Neighborhood findNeighborhood(Object operand);
    }

    private ValueRanges() {}

    static KeyRanges forFilter(IndexDefinition index, PropertyFilter filter) {
        KeyRanges ranges =
                forPredicates(filter.predicates(), operand -> findNeighborhood(index.getOnlyType(), operand));
        return IndexScan.separatesDateTypes(index)
                ? ranges.union(forPredicates(filter.predicates(), ValueRanges::findDateNeighborhood))
                : ranges;
    }

    /** Returns the ranges of a component with {@code type}, whose one value must pass all {@code predicates}. */
    static KeyRanges forComponent(IndexType type, List<ValuePredicate> predicates) {
        return forPredicates(predicates, operand -> findNeighborhood(type, operand));
    }

    /**
     * Returns distinct keys, all in {@code ranges}, that include that of each value of a component that passes {@code predicates}. Returns null unless one
     * of those tests for equality, with operands that rounding cannot make equal to several values.
     */
    static @Nullable List<byte[]> findExactKeys(IndexType type, List<ValuePredicate> predicates, KeyRanges ranges) {
        for (ValuePredicate predicate : predicates) {
            Collection<?> operands = switch (predicate.operator()) {
                case EQ -> List.of(predicate.operand());
                case WITHIN -> (Collection<?>) predicate.operand();
                default -> null;
            };
            List<byte[]> keys = operands == null ? null : findExactKeys(type, operands);
            if (keys != null) {
                return keys.stream().filter(ranges::contains).toList();
            }
        }
        return null;
    }

    private static @Nullable List<byte[]> findExactKeys(IndexType type, Collection<?> operands) {
        Set<byte[]> keys = new TreeSet<>(Postings.ASCENDING);
        for (Object operand : operands) {
            Neighborhood neighborhood = operand == null ? null : findNeighborhood(type, operand);
            if (operand == null || neighborhood == null) {
                continue;
            }
            if (!neighborhood.exact() || (operand instanceof Number && !type.fits(operand))) {
                return null;
            }
            // A string that is no address has the key of a mismatch, which no range contains.
            keys.add(type.encodeKey(operand));
        }
        return List.copyOf(keys);
    }

    private static KeyRanges forPredicates(List<ValuePredicate> predicates, Locator locator) {
        KeyRanges ranges = KeyRanges.ALL_VALUES;
        for (ValuePredicate predicate : predicates) {
            ranges = ranges.intersect(forPredicate(locator, predicate.operator(), predicate.operand()));
        }
        return ranges;
    }

    private static KeyRanges forPredicate(Locator locator, Operator operator, Object operand) {
        return switch (operator) {
            case EXISTS, NEQ, WITHOUT -> KeyRanges.ALL_VALUES;
            case EQ -> forValues(locator, List.of(operand));
            case WITHIN -> forValues(locator, (Collection<?>) operand);
            case LT, LTE, GT, GTE -> forComparison(operator, locator.findNeighborhood(operand));
            case STARTING_WITH ->
                KeyRanges.of(KeyRange.ofPrefix(IndexKeys.encodeStringPrefix(IndexKeys.STRING, (String) operand)));
        };
    }

    private static KeyRanges forValues(Locator locator, Collection<?> operands) {
        List<KeyRange> ranges = new ArrayList<>(operands.size());
        for (Object operand : operands) {
            Neighborhood neighborhood = operand == null ? null : locator.findNeighborhood(operand);
            if (neighborhood != null) {
                ranges.add(neighborhood.range());
            }
        }
        return KeyRanges.unionOf(ranges);
    }

    private static KeyRanges forComparison(Operator operator, @Nullable Neighborhood neighborhood) {
        if (neighborhood == null) {
            return KeyRanges.EMPTY;
        }
        KeyRange equal = neighborhood.range();
        KeyRange comparable = KeyRange.ofPrefix(IndexKeys.encodeTag(equal.from()[0]));
        boolean excludesEqual = neighborhood.exact() && (operator == Operator.LT || operator == Operator.GT);
        return KeyRanges.of(
                operator == Operator.LT || operator == Operator.LTE
                        ? new KeyRange(comparable.from(), excludesEqual ? equal.from() : equal.to())
                        : new KeyRange(excludesEqual ? equal.to() : equal.from(), comparable.to()));
    }

    /** Returns null if no value of {@code type} is comparable with {@code operand}. */
    private static @Nullable Neighborhood findNeighborhood(IndexType type, Object operand) {
        return switch (type) {
            case STRING, TEXT, IP ->
                operand instanceof String ? Neighborhood.ofKey(IndexType.STRING.encodeKey(operand)) : null;
            case BOOLEAN -> type.fits(operand) ? Neighborhood.ofKey(type.encodeKey(operand)) : null;
            case DATETIME ->
                Dates.isDate(operand)
                        ? Neighborhood.ofKey(IndexKeys.encodeInstantPrefix(Dates.toInstant(operand)))
                        : null;
            case LONG, DOUBLE -> {
                if (!(operand instanceof Number number) || Double.isNaN(number.doubleValue())) {
                    yield null;
                }
                yield type == IndexType.LONG ? getLongNeighborhood(number) : getDoubleNeighborhood(number);
            }
        };
    }

    /** Locates {@code operand} among the {@link IndexKeys#DATE} keys, which hold whole milliseconds. */
    private static @Nullable Neighborhood findDateNeighborhood(Object operand) {
        if (!Dates.isDate(operand)) {
            return null;
        }
        byte[] key = IndexKeys.encodeDate(Dates.toSaturatedEpochMillis(operand));
        return Neighborhood.between(key, key);
    }

    private static Neighborhood getLongNeighborhood(Number operand) {
        if (IndexType.LONG.fits(operand)) {
            return Neighborhood.ofKey(IndexKeys.encodeLong(operand.longValue()));
        }
        double value = clampToFinite(operand);
        double margin = operand instanceof Float ? Math.abs(value) * FLOAT_ROUNDING_MARGIN : Math.ulp(value);
        // The casts saturate. Between two integers the range is empty and still separates them.
        return Neighborhood.between(IndexKeys.encodeLong((long) Math.ceil(value - margin)), IndexKeys.encodeLong((long)
                Math.floor(value + margin)));
    }

    private static Neighborhood getDoubleNeighborhood(Number operand) {
        double value = operand.doubleValue();
        if (operand instanceof Double
                || (GremlinValues.isIntegral(operand) && Math.abs(value) < IndexType.FLOAT_INTEGER_LIMIT)) {
            return value == 0 ? BOTH_ZEROS : Neighborhood.ofKey(IndexKeys.encodeDouble(value));
        }
        double finite = clampToFinite(operand);
        double margin = Math.max(Math.abs(finite) * FLOAT_ROUNDING_MARGIN, Float.MIN_NORMAL);
        return Neighborhood.between(IndexKeys.encodeDouble(finite - margin), IndexKeys.encodeDouble(finite + margin));
    }

    private static double clampToFinite(Number operand) {
        return Math.clamp(operand.doubleValue(), -Double.MAX_VALUE, Double.MAX_VALUE);
    }
}
