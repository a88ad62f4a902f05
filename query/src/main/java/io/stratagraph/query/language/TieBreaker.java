package io.stratagraph.query.language;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.PropertyOrder;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The last comparator of a sort. It puts tied elements into the order in which storage and indexes select them, so a
 * sort gives one sequence whatever limit follows it and whichever path runs it. Other values stay tied.
 *
 * @param order the direction of the sort, and its key if it sorts by one property; otherwise the key is empty
 */
public record TieBreaker(PropertyOrder order) implements Comparator<Object> {
    /** A vertex as either path represents it. */
    public interface SortableVertex {
        ElementId getId();
    }

    /** An edge as either path represents it. */
    public interface SortableEdge {
        EdgeRecord getRecord();
    }

    @Override
    public int compare(@Nullable Object left, @Nullable Object right) {
        if (left instanceof SortableVertex first && right instanceof SortableVertex second) {
            return order.compareTiedVertices(first.getId(), second.getId());
        }
        if (left instanceof SortableEdge first && right instanceof SortableEdge second) {
            return order.compareTiedEdges(first.getRecord(), second.getRecord());
        }
        return Integer.compare(getTypeRank(left), getTypeRank(right));
    }

    private static int getTypeRank(@Nullable Object value) {
        return value instanceof SortableVertex ? 0 : value instanceof SortableEdge ? 1 : 2;
    }

    @Override
    public String toString() {
        return "ties";
    }
}
