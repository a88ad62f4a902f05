package io.stratagraph.protocol.transaction;

import java.util.concurrent.TimeUnit;

/** Predicts how long the next commit may take from the recent ones, as TCP estimates its retransmission timeout (RFC 6298). */
final class CommitLatency {
    /** A request with this much time left always gets its attempt. */
    private static final long MAX_ESTIMATE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Refused commits give no samples, so a high estimate has to expire. */
    private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private long meanNanos;
    private long deviationNanos;
    private long lastSampleNanos;

    void recordCommit(long startNanos, long endNanos) {
        long errorNanos = Math.min(endNanos - startNanos, MAX_ESTIMATE_NANOS) - meanNanos;
        meanNanos += errorNanos / 8;
        deviationNanos += (Math.abs(errorNanos) - deviationNanos) / 4;
        lastSampleNanos = endNanos;
    }

    long estimateUpperBoundNanos(long nowNanos, int roundCount) {
        return nowNanos - lastSampleNanos > MAX_SAMPLE_AGE_NANOS
                ? 0
                : Math.min(roundCount * (meanNanos + 4 * deviationNanos), MAX_ESTIMATE_NANOS);
    }
}
