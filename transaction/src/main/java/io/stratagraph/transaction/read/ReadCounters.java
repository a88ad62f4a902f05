package io.stratagraph.transaction.read;

/** The read work of one transaction. */
public final class ReadCounters {
    private long roundTripCount;
    long keyReadCount;

    public void countRoundTrip() {
        roundTripCount++;
    }

    /** Returns the number of batches read. A batch goes to all of its partitions in parallel. */
    public long getRoundTripCount() {
        return roundTripCount;
    }

    /** Returns the number of vertices, adjacency pages and claims requested, plus the elements that scans examined. */
    public long getKeyReadCount() {
        return keyReadCount;
    }
}
