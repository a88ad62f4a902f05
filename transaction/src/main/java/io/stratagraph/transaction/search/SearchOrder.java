package io.stratagraph.transaction.search;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.value.GremlinValues;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sequence in which a search by index returns its results.
 *
 * @param listsMultiValuedFirst whether the vertices with several values of the key precede all others if a filter tests that key.
 *     Otherwise such a vertex is listed at its first value that passes, which may be later than its first value
 * @param cursor excludes vertices before they are read, if {@code ties} is an order by id
 * @param tieKeys the later components of a composite index, which order equal values before {@code ties} does
 */
public record SearchOrder(
        PropertyOrder property,
        boolean listsMultiValuedFirst,
        Ties ties,
        @Nullable Cursor cursor,
        List<String> tieKeys) {
    /** The order of vertices with equal values. */
    public enum Ties {
        /** That of {@link PropertyOrder}. */
        STORED,
        /** That of {@code order().by(id)}. */
        ASCENDING_ID,
        DESCENDING_ID
    }

    /** The caller discards each vertex whose only value equals {@code value} and whose id fails {@code idTest}. */
    public record Cursor(Object value, Predicate<ElementId> idTest) {}

    public SearchOrder(PropertyOrder property, boolean listsMultiValuedFirst) {
        this(property, listsMultiValuedFirst, Ties.STORED, null);
    }

    public SearchOrder(PropertyOrder property, boolean listsMultiValuedFirst, Ties ties, @Nullable Cursor cursor) {
        this(property, listsMultiValuedFirst, ties, cursor, List.of());
    }

    /** Compares vertices that have the property. */
    public Comparator<VertexRecord> createVertexComparator() {
        Comparator<Object> valueOrder = property.createValueComparator();
        Comparator<VertexRecord> byValue =
                Comparator.comparing(vertex -> findPosition(vertex, valueOrder), Comparator.nullsFirst(valueOrder));
        Comparator<@Nullable Object> ascending = Comparator.nullsFirst(GremlinValues::compareForOrder);
        for (String key : tieKeys) {
            byValue = byValue.thenComparing(
                    vertex -> vertex.getValues(key).isEmpty()
                            ? null
                            : vertex.getValues(key).getFirst().value(),
                    property.descending() ? ascending.reversed() : ascending);
        }
        return byValue.thenComparing(VertexRecord::id, createIdComparator());
    }

    Comparator<ElementId> createIdComparator() {
        Comparator<ElementId> ascending = (left, right) -> left.isString() && right.isString()
                ? GremlinValues.compareForOrder(left.toValue(), right.toValue())
                : left.compareTo(right);
        return switch (ties) {
            case STORED -> property::compareTiedVertices;
            case ASCENDING_ID -> ascending;
            case DESCENDING_ID -> ascending.reversed();
        };
    }

    /** Returns the value at which {@code vertex} is listed, or null if it precedes all values. */
    private @Nullable Object findPosition(VertexRecord vertex, Comparator<Object> valueOrder) {
        List<PropertyValue> values = vertex.getValues(property.key());
        return listsMultiValuedFirst && values.size() > 1
                ? null
                : values.stream().map(PropertyValue::value).min(valueOrder).orElseThrow();
    }
}
