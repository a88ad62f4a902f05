package io.stratagraph.front.server;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the requests that one lane has in progress.
 *
 * <p>A burst, such as the backlog of a short pause, is admitted up to {@link #BURST_LIMIT}. A backlog that stays above
 * {@link #SUSTAINED_LIMIT} is overload: that lower limit then applies, which keeps admitted requests fast, until
 * nothing has been refused for a while.
 *
 * <p>If the bottleneck is a storage node, the limits of all lanes together still let a long queue form there, and a node
 * serves fewer reads the longer they and their conflicting writes have waited. So during overload the limit falls
 * while reads are slow, and rises again when they are not; see journal/many-machines.md.
 */
final class AdmissionControl {
    static final int SUSTAINED_LIMIT = 1_024;
    static final int BURST_LIMIT = 16_384;
    static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    static final int MIN_LIMIT = 96;
    static final long ADJUSTMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Smaller requests are bounded by their count alone. */
    static final int LARGE_REQUEST_BYTES = 64 << 10;

    /** A decoded request takes many times the memory of its message. */
    private final long maxLargeBytes = Runtime.getRuntime().maxMemory() / 32;

    private final LongSupplier slowReadCounter;

    /** {@code MIN_LIMIT <= limit <= SUSTAINED_LIMIT}, and below the latter only while shedding. */
    private int limit = SUSTAINED_LIMIT;

    private long slowReadCount;
    private long lastAdjustmentNanos;
    private long largeBytes;
    private int activeCount;
    private boolean backlogged;
    private long backlogStartNanos;
    private boolean shedding;
    private long lastRefusalNanos;

    /** @param slowReadCounter returns how many reads of storage nodes have been slow so far */
    AdmissionControl(LongSupplier slowReadCounter) {
        this.slowReadCounter = slowReadCounter;
    }

    /** Returns whether a request may start; if so, {@link #release} must follow. */
    boolean tryAdmit(long nowNanos, int byteCount) {
        int chargedBytes = getChargedBytes(byteCount);
        if (chargedBytes > 0 && largeBytes > 0 && largeBytes + chargedBytes > maxLargeBytes) {
            return false;
        }
        if (shedding && nowNanos - lastRefusalNanos > BURST_NANOS) {
            shedding = false;
            limit = SUSTAINED_LIMIT;
        }
        if (shedding && nowNanos - lastAdjustmentNanos >= ADJUSTMENT_NANOS) {
            adjustLimit(nowNanos);
        }
        if (activeCount < limit) {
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

    private void adjustLimit(long nowNanos) {
        long previousCount = slowReadCount;
        slowReadCount = slowReadCounter.getAsLong();
        lastAdjustmentNanos = nowNanos;
        limit = Math.clamp(slowReadCount > previousCount ? limit * 3 / 4 : limit * 5 / 4, MIN_LIMIT, SUSTAINED_LIMIT);
    }

    private static int getChargedBytes(int byteCount) {
        return byteCount > LARGE_REQUEST_BYTES ? byteCount : 0;
    }

    int getActiveCount() {
        return activeCount;
    }
}
