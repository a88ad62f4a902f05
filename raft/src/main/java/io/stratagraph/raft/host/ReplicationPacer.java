package io.stratagraph.raft.host;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a loop syncs its log and when it sends appends. Both have a high fixed cost, so under load they form one cycle:
 * a sync starts once per period, and the appends leave when it completes, in the frames of the acknowledgements that it
 * causes. The period follows the transport's send interval. See journal/replication-cycle.md.
 *
 * <p>After an idle time, a burst of syncs is not delayed, and the appends leave as each one starts.
 */
final class ReplicationPacer {
    private static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Up to this period, a cycle spans two send intervals, since a sync costs as much as several frames. */
    private static final long MAX_DOUBLED_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final long BURST_NANOS = 8 * MIN_PERIOD_NANOS;

    private final EventLoop loop;
    private final LongSupplier sendIntervalNanos;
    private final Runnable retryTask;

    private long syncDueNanos;
    private long appendsDueNanos;

    private @Nullable Cancellable retryTimer;
    private long retryNanos;

    ReplicationPacer(EventLoop loop, LongSupplier sendIntervalNanos, Runnable retryTask) {
        this.loop = loop;
        this.sendIntervalNanos = sendIntervalNanos;
        this.retryTask = retryTask;
        this.syncDueNanos = loop.getNanos() - BURST_NANOS;
        this.appendsDueNanos = syncDueNanos;
    }

    /** Returns true if a sync may start now; otherwise the retry task runs when it may. */
    boolean tryStartSync() {
        long nowNanos = loop.getNanos();
        if (scheduleRetryIfEarly(syncDueNanos, nowNanos)) {
            return false;
        }
        syncDueNanos = nowNanos + Math.max(syncDueNanos - nowNanos, -BURST_NANOS) + getPeriodNanos();
        if (syncDueNanos - nowNanos <= 0) {
            appendsDueNanos = nowNanos;
        }
        return true;
    }

    void onSyncCompleted() {
        appendsDueNanos = loop.getNanos();
        cancelRetry();
    }

    /** Like {@link #tryStartSync}. Appends wait at most one and a half periods, so a slow sync does not delay those of followers. */
    boolean trySendAppends() {
        long nowNanos = loop.getNanos();
        if (scheduleRetryIfEarly(appendsDueNanos, nowNanos)) {
            return false;
        }
        appendsDueNanos = nowNanos + getPeriodNanos() * 3 / 2;
        return true;
    }

    private long getPeriodNanos() {
        long intervalNanos = sendIntervalNanos.getAsLong();
        return Math.max(intervalNanos, Math.clamp(2 * intervalNanos, MIN_PERIOD_NANOS, MAX_DOUBLED_PERIOD_NANOS));
    }

    private boolean scheduleRetryIfEarly(long dueNanos, long nowNanos) {
        boolean isEarly = dueNanos - nowNanos > 0;
        if (isEarly && (retryTimer == null || dueNanos - retryNanos < 0)) {
            cancelRetry();
            retryNanos = dueNanos;
            retryTimer = loop.schedule(dueNanos - nowNanos, () -> {
                retryTimer = null;
                retryTask.run();
            });
        }
        return isEarly;
    }

    private void cancelRetry() {
        if (retryTimer != null) {
            retryTimer.cancel();
            retryTimer = null;
        }
    }
}
