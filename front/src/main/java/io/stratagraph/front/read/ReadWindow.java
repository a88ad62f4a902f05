package io.stratagraph.front.read;

import java.util.concurrent.TimeUnit;

/**
 * Limits the cost of the short reads that one lane has queued at one partition. The limit halves while the replica reports a
 * <b>standing</b> queue delay, one that every response of an interval shows, and doubles otherwise. Further reads then wait on
 * the front server, where their age is known. One slow response changes nothing. Performs no I/O.
 */
final class ReadWindow {
    static final int MIN_LIMIT = ReadCall.FULL_COST;
    static final int MAX_LIMIT = 32 * ReadCall.FULL_COST;
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    static final long MAX_REPORT_AGE_NANOS = 5 * INTERVAL_NANOS;

    private int limit = MAX_LIMIT;
    private long intervalStartNanos;
    private long intervalMinDelayNanos;
    private long standingDelayNanos;

    ReadWindow(long nowNanos) {
        this.intervalStartNanos = nowNanos;
    }

    int getLimit() {
        return limit;
    }

    void recordQueueDelay(long delayNanos, long nowNanos) {
        intervalMinDelayNanos = Math.min(intervalMinDelayNanos, delayNanos);
        if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            standingDelayNanos = intervalMinDelayNanos;
            limit = Math.clamp(standingDelayNanos > TARGET_DELAY_NANOS ? limit / 2 : limit * 2L, MIN_LIMIT, MAX_LIMIT);
            intervalStartNanos = nowNanos;
            intervalMinDelayNanos = delayNanos;
        }
    }

    /** Returns the standing delay of the last interval, or 0 if that ended long ago. */
    long getStandingDelayNanos(long nowNanos) {
        return nowNanos - intervalStartNanos > MAX_REPORT_AGE_NANOS ? 0 : standingDelayNanos;
    }

    boolean isCongested(long nowNanos) {
        return getStandingDelayNanos(nowNanos) > TARGET_DELAY_NANOS;
    }
}
