package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;

/**
 * One entry of a partition's intent log: it sets the posting (index, key, vertex) to live or retired.
 *
 * <p>Invariant: for one posting, log order is version order, so the record with the highest position wins.
 *
 * @param vertexId in an index on edges, the id that {@link IndexedEdges} gives the edge
 * @param key in the format of {@code IndexKeys}
 * @param timestamp the commit timestamp from which the posting has this state
 */
public record IntentRecord(int indexId, ElementId vertexId, byte[] key, boolean live, long timestamp) {
    /** The most bytes that the fixed fields, tags and lengths take. */
    public static final int OVERHEAD_BYTES = 24;

    /** Returns an upper bound of the record's encoded size. */
    public int estimateByteCount() {
        return OVERHEAD_BYTES + vertexId.getByteCount() + key.length;
    }
}
