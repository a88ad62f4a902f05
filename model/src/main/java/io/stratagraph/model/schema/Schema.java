package io.stratagraph.model.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

    /** Returns the indexes that a write must maintain: a ready one, its building replacement, and dropping ones. */
    public List<IndexDefinition> findIndexes(String label, String property) {
        List<IndexDefinition> found = List.of();
        for (IndexDefinition index : indexes) {
            if (index.covers(label, property)) {
                found = found.isEmpty()
                        ? List.of(index)
                        : Stream.concat(found.stream(), Stream.of(index)).toList();
            }
        }
        return found;
    }

    /** Returns this version without its dropping indexes. */
    public Schema withoutDroppingIndexes() {
        return new Schema(
                version,
                nextIndexId,
                indexes.stream().filter(index -> !index.isDropping()).toList(),
                edgeOrders);
    }

    /**
     * Returns this version plus, as dropping, the unique indexes of {@code previous} that it lacks and that a transaction
     * may have read. Such a transaction locks only the claim, so writes must maintain claims until it is resolved.
     */
    public Schema withDroppingIndexesOf(Schema previous) {
        List<IndexDefinition> allIndexes = new ArrayList<>(indexes);
        for (IndexDefinition index : previous.indexes) {
            if (index.unique() && !index.isBuilding() && !indexes.contains(index)) {
                allIndexes.add(index.withReadyTimestamp(IndexDefinition.DROPPING));
            }
        }
        return new Schema(version, nextIndexId, allIndexes, edgeOrders);
    }

    /** Returns the successor of this schema that has {@code newIndexes}. */
    public Schema withIndexes(List<IndexDefinition> newIndexes) {
        return new Schema(version + 1, nextIndexId, newIndexes, edgeOrders);
    }
}
