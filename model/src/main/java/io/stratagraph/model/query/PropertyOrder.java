package io.stratagraph.model.query;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.value.GremlinValues;
import java.time.OffsetDateTime;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.Function;

/**
 * An {@code order().by(key, direction)}. As in Gremlin, it drops the elements that lack {@code key}.
 *
 * <p>The order is total, so that the first n elements are the same wherever they are selected. Ties follow the key order
 * of index postings and of sorted edge lists, and the descending order is the exact reverse of the ascending one.
 */
public record PropertyOrder(String key, boolean descending) {
    /** Within one edge list, this is the order of the keys that share an order value. */
    private static final Comparator<EdgeKey> EDGE_KEY_ORDER = Comparator.comparing(EdgeKey::label)
            .thenComparing(EdgeKey::outVertex)
            .thenComparing(EdgeKey::inVertex)
            .thenComparing(EdgeKey::localId)
            .thenComparing(EdgeKey::supplied);

    /** Compares vertices that have the property. Of several values, the first in this order counts, as in an index. */
    public Comparator<VertexRecord> createVertexComparator() {
        Comparator<Object> valueOrder = createValueComparator();
        Function<VertexRecord, Object> valueOf = vertex -> vertex.getValues(key).stream()
                .map(PropertyValue::value)
                .min(valueOrder)
                .orElseThrow();
        return Comparator.comparing(valueOf, valueOrder).thenComparing(VertexRecord::id, this::compareTiedVertices);
    }

    /** Compares edges that have the property. */
    public Comparator<EdgeRecord> createEdgeComparator() {
        Function<EdgeRecord, Object> valueOf =
                edge -> Objects.requireNonNull(edge.properties().get(key));
        return Comparator.comparing(valueOf, createValueComparator()).thenComparing(this::compareTiedEdges);
    }

    /** Compares two vertices whose values are equal. */
    public int compareTiedVertices(ElementId left, ElementId right) {
        return descending ? right.compareTo(left) : left.compareTo(right);
    }

    /** Compares two edges whose values are equal. */
    public int compareTiedEdges(EdgeRecord left, EdgeRecord right) {
        int comparison = Integer.compare(getEncodingRank(right), getEncodingRank(left));
        if (comparison == 0) {
            comparison = EDGE_KEY_ORDER.compare(left.key(), right.key());
        }
        return descending ? comparison : -Integer.signum(comparison);
    }

    /** An edge list keeps equal values with different encodings apart: dates by offset, and zeros by sign. */
    private int getEncodingRank(EdgeRecord edge) {
        return switch (edge.properties().get(key)) {
            case OffsetDateTime date -> date.getOffset().getTotalSeconds();
            case Double number when number.equals(-0.0) -> -1;
            case null, default -> 0;
        };
    }

    public Comparator<Object> createValueComparator() {
        Comparator<Object> ascending = GremlinValues::compareForOrder;
        return descending ? ascending.reversed() : ascending;
    }
}
