package io.stratagraph.transaction.read;

import java.util.function.Supplier;

/** The read work of one transaction. */
public final class ReadCounters {
    private long roundTripCount;
    long keyReadCount;

    public void countRoundTrip() {
        roundTripCount++;
    }

    /** Runs {@code reads}, which starts several batches at once. They travel in the same frames, and so count as one. */
    public <T> T countAsOneRoundTrip(Supplier<T> reads) {
        long startCount = roundTripCount;
        T result = reads.get();
        roundTripCount = Math.min(roundTripCount, startCount + 1);
        return result;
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
