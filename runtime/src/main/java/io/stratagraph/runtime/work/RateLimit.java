package io.stratagraph.runtime.work;

/** A token bucket whose unit is time. Work is charged after it has run, so the bucket can be in debt. */
public final class RateLimit {
    private final long burstNanos;

    /** The time at which all costs so far are within the limit. */
    private long readyNanos;

    /** Unused time is saved up to {@code burstNanos}. */
    public RateLimit(long burstNanos, long nowNanos) {
        this.burstNanos = burstNanos;
        this.readyNanos = nowNanos - burstNanos;
    }

    /** Returns how long further work must wait, which is 0 or less if it may start. */
    public long getDelayNanos(long nowNanos) {
        return readyNanos - nowNanos;
    }

    /** A negative {@code costNanos} is a refund. */
    public void addCost(long costNanos, long nowNanos) {
        readyNanos = nowNanos + Math.max(readyNanos - nowNanos, -burstNanos) + costNanos;
    }
}
