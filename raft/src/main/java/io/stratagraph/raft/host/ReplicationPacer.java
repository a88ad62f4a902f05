package io.stratagraph.raft.host;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.WorkClass;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a loop syncs its log and when it sends appends. Both have a high fixed cost, so under load they form one cycle:
 * a sync starts once per period, and the appends leave when it completes, in the frames of the acknowledgements that it
 * causes. The period grows with the rate of writes, and is at least the transport's
 * send interval. See journal/decisions/replication-cycle.md.
 *
 * <p>After an idle time, a burst of syncs is not delayed, and the appends leave as each one starts.
 */
final class ReplicationPacer {
    private static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /**
     * Under light load latency counts, and under heavy load the CPU time of the node. The period is therefore proportional to
     * the growth of all of its logs, and reaches its maximum at {@link #BUSY_BYTES_PER_SECOND}.
     */
    private static final long BUSY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** About 10,000 small prepares with their decisions. */
    private static final double BUSY_BYTES_PER_SECOND = 1_500_000;

    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long BURST_NANOS = 8 * MIN_PERIOD_NANOS;

    /** While commits are queued, longer periods add little to their latency, and leave them the time that replication would take. */
    private static final int PERIODS_PER_QUEUE_DELAY = 2;

    private static final long MAX_BACKLOG_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final int busyLogCount;
    private final LongSupplier sendIntervalNanos;
    private final Runnable retryTask;

    private long syncDueNanos;
    private long appendsDueNanos;

    private long loadPeriodNanos = MIN_PERIOD_NANOS;
    private long windowStartNanos;
    private long windowByteCount;

    private @Nullable Cancellable retryTimer;
    private long retryNanos;

    /** The node has {@code busyLogCount} logs that grow about as fast as this one. */
    ReplicationPacer(EventLoop loop, int busyLogCount, LongSupplier sendIntervalNanos, Runnable retryTask) {
        this.loop = loop;
        this.busyLogCount = busyLogCount;
        this.sendIntervalNanos = sendIntervalNanos;
        this.retryTask = retryTask;
        this.syncDueNanos = loop.getNanos() - BURST_NANOS;
        this.appendsDueNanos = syncDueNanos;
        this.windowStartNanos = loop.getNanos();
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

    void onSyncStarted(int byteCount) {
        windowByteCount += byteCount;
        long windowNanos = loop.getNanos() - windowStartNanos;
        if (windowNanos >= RATE_WINDOW_NANOS) {
            double load = busyLogCount * windowByteCount * 1e9 / windowNanos / BUSY_BYTES_PER_SECOND;
            loadPeriodNanos = Math.clamp((long) (load * BUSY_PERIOD_NANOS), MIN_PERIOD_NANOS, BUSY_PERIOD_NANOS);
            windowStartNanos += windowNanos;
            windowByteCount = 0;
        }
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
        long backlogPeriodNanos =
                Math.min(loop.getQueueDelayNanos(WorkClass.COMMIT) / PERIODS_PER_QUEUE_DELAY, MAX_BACKLOG_PERIOD_NANOS);
        return Math.max(sendIntervalNanos.getAsLong(), Math.max(loadPeriodNanos, backlogPeriodNanos));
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
