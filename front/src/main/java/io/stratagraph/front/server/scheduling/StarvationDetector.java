package io.stratagraph.front.server.scheduling;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects a lane that is delayed although it gets little processor time, as on a crowded machine or with a full heap.
 * Another front server would be faster. That is not true of overload, in which the lane's thread runs all the time.
 */
public final class StarvationDetector {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MIN_WINDOW_COUNT = 3;
    private static final double MIN_DELAYED_FRACTION = 0.5;
    private static final double MAX_RUNNING_FRACTION = 0.35;

    private final LongSupplier cpuClock;
    private long windowStartNanos;
    private long delaySumNanos;

    /** The lane's CPU time at the start of the window, or -1 if the previous window had little delay. */
    private long startCpuNanos = -1;

    private int starvedWindowCount;
    private volatile long starvedUntilNanos;

    public StarvationDetector(long nowNanos, LongSupplier cpuClock) {
        this.cpuClock = cpuClock;
        this.windowStartNanos = nowNanos;
        this.starvedUntilNanos = nowNanos;
    }

    /** Records that one of the lane's consecutive timers ran {@code delayNanos} late. */
    public void recordDelay(long nowNanos, long delayNanos) {
        delaySumNanos += delayNanos;
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos < WINDOW_NANOS) {
            return;
        }
        long cpuNanos = delaySumNanos > windowNanos * MIN_DELAYED_FRACTION ? cpuClock.getAsLong() : -1;
        boolean isStarved =
                startCpuNanos >= 0 && cpuNanos >= 0 && cpuNanos - startCpuNanos < windowNanos * MAX_RUNNING_FRACTION;
        starvedWindowCount = isStarved ? starvedWindowCount + 1 : 0;
        if (starvedWindowCount >= MIN_WINDOW_COUNT) {
            starvedUntilNanos = nowNanos + MIN_WINDOW_COUNT * WINDOW_NANOS;
        }
        startCpuNanos = cpuNanos;
        windowStartNanos = nowNanos;
        delaySumNanos = 0;
    }

    /** Thread-safe. */
    public boolean isStarved(long nowNanos) {
        return nowNanos - starvedUntilNanos < 0;
    }
}
