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

    /** Smaller requests are bounded by their count alone. */
    static final int LARGE_REQUEST_BYTES = 64 << 10;

    /** A decoded request takes many times the memory of its message. */
    private final long maxLargeBytes = Runtime.getRuntime().maxMemory() / 32;

    private long largeBytes;
    private int activeCount;
    private boolean backlogged;
    private long backlogStartNanos;
    private boolean shedding;
    private long lastRefusalNanos;

    /** Returns whether a request may start; if so, {@link #release} must follow. */
    boolean tryAdmit(long nowNanos, int byteCount) {
        int chargedBytes = getChargedBytes(byteCount);
        if (chargedBytes > 0 && largeBytes > 0 && largeBytes + chargedBytes > maxLargeBytes) {
            return false;
        }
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
        largeBytes += chargedBytes;
        return true;
    }

    void release(int byteCount) {
        activeCount--;
        largeBytes -= getChargedBytes(byteCount);
    }

    private static int getChargedBytes(int byteCount) {
        return byteCount > LARGE_REQUEST_BYTES ? byteCount : 0;
    }

    int getActiveCount() {
        return activeCount;
    }
}
