package io.stratagraph.protocol.cluster;

import java.util.List;

/**
 * The latency with which the replicas of one partition are compared: their median, plus an allowance for jitter. The jitter is the
 * usual distance from the fastest replica to the median, to which one slow replica adds nothing. Performs no I/O.
 */
final class LatencyBaseline {
    private static final int JITTER_MULTIPLE = 2;
    private static final int SMOOTHING_ROUND_COUNT = 16;

    private long jitterNanos;

    /** Takes one latency per replica, and returns the baseline of that round. */
    long recordRound(List<Long> latenciesNanos) {
        List<Long> sorted = latenciesNanos.stream().sorted().toList();
        long medianNanos = sorted.get(sorted.size() / 2);
        // A failed probe measures no jitter.
        if (medianNanos < ReplicaMonitor.PROBE_TIMEOUT_NANOS) {
            jitterNanos += (medianNanos - sorted.getFirst() - jitterNanos) / SMOOTHING_ROUND_COUNT;
        }
        return medianNanos + JITTER_MULTIPLE * jitterNanos;
    }
}
