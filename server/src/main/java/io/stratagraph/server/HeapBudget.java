package io.stratagraph.server;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.process.ProcessRuntime;

/** Divides the heap of a node; docs/architecture.md lists every part. */
public final class HeapBudget {
    private static final double MAX_CACHE_SHARE = 0.55;
    private static final double MIN_CACHE_SHARE = 0.125;

    /** A storage node's request pools, and half as much each for unwritten changes and for recent Raft entries. */
    private static final double STORAGE_WORK_SHARE = 2 * ProcessRuntime.STATEFUL_REQUEST_SHARE;

    private static final double COLLECTOR_SHARE = 0.1;

    /** What follows from the largest request and row, and not from the heap: messages, log buffers and rows being applied. */
    private static final long STORAGE_FIXED_BYTES = 192L << 20;

    private HeapBudget() {}

    /** Returns the memory for the read cache and history of a storage node, or for the postings of an index node. */
    static long computeCacheBytes(NodeRole role, long heapBytes) {
        double freeBytes = role == NodeRole.STORAGE
                ? heapBytes * (1 - STORAGE_WORK_SHARE - COLLECTOR_SHARE) - STORAGE_FIXED_BYTES
                : heapBytes;
        return (long) Math.clamp(freeBytes, heapBytes * MIN_CACHE_SHARE, heapBytes * MAX_CACHE_SHARE);
    }

    /** Returns the heap with which a storage node has {@code cacheBytes} for its read cache and history. */
    public static long computeStorageHeapBytes(long cacheBytes) {
        return (long) Math.clamp(
                (cacheBytes + STORAGE_FIXED_BYTES) / (1 - STORAGE_WORK_SHARE - COLLECTOR_SHARE),
                cacheBytes / MAX_CACHE_SHARE,
                cacheBytes / MIN_CACHE_SHARE);
    }
}
