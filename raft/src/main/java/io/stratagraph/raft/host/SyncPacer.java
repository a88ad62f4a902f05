package io.stratagraph.raft.host;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a log syncs, or when appends leave that make other logs sync. A sync has a high fixed cost, so under load syncs keep a distance that follows the transport's
 * send interval. After an idle period, a burst of them is not delayed. See journal/storage-loops.md.
 *
 * <p>A leader's own entries may wait for a whole interval, because the append and its response wait for their frames
 * meanwhile. A follower's sync delays the commit, so it waits only for a fraction.
 */
final class SyncPacer {
    static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int URGENT_SYNCS_PER_INTERVAL = 2;
    private static final long BURST_NANOS = 8 * MIN_INTERVAL_NANOS;

    private final EventLoop loop;
    private final LongSupplier sendIntervalNanos;
    private final Runnable retryTask;

    /** When the last sync was due, which is at most {@link #BURST_NANOS} before it started. */
    private long lastDueNanos;

    private @Nullable Cancellable retryTimer;
    private long retryNanos;

    SyncPacer(EventLoop loop, LongSupplier sendIntervalNanos, Runnable retryTask) {
        this.loop = loop;
        this.sendIntervalNanos = sendIntervalNanos;
        this.retryTask = retryTask;
        this.lastDueNanos = loop.getNanos() - BURST_NANOS;
    }

    /** Returns true if a sync may start now; otherwise the retry task runs when it may. */
    boolean tryAcquire(boolean isUrgent) {
        long intervalNanos = sendIntervalNanos.getAsLong() / (isUrgent ? URGENT_SYNCS_PER_INTERVAL : 1);
        long dueNanos = lastDueNanos + Math.max(intervalNanos, MIN_INTERVAL_NANOS);
        long nowNanos = loop.getNanos();
        if (dueNanos - nowNanos <= 0) {
            lastDueNanos = nowNanos + Math.max(dueNanos - nowNanos, -BURST_NANOS);
            cancelRetry();
            return true;
        }
        if (retryTimer == null || dueNanos - retryNanos < 0) {
            cancelRetry();
            retryNanos = dueNanos;
            retryTimer = loop.schedule(dueNanos - nowNanos, () -> {
                retryTimer = null;
                retryTask.run();
            });
        }
        return false;
    }

    private void cancelRetry() {
        if (retryTimer != null) {
            retryTimer.cancel();
            retryTimer = null;
        }
    }
}
