package io.stratagraph.protocol.cluster;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether reads avoid one replica, from rounds that measure the latency of all replicas of its partition. A replica is
 * compared with their median, so only a minority can become slow in a round, and a delay that all share changes nothing. A
 * replica that is slow only under load recovers as soon as it is avoided, so each recurrence doubles the time for which it is
 * avoided. Performs no I/O.
 */
final class SlowReplicaDetector {
    static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    static final long MIN_AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(5);
    static final long MAX_AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(160);
    static final int REQUIRED_ROUND_COUNT = 3;

    private boolean isSlow;

    /** The consecutive rounds that contradict {@code isSlow}; less than {@link #REQUIRED_ROUND_COUNT} while it is false. */
    private int contraryRoundCount;

    private long changeNanos;
    private long avoidanceNanos;

    static boolean isOutlier(long latencyNanos, long medianLatencyNanos) {
        return latencyNanos > medianLatencyNanos * 2 + MARGIN_NANOS;
    }

    boolean isSlow() {
        return isSlow;
    }

    /** Records one round, and returns whether that changed {@link #isSlow}. */
    boolean recordRound(long latencyNanos, long medianLatencyNanos, long nowNanos) {
        boolean isContrary = isSlow
                ? latencyNanos <= medianLatencyNanos * 3 / 2 + MARGIN_NANOS / 2
                : isOutlier(latencyNanos, medianLatencyNanos);
        contraryRoundCount = isContrary ? contraryRoundCount + 1 : 0;
        if (contraryRoundCount < REQUIRED_ROUND_COUNT || (isSlow && nowNanos - changeNanos < avoidanceNanos)) {
            return false;
        }
        if (!isSlow) {
            boolean isRecurrence = nowNanos - changeNanos < MAX_AVOIDANCE_NANOS;
            avoidanceNanos =
                    Math.clamp(isRecurrence ? 2 * avoidanceNanos : 0, MIN_AVOIDANCE_NANOS, MAX_AVOIDANCE_NANOS);
        }
        isSlow = !isSlow;
        changeNanos = nowNanos;
        contraryRoundCount = 0;
        return true;
    }
}
