package io.stratagraph.runtime.net;

/**
 * Decides how long a loop sleeps between iterations, so that a busy loop handles many messages per wake-up and per
 * system call while a lightly loaded one adds no delay.
 *
 * <p>The tick, the least time between the starts of two iterations, follows the smoothed rate of received messages: it
 * is zero up to {@link #MIN_RATE} and grows linearly to {@code maxTickNanos} at {@link #FULL_RATE}. A sequential caller
 * is slowed only above {@code MIN_RATE}, because any delay lowers its rate and so shortens the tick.
 */
final class LoopPacer {
    /** Messages per second. */
    private static final double MIN_RATE = 4_000;

    private static final double FULL_RATE = 24_000;
    private static final long WINDOW_NANOS = 20_000_000;

    /** A shorter sleep is dominated by the kernel's timer slack. */
    private static final long MIN_SLEEP_NANOS = 40_000;

    private final long maxTickNanos;
    private long windowStartNanos;
    private long windowMessageCount;
    private double messageRate;
    private long tickNanos;
    private long tickStartNanos;

    LoopPacer(long maxTickNanos, long nowNanos) {
        this.maxTickNanos = maxTickNanos;
        this.windowStartNanos = nowNanos;
        this.tickStartNanos = nowNanos;
    }

    void recordMessages(int count) {
        windowMessageCount += count;
    }

    /** Ends an iteration at {@code nowNanos} and returns the time to sleep before the next one. */
    long endIteration(long nowNanos) {
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= WINDOW_NANOS) {
            double weight = Math.min(1, windowNanos / (4.0 * WINDOW_NANOS));
            messageRate += weight * (windowMessageCount * 1e9 / windowNanos - messageRate);
            tickNanos = (long) (maxTickNanos * Math.clamp((messageRate - MIN_RATE) / (FULL_RATE - MIN_RATE), 0, 1));
            windowStartNanos = nowNanos;
            windowMessageCount = 0;
        }
        // A sleep that ended early must not lengthen the next one.
        long remainingNanos = tickNanos - Math.max(0, nowNanos - tickStartNanos);
        long sleepNanos = remainingNanos >= MIN_SLEEP_NANOS ? remainingNanos : 0;
        tickStartNanos = nowNanos + sleepNanos;
        return sleepNanos;
    }
}
