package io.stratagraph.protocol.cluster;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether reads avoid one replica, from rounds that measure the latency of all replicas of its partition. A replica is
 * compared with their {@link LatencyBaseline}, so only a minority can become slow in a round, and a delay that all share changes nothing. A
 * replica that is slow only under load recovers as soon as it is avoided, so each recurrence doubles the time for which it is
 * avoided, and the number of normal rounds that end it. Performs no I/O.
 */
final class SlowReplicaDetector {
    static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    static final long MIN_AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(5);
    static final long MAX_AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(160);
    static final int REQUIRED_ROUND_COUNT = 3;

    /** The normal rounds that end an avoidance of {@link #MIN_AVOIDANCE_NANOS}. */
    private static final int RECOVERY_ROUND_COUNT = 6;

    /** A slow round cancels this many normal ones, so a replica that is slow in over a quarter of the rounds stays avoided. */
    private static final int NORMAL_ROUNDS_PER_SLOW_ROUND = 3;

    private boolean isSlow;

    /** The recent rounds that contradict {@code isSlow}. While that is false, they are consecutive and fewer than {@link #REQUIRED_ROUND_COUNT}. */
    private int contraryRoundCount;

    private long changeNanos;
    private long avoidanceNanos;

    static boolean isOutlier(long latencyNanos, long baselineNanos) {
        return latencyNanos > baselineNanos * 2 + MARGIN_NANOS;
    }

    boolean isSlow() {
        return isSlow;
    }

    /** Records one round, and returns whether that changed {@link #isSlow}. */
    boolean recordRound(long latencyNanos, long baselineNanos, long nowNanos) {
        boolean isContrary = isSlow
                ? latencyNanos <= baselineNanos * 3 / 2 + MARGIN_NANOS / 2
                : isOutlier(latencyNanos, baselineNanos);
        contraryRoundCount =
                isContrary ? contraryRoundCount + 1 : Math.max(0, contraryRoundCount - NORMAL_ROUNDS_PER_SLOW_ROUND);
        long requiredCount =
                isSlow ? RECOVERY_ROUND_COUNT * avoidanceNanos / MIN_AVOIDANCE_NANOS : REQUIRED_ROUND_COUNT;
        if (contraryRoundCount < requiredCount || (isSlow && nowNanos - changeNanos < avoidanceNanos)) {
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
