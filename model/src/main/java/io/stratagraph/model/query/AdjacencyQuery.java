package io.stratagraph.model.query;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.ReadCondition;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Which edge halves to read at each vertex of a read. A vertex that does not exist has none.
 *
 * @param labels the accepted labels, without duplicates; empty accepts all
 * @param neighbor when not null, the only accepted vertex at the other end
 * @param filters on edge properties; all must hold
 * @param order when null, any order that is stable across the pages of one snapshot
 * @param limit the most edges per vertex over all pages, after filters and order
 * @param propertyKeys the keys to return with {@link Output#EDGES}; null returns all. See also {@link #getSummarizedKey}
 */
public record AdjacencyQuery(
        Direction direction,
        List<String> labels,
        @Nullable ElementId neighbor,
        List<PropertyFilter> filters,
        @Nullable PropertyOrder order,
        int limit,
        Output output,
        @Nullable List<String> propertyKeys) {
    public static final int NO_LIMIT = Integer.MAX_VALUE;

    /** What a read returns for the selected edges. */
    public enum Output {
        NEIGHBORS,
        EDGES,
        COUNT
    }

    public static AdjacencyQuery of(Direction direction, List<String> labels, int limit, Output output) {
        return new AdjacencyQuery(direction, labels, null, List.of(), null, limit, output, null);
    }

    /** Returns the property of which each page has a {@link NumberSummary}: the single property key of a count. */
    public @Nullable String getSummarizedKey() {
        return output == Output.COUNT && propertyKeys != null && propertyKeys.size() == 1
                ? propertyKeys.getFirst()
                : null;
    }

    /** Passes on the conditions under which any result of this query at {@code vertex} stays valid. */
    public void forEachReadCondition(ElementId vertex, Consumer<ReadCondition> action) {
        forEachReadCondition(vertex, null, action);
    }

    /** Like the other overload, and narrower if the result reached the limit with {@code lastEdge}. */
    public void forEachReadCondition(ElementId vertex, @Nullable EdgeRecord lastEdge, Consumer<ReadCondition> action) {
        List<ReadCondition.AdjacencyRange.Bound> bounds =
                neighbor == null ? EdgeRanges.deriveBounds(this, lastEdge) : List.of();
        for (int index = 0; index < Math.max(1, labels.size()); index++) {
            ReadCondition.Adjacency list = new ReadCondition.Adjacency(
                    vertex, direction, labels.isEmpty() ? null : labels.get(index), neighbor);
            action.accept(bounds.isEmpty() ? list : new ReadCondition.AdjacencyRange(list, bounds));
        }
    }

    /** Tests an edge that has at least the filtered and ordered keys. */
    public boolean matches(EdgeRecord edge) {
        if ((!labels.isEmpty() && !labels.contains(edge.key().label()))
                || (neighbor != null && !neighbor.equals(edge.key().getVertex(direction.getOpposite())))
                || (order != null && !edge.properties().containsKey(order.key()))) {
            return false;
        }
        for (PropertyFilter filter : filters) {
            if (!filter.test(edge)) {
                return false;
            }
        }
        return true;
    }
}
