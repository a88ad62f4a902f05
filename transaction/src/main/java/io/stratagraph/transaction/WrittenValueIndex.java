package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.value.GremlinValues;
import java.util.Collection;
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

        /** The result must not be modified. */
        Set<ElementId> findCandidates(PropertyFilter filter) {
            ValuePredicate predicate = filter.predicates().getFirst();
            if (predicate.operator() != Operator.EQ && predicate.operator() != Operator.WITHIN) {
                return allIds;
            }
            Set<ElementId> ids = new LinkedHashSet<>(idsWithOtherValues);
            for (Object operand : predicate.operator() == Operator.EQ
                    ? List.of(predicate.operand())
                    : (Collection<?>) predicate.operand()) {
                Object equalityKey = GremlinValues.findEqualityKey(operand);
                if (equalityKey == null) {
                    return allIds;
                }
                ids.addAll(idsByValue.getOrDefault(equalityKey, Set.of()));
            }
            return ids;
        }
    }

    private final Collection<VertexChange> changes;
    private final Map<String, Table> tablesByKey = new HashMap<>();

    /** {@code changes} is a live view of the transaction's vertex changes. */
    WrittenValueIndex(Collection<VertexChange> changes) {
        this.changes = changes;
    }

    void recordWrite(ElementId id, String key, List<PropertyValue> values) {
        Table table = tablesByKey.isEmpty() ? null : tablesByKey.get(key);
        if (table != null) {
            table.addValues(id, values);
        }
    }

    /** Returns every vertex that may pass {@code filters}, or have its position in {@code order}, only due to a write. */
    Set<ElementId> findCandidates(List<PropertyFilter> filters, @Nullable PropertyOrder order) {
        Set<ElementId> ids = new LinkedHashSet<>();
        if (filters.isEmpty()) {
            changes.forEach(change -> ids.add(change.id));
        }
        for (PropertyFilter filter : filters) {
            ids.addAll(getTable(filter.key()).findCandidates(filter));
        }
        if (order != null) {
            ids.addAll(getTable(order.key()).allIds);
        }
        return ids;
    }

    private Table getTable(String key) {
        return tablesByKey.computeIfAbsent(key, _ -> {
            Table table = new Table();
            for (VertexChange change : changes) {
                List<PropertyValue> values = change.properties.get(key);
                if (values != null) {
                    table.addValues(change.id, values);
                }
            }
            return table;
        });
    }
}
