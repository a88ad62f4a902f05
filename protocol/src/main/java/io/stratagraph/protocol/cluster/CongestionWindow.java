package io.stratagraph.protocol.cluster;

import java.util.concurrent.TimeUnit;

/**
 * A limit on the work that one loop has queued at one partition. It halves while the replica reports a <b>standing</b> queue delay,
 * one that every response of an interval shows, and doubles otherwise. One slow response changes nothing. Performs no I/O.
 */
public class CongestionWindow {
    public static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    public static final long MAX_REPORT_AGE_NANOS = 5 * INTERVAL_NANOS;

    private final int minLimit;
    private final int maxLimit;
    private final long targetDelayNanos;
    private int limit;
    private long intervalStartNanos;
    private long intervalMinDelayNanos;
    private long standingDelayNanos;

    public CongestionWindow(int minLimit, int maxLimit, long targetDelayNanos, long nowNanos) {
        this.minLimit = minLimit;
        this.maxLimit = maxLimit;
        this.targetDelayNanos = targetDelayNanos;
        this.limit = maxLimit;
        this.intervalStartNanos = nowNanos;
    }

    public int getLimit() {
        return limit;
    }

    public void recordQueueDelay(long delayNanos, long nowNanos) {
        recordQueueDelay(delayNanos, limit, nowNanos);
    }

    /** Halves {@code usedCount} instead of a higher limit, which would take many intervals to have any effect. */
    public void recordQueueDelay(long delayNanos, int usedCount, long nowNanos) {
        intervalMinDelayNanos = Math.min(intervalMinDelayNanos, delayNanos);
        if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            standingDelayNanos = intervalMinDelayNanos;
            limit = Math.clamp(
                    standingDelayNanos > targetDelayNanos ? Math.min(limit, usedCount) / 2 : limit * 2L,
                    minLimit,
                    maxLimit);
            intervalStartNanos = nowNanos;
            intervalMinDelayNanos = delayNanos;
        }
    }

    /** Returns the standing delay of the last interval, or 0 if that ended long ago. */
    public long getStandingDelayNanos(long nowNanos) {
        return nowNanos - intervalStartNanos > MAX_REPORT_AGE_NANOS ? 0 : standingDelayNanos;
    }

    public boolean isCongested(long nowNanos) {
        return getStandingDelayNanos(nowNanos) > targetDelayNanos;
    }
}
