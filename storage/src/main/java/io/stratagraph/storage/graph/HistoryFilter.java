package io.stratagraph.storage.graph;

import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.VertexRow;
import org.jspecify.annotations.Nullable;

/**
 * The highest timestamps of the changes that a read cannot detect in the newest state. A read at or above them skips the
 * {@link UndoLog}, so its cost does not grow with the age of its snapshot. All are maxima, since commits apply out of order.
 */
final class HistoryFilter {
    /** Per bucket: the creation or drop of a vertex, and the removal of a property or an edge. */
    private final long[] structuralTimestamps = new long[KeyLayout.BUCKET_COUNT];

    /** Per label slot: the addition of an edge that is in a cached {@link AdjacencyHead}. */
    private final long[] headTimestamps = new long[KeyLayout.LABEL_SLOT_COUNT];

    private final UndoLog log;

    HistoryFilter(UndoLog log) {
        this.log = log;
    }

    void recordStructuralChange(int bucket, long timestamp) {
        structuralTimestamps[bucket] = Math.max(structuralTimestamps[bucket], timestamp);
    }

    void recordHeadChange(int labelSlot, long timestamp) {
        headTimestamps[labelSlot] = Math.max(headTimestamps[labelSlot], timestamp);
    }

    /** A loaded {@code head} may have any edge that was added past an earlier head of the unit with {@code header}. */
    void recordHeadLoad(long header, Slice head) {
        for (AdjacencyHead lists = new AdjacencyHead(head); lists.nextList(); ) {
            int labelSlot = lists.getLabelSlot(header);
            recordHeadChange(labelSlot, log.getLabelMaxTimestamp(labelSlot));
        }
    }

    boolean mayHaveStructuralChangeAfter(long header, long timestamp) {
        return structuralTimestamps[KeyLayout.getBucket(header)] > timestamp;
    }

    /** Returns true if the edges of {@code head} with the encoded {@code labels} were the first of their lists at {@code timestamp}. */
    boolean isHeadUnchanged(long header, Slice head, byte[][] labels, long timestamp) {
        for (AdjacencyHead lists = new AdjacencyHead(head); lists.nextList(); ) {
            if (lists.hasLabel(labels) && headTimestamps[lists.getLabelSlot(header)] > timestamp) {
                return false;
            }
        }
        return !mayHaveStructuralChangeAfter(header, timestamp);
    }

    /** Returns true if the label and the fields with the encoded {@code keys} (null: all) of the newest {@code row} are those at {@code timestamp}. */
    boolean isRowUnchanged(long header, Slice row, byte @Nullable [][] keys, long timestamp) {
        return !mayHaveStructuralChangeAfter(header, timestamp)
                && (row.isEmpty() || !VertexRow.hasFieldAfter(row, keys, timestamp));
    }
}
