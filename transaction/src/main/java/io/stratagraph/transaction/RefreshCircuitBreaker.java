package io.stratagraph.transaction;

import java.util.concurrent.TimeUnit;

/**
 * Stops a lane's search refreshes while none of them finishes, as when the index tier is overloaded. Each would only add its
 * prepares and its search to the commit in all partitions that follows it. Performs no I/O.
 */
final class RefreshCircuitBreaker {
    private static final int MAX_UNFINISHED_COUNT = 8;
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Since the last refresh that finished; at most {@link #MAX_UNFINISHED_COUNT}. */
    private int unfinishedCount;

    private long nextProbeNanos;

    /** Returns whether a refresh may start. While the breaker is open, one per interval may. */
    boolean tryAdmitRefresh(long nowNanos) {
        if (!isOpen()) {
            return true;
        }
        if (nowNanos - nextProbeNanos < 0) {
            return false;
        }
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        return true;
    }

    void recordRefresh(boolean isFinished, long nowNanos) {
        unfinishedCount = isFinished ? 0 : Math.min(unfinishedCount + 1, MAX_UNFINISHED_COUNT);
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    }

    boolean isOpen() {
        return unfinishedCount == MAX_UNFINISHED_COUNT;
    }
}
