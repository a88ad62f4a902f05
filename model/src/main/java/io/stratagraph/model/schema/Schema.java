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
            if (index.unique() && !index.isBuilding() && indexes.stream().noneMatch(kept -> kept.id() == index.id())) {
                allIndexes.add(index.withReadyTimestamp(IndexDefinition.DROPPING));
            }
        }
        return new Schema(version, nextIndexId, allIndexes, edgeOrders);
    }

    /**
     * Returns the successor that moves every index to the current key format, or this schema if there is nothing to start.
     * A ready index whose keys differ in that format keeps serving, and is followed by its rebuild. The schema must have no
     * dropping index.
     */
    public Schema upgradeKeyFormats() {
        List<IndexDefinition> upgraded = new ArrayList<>();
        int newId = nextIndexId;
        for (IndexDefinition index : indexes) {
            if (index.keyFormat() == KeyFormat.CANONICAL) {
                upgraded.add(index);
            } else if (index.isBuilding()) {
                upgraded.add(SchemaSpec.Index.of(index).createBuildingIndex(newId++));
            } else if (index.needsRebuild()) {
                upgraded.add(index);
                if (findIndexes(index.label(), index.property()).stream().noneMatch(this::isRebuild)) {
                    upgraded.add(SchemaSpec.Index.of(index).createBuildingIndex(newId++));
                }
            } else {
                upgraded.add(index.withCurrentKeyFormat());
            }
        }
        return upgraded.equals(indexes) ? this : new Schema(version + 1, newId, upgraded, edgeOrders);
    }

    /** Returns whether {@code index} is being built to replace a ready index that differs only in its key format. */
    public boolean isRebuild(IndexDefinition index) {
        IndexDefinition serving = index.isBuilding() ? findIndex(index.label(), index.property()) : null;
        return serving != null
                && !serving.isBuilding()
                && serving.needsRebuild()
                && SchemaSpec.Index.of(serving).equals(SchemaSpec.Index.of(index));
    }

    /** Returns this version with one entry, the one that serves, for each index that is changing its key format. */
    public Schema withoutRebuilds() {
        return new Schema(
                version,
                nextIndexId,
                indexes.stream()
                        .filter(index -> !isRebuild(index) && !isReplacedByRebuild(index))
                        .toList(),
                edgeOrders);
    }

    private boolean isReplacedByRebuild(IndexDefinition index) {
        return index.isDropping()
                && index.needsRebuild()
                && indexes.stream()
                        .anyMatch(other -> !other.isDropping()
                                && SchemaSpec.Index.of(other).equals(SchemaSpec.Index.of(index)));
    }

    /** Returns the successor of this schema that has {@code newIndexes}. */
    public Schema withIndexes(List<IndexDefinition> newIndexes) {
        return new Schema(version + 1, nextIndexId, newIndexes, edgeOrders);
    }
}
