package io.stratagraph.verification.faults.cluster;

import java.time.Duration;

/** A link with a delay and a bandwidth. Its connections share one unbounded queue. */
public final class SlowLink {
    private final long delayNanos;
    private final double nanosPerByte;
    private long idleFromNanos = System.nanoTime();

    private SlowLink(Duration delay, double nanosPerByte) {
        this.delayNanos = delay.toNanos();
        this.nanosPerByte = nanosPerByte;
    }

    public static SlowLink withDelay(Duration delay) {
        return new SlowLink(delay, 0);
    }

    public static SlowLink withBandwidth(int megabitsPerSecond) {
        return new SlowLink(Duration.ZERO, 8_000.0 / megabitsPerSecond);
    }

    /** Queues {@code byteCount} bytes, and returns the {@link System#nanoTime} of their arrival. */
    synchronized long enqueueBytes(int byteCount) {
        idleFromNanos = Math.max(idleFromNanos, System.nanoTime()) + (long) (byteCount * nanosPerByte);
        return idleFromNanos + delayNanos;
    }
}
