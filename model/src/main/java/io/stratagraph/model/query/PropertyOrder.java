package io.stratagraph.model.query;

import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.value.GremlinValues;
import java.util.Comparator;
import java.util.function.Function;

/** An {@code order().by(key, direction)}. As in Gremlin, it drops the elements that lack {@code key}. */
public record PropertyOrder(String key, boolean descending) {
    /** Returns this order on whatever {@code valueOf} takes the property's value from. */
    public <T> Comparator<T> createComparator(Function<T, Object> valueOf) {
        Comparator<T> ascending = Comparator.comparing(valueOf, GremlinValues::compareForOrder);
        return descending ? ascending.reversed() : ascending;
    }

    /** Compares vertices that have the property, by its first value. */
    public Comparator<VertexRecord> createVertexComparator() {
        return createComparator(vertex -> vertex.getValues(key).getFirst().value());
    }
}
