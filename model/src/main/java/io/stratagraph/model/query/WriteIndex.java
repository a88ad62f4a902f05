package io.stratagraph.model.query;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Date;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * Finds the writes of a list that may add a match to a search, by binary search in their values. A result has the indexes of all
 * such writes, and may have others: labels, bounds, terms and operators without a range exclude none. Not thread-safe.
 *
 * <p>A comparison rounds numbers of different types, so it is monotonic only over the values of one class. Each class is sorted separately.
 */
public final class WriteIndex<T> {
    private record Entry(Object value, int writeIndex) {}

    /** The values of one key. {@code sortedLists} has one list per class. */
    private record KeyValues(List<List<Entry>> sortedLists, BitSet writesWithUnsortedValue) {}

    private final List<T> writes;
    private final BiFunction<T, String, List<PropertyValue>> valueGetter;
    private final Map<String, KeyValues> valuesByKey = new HashMap<>();

    /** {@code valueGetter} returns the values that a write gives to a key. It is called once per write and tested key. */
    public WriteIndex(List<T> writes, BiFunction<T, String, List<PropertyValue>> valueGetter) {
        this.writes = writes;
        this.valueGetter = valueGetter;
    }

    public static List<PropertyValue> getEdgeValues(EdgeRecord edge, String key) {
        Object value = edge.properties().get(key);
        return value == null ? List.of() : List.of(PropertyValue.of(value));
    }

    /** For writes of whole elements, returns those that may {@linkplain SearchCondition#matches match}. */
    public BitSet findElements(SearchCondition search) {
        return findPassingWrites(search.filters());
    }

    /** For writes of some properties of a vertex, returns those for which {@link SearchCondition#mayGainMatch} may hold. */
    public BitSet findUpdates(SearchCondition search) {
        if (search.testsEveryKey()) {
            return findPassingWrites(List.of());
        }
        Map<String, List<PropertyFilter>> filtersByKey = new LinkedHashMap<>();
        search.filters()
                .forEach(filter -> filtersByKey
                        .computeIfAbsent(filter.key(), _ -> new ArrayList<>())
                        .add(filter));
        search.testProperties((key, _) -> {
            filtersByKey.putIfAbsent(key, List.of(new PropertyFilter(key, List.of())));
            return true;
        });
        BitSet candidates = new BitSet();
        filtersByKey.values().forEach(filters -> candidates.or(findPassingWrites(filters)));
        return candidates;
    }

    private BitSet findPassingWrites(List<PropertyFilter> filters) {
        BitSet candidates = new BitSet();
        candidates.set(0, writes.size());
        for (int index = 0; index < filters.size() && !candidates.isEmpty(); index++) {
            PropertyFilter filter = filters.get(index);
            KeyValues values = valuesByKey.computeIfAbsent(filter.key(), this::sortValues);
            BitSet passing = (BitSet) values.writesWithUnsortedValue.clone();
            for (List<Entry> sorted : values.sortedLists) {
                List<Entry> range = sorted;
                for (ValuePredicate predicate : filter.predicates()) {
                    range = narrowRange(range, predicate);
                }
                range.forEach(entry -> passing.set(entry.writeIndex));
            }
            candidates.and(passing);
        }
        return candidates;
    }

    @SuppressWarnings("unchecked")
    private KeyValues sortValues(String key) {
        Map<Class<?>, List<Entry>> entriesByClass = new LinkedHashMap<>();
        BitSet writesWithUnsortedValue = new BitSet();
        for (int index = 0; index < writes.size(); index++) {
            for (PropertyValue property : valueGetter.apply(writes.get(index), key)) {
                Object value = property.value();
                if (isSortable(value)) {
                    entriesByClass
                            .computeIfAbsent(value.getClass(), _ -> new ArrayList<>())
                            .add(new Entry(value, index));
                } else {
                    writesWithUnsortedValue.set(index);
                }
            }
        }
        for (List<Entry> entries : entriesByClass.values()) {
            entries.sort((left, right) -> ((Comparable<Object>) left.value).compareTo(right.value));
        }
        return new KeyValues(List.copyOf(entriesByClass.values()), writesWithUnsortedValue);
    }

    /** Returns whether the natural order of the class of {@code value} agrees with Gremlin's comparisons. */
    private static boolean isSortable(Object value) {
        return switch (value) {
            case Long _, Integer _, Short _, Byte _, BigInteger _, BigDecimal _ -> true;
            case String _, Boolean _, Date _, OffsetDateTime _ -> true;
            case Double _, Float _ -> Double.isFinite(((Number) value).doubleValue());
            default -> false;
        };
    }

    /** Returns a sublist of {@code sorted} with all values that pass {@code predicate}. */
    private static List<Entry> narrowRange(List<Entry> sorted, ValuePredicate predicate) {
        Object operand = predicate.operand();
        if (!isSortable(operand)) {
            return sorted;
        }
        Predicate<Object> isAtLeastOperand = value -> Operator.GTE.test(value, operand);
        return switch (predicate.operator()) {
            case LT, LTE -> getPassingPrefix(sorted, predicate::test);
            case GT, GTE -> getPassingSuffix(sorted, predicate::test);
            case EQ, STARTING_WITH -> getPassingPrefix(getPassingSuffix(sorted, isAtLeastOperand), predicate::test);
            case EXISTS, NEQ, WITHIN, WITHOUT -> sorted;
        };
    }

    private static List<Entry> getPassingSuffix(List<Entry> sorted, Predicate<Object> test) {
        return sorted.subList(getPassingPrefix(sorted, test.negate()).size(), sorted.size());
    }

    /** No value of {@code sorted} may pass {@code test} after one that fails it. */
    private static List<Entry> getPassingPrefix(List<Entry> sorted, Predicate<Object> test) {
        int low = 0;
        int high = sorted.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(sorted.get(middle).value)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return sorted.subList(0, low);
    }
}
