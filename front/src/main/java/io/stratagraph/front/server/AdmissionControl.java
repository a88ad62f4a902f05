package io.stratagraph.front.server;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the requests that one lane has in progress.
 *
 * <p>A burst, such as the backlog of a short pause, is admitted up to {@link #BURST_LIMIT}. A backlog that stays above
 * {@link #SUSTAINED_LIMIT} is overload: that lower limit then applies, which keeps admitted requests fast, until
 * nothing has been refused for a while.
 */
final class AdmissionControl {
    static final int SUSTAINED_LIMIT = 1_024;
    static final int BURST_LIMIT = 16_384;
    static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private int activeCount;
    private boolean backlogged;
    private long backlogStartNanos;
    private boolean shedding;
    private long lastRefusalNanos;

    /** Returns whether a request may start; if so, {@link #release} must follow. */
    boolean tryAdmit(long nowNanos) {
        if (shedding && nowNanos - lastRefusalNanos > BURST_NANOS) {
            shedding = false;
        }
        if (activeCount < SUSTAINED_LIMIT) {
            backlogged = false;
        } else {
            if (!backlogged) {
                backlogged = true;
                backlogStartNanos = nowNanos;
            }
            if (shedding || activeCount >= BURST_LIMIT || nowNanos - backlogStartNanos > BURST_NANOS) {
                shedding = true;
                lastRefusalNanos = nowNanos;
                return false;
            }
        }
        activeCount++;
        return true;
    }

    void release() {
        activeCount--;
    }

    int getActiveCount() {
        return activeCount;
    }
}
