package io.stratagraph.runtime.net;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * When the threads of a busy node wake up. While its frames wait for a long send interval anyway, a thread with sockets sleeps until the next
 * <b>tick</b>, and handles all that has arrived as one batch. See journal/decisions/threads-and-ticks.md. Thread-safe.
 */
final class TickSchedule {
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Ticks add one or two periods to a round trip. At shorter send intervals, that costs more capacity than their CPU time gains. */
    static final long MIN_SEND_INTERVAL_NANOS = 4 * PERIOD_NANOS;

    /** Nodes on one host share a clock, and would otherwise all compete for its cores at the same times. */
    private final long phaseNanos = ThreadLocalRandom.current().nextLong(PERIOD_NANOS);

    private volatile boolean isActive;

    boolean isActive() {
        return isActive;
    }

    void followSendInterval(long intervalNanos) {
        boolean newIsActive = intervalNanos >= MIN_SEND_INTERVAL_NANOS;
        if (isActive != newIsActive) {
            isActive = newIsActive;
        }
    }

    /** Returns the first tick after {@code nowNanos}. */
    long computeNextTickNanos(long nowNanos) {
        return nowNanos + PERIOD_NANOS - Math.floorMod(nowNanos - phaseNanos, PERIOD_NANOS);
    }

    /** Returns the later tick that is nearest to {@code intervalNanos} after the last tick before {@code startNanos}. */
    long addInterval(long startNanos, long intervalNanos) {
        return computeNextTickNanos(
                startNanos + Math.max(0, intervalNanos - PERIOD_NANOS / 2) / PERIOD_NANOS * PERIOD_NANOS);
    }
}
