package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.value.GremlinValues;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the vertices that a transaction's own writes may have added to the result of a search, so that a series of
 * searches and writes takes linear time.
 *
 * <p>A key gets a table at its first search, so a transaction without searches pays nothing. Tables are never pruned:
 * they yield a superset, which the caller tests.
 */
final class WrittenValueIndex {
    /** The vertices that were given a value of one key. Only values with an equality key are told apart. */
    private static final class Table {
        final Set<ElementId> allIds = new LinkedHashSet<>();
        final Map<Object, Set<ElementId>> idsByValue = new HashMap<>();
        final Set<ElementId> idsWithOtherValues = new LinkedHashSet<>();

        void addValues(ElementId id, List<PropertyValue> values) {
            allIds.add(id);
            for (PropertyValue value : values) {
                Object equalityKey = GremlinValues.findEqualityKey(value.value());
                (equalityKey == null
                                ? idsWithOtherValues
                                : idsByValue.computeIfAbsent(equalityKey, _ -> new LinkedHashSet<>()))
                        .add(id);
            }
        }

        /** Returns sets, which must not be modified, whose union has every vertex that was given a value that passes {@code filter}. */
        List<Set<ElementId>> findCandidates(PropertyFilter filter) {
            ValuePredicate predicate = filter.predicates().getFirst();
            if (!UniqueLookups.testsEquality(predicate)) {
                return List.of(allIds);
            }
            List<Set<ElementId>> sets = new ArrayList<>(List.of(idsWithOtherValues));
            for (Object operand : UniqueLookups.getOperands(predicate)) {
                Object equalityKey = GremlinValues.findEqualityKey(operand);
                if (equalityKey == null) {
                    return List.of(allIds);
                }
                sets.add(idsByValue.getOrDefault(equalityKey, Set.of()));
            }
            return sets;
        }
    }

    /** The tables of one key. */
    private record Tables(Table created, Table stored) {
        void addValues(VertexChange change, List<PropertyValue> values) {
            (change.createdLabel == null ? stored : created).addValues(change.id, values);
        }
    }

    private final Collection<VertexChange> changes;
    private final Map<String, Tables> tablesByKey = new HashMap<>();

    /** {@code changes} is a live view of the transaction's vertex changes. */
    WrittenValueIndex(Collection<VertexChange> changes) {
        this.changes = changes;
    }

    void recordWrite(VertexChange change, String key, List<PropertyValue> values) {
        Tables tables = tablesByKey.isEmpty() ? null : tablesByKey.get(key);
        if (tables != null) {
            tables.addValues(change, values);
        }
    }

    /** Returns every vertex that may pass {@code filters}, or have its position in {@code order}, only due to a write. */
    Set<ElementId> findCandidates(List<PropertyFilter> filters, @Nullable PropertyOrder order) {
        Set<ElementId> ids = new LinkedHashSet<>();
        if (filters.isEmpty()) {
            changes.forEach(change -> ids.add(change.id));
        }
        // A created vertex has only written values, so the filter with the fewest of them finds it.
        filters.stream()
                .map(filter -> getTables(filter.key()).created.findCandidates(filter))
                .min(Comparator.comparingLong(
                        sets -> sets.stream().mapToLong(Set::size).sum()))
                .ifPresent(sets -> sets.forEach(ids::addAll));
        for (PropertyFilter filter : filters) {
            getTables(filter.key()).stored.findCandidates(filter).forEach(ids::addAll);
        }
        if (order != null) {
            ids.addAll(getTables(order.key()).stored.allIds);
        }
        return ids;
    }

    private Tables getTables(String key) {
        return tablesByKey.computeIfAbsent(key, _ -> {
            Tables tables = new Tables(new Table(), new Table());
            for (VertexChange change : changes) {
                List<PropertyValue> values = change.properties.get(key);
                if (values != null) {
                    tables.addValues(change, values);
                }
            }
            return tables;
        });
    }
}
