package io.stratagraph.model.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The indexes and edge orders of a cluster.
 *
 * @param version grows by one with each change
 * @param nextIndexId above the id of every index that ever existed
 */
public record Schema(long version, int nextIndexId, List<IndexDefinition> indexes, List<EdgeOrder> edgeOrders) {
    public static final Schema EMPTY = new Schema(0, 0, List.of(), List.of());

    /** Returns the index on {@code property} of {@code label} that reads use, once it is ready. */
    public @Nullable IndexDefinition findIndex(String label, String property) {
        List<IndexDefinition> found = findIndexes(label, property);
        return found.isEmpty() ? null : found.getFirst();
    }

    /** Returns the indexes that a write must maintain: at most one, or a ready one and its building replacement. */
    public List<IndexDefinition> findIndexes(String label, String property) {
        List<IndexDefinition> found = List.of();
        for (IndexDefinition index : indexes) {
            if (index.covers(label, property)) {
                found = found.isEmpty() ? List.of(index) : List.of(found.getFirst(), index);
            }
        }
        return found;
    }

    public @Nullable EdgeOrder findEdgeOrder(String label) {
        for (EdgeOrder order : edgeOrders) {
            if (order.label().equals(label)) {
                return order;
            }
        }
        return null;
    }

    /** Returns the successor of this schema that has {@code newIndexes}. */
    public Schema withIndexes(List<IndexDefinition> newIndexes) {
        return new Schema(version + 1, nextIndexId, newIndexes, edgeOrders);
    }
}
