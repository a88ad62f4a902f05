package io.stratagraph.server;

/** How many event loops a storage node runs; see journal/decisions/storage-loops.md. */
public final class StorageLoops {
    static final int MAX_DATA_LOOP_COUNT = 64;

    /** The loops share one RocksDB, and each has a log of its own to sync. */
    private static final int MAX_DEFAULT_DATA_LOOP_COUNT = 12;

    /** The other cores process packets, syncs and compactions. */
    private static final double CORE_SHARE = 0.75;

    private StorageLoops() {}

    /** Returns the default number of loops for data partitions on a node that can use {@code coreCount} cores. */
    public static int computeDataLoopCount(int coreCount) {
        return Math.clamp((long) (coreCount * CORE_SHARE), 1, MAX_DEFAULT_DATA_LOOP_COUNT);
    }

    /** Adds the loop for metadata and placement, which a node with one data loop does without. */
    static int computeTotalLoopCount(int dataLoopCount) {
        return dataLoopCount == 1 ? 1 : dataLoopCount + 1;
    }
}
