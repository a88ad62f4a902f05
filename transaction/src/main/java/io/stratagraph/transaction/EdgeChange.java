package io.stratagraph.transaction;

import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import org.jspecify.annotations.Nullable;

/** The net effect of a transaction on one edge. */
final class EdgeChange {
    final EdgeKey key;

    /** The number of edges that the transaction had changed before it first changed this one. */
    final int sequence;

    /** The edge in the snapshot, or null if the transaction added it. */
    @Nullable
    EdgeRecord stored;

    /** The edge as the transaction sees it, or null if it is removed. */
    @Nullable
    EdgeRecord current;

    EdgeChange(EdgeKey key, int sequence) {
        this.key = key;
        this.sequence = sequence;
    }
}
