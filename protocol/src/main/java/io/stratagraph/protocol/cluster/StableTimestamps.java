package io.stratagraph.protocol.cluster;

import io.stratagraph.model.Timestamps;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One view's knowledge of the <b>stable timestamp</b>, which the metadata leader grants with each timestamp and which never decreases.
 *
 * <p>Reads take it as their snapshot. It trails the fresh timestamp by about the latency of a commit, so the writes at or below it have
 * mostly been decided, and partitions have closed it. In return, no client may learn of a state until the stable timestamp includes it.
 * The lag only affects latency: each view asks for the one that its own commits hide, and the lowest request wins.
 * See journal/decisions/stable-timestamps.md.
 */
final class StableTimestamps {
    /** What a view without recent commits allows. Partitions and caches keep far more history. */
    static final long MAX_LAG = Timestamps.fromMillis(100);

    /** A shorter lag saves reads little, and would cost the writes of a nearly idle view a further round. */
    private static final long MIN_LAG = Timestamps.fromMillis(1);

    private static final long ESTIMATE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int SMOOTHING_COUNT = 8;

    /** A sync waits for its frame, and a read for the slowest of several syncs. */
    private static final int ROUNDS_PER_SYNC = 2;

    private static final CompletableFuture<Boolean> STABLE = CompletableFuture.completedFuture(true);

    private final EventLoop loop;
    private final LongFunction<CompletableFuture<?>> publisher;
    private List<Waiter> waiters = new ArrayList<>();
    /** The highest confirmed values; {@code stableTimestamp <= latestTimestamp}. */
    private long stableTimestamp;

    private long latestTimestamp;
    /** How far {@link #latestTimestamp} has typically passed a commit when its votes are in; {@code 0 <= estimatedLag <= MAX_LAG}. */
    private long estimatedLag;

    /** The mean distance of a commit from {@link #estimatedLag}. */
    private long lagDeviation;

    /** The mean duration of a timestamp round. */
    private long meanRoundNanos;

    private long lastSyncWaitNanos;
    private long lastCommitNanos;
    private long lastGrantNanos;
    /** Due no later than the next publication or deadline of any waiter. */
    private @Nullable Cancellable timer;

    private long timerNanos;

    /** {@code publisher} runs a round that raises the stable timestamp to its argument. */
    StableTimestamps(EventLoop loop, LongFunction<CompletableFuture<?>> publisher) {
        this.loop = loop;
        this.publisher = publisher;
        this.lastSyncWaitNanos = loop.getNanos() - ESTIMATE_LIFETIME_NANOS;
    }

    long getStableTimestamp() {
        return stableTimestamp;
    }

    /**
     * Returns the lag within which most commits are decided, plus the time of a sync while cached reads wait for those. Faster commits
     * wait for it, and the slowest are not delayed.
     */
    long getWriteLag() {
        if (estimatedLag < MIN_LAG || loop.getNanos() - lastCommitNanos > ESTIMATE_LIFETIME_NANOS) {
            return 0;
        }
        long commitLag = estimatedLag + lagDeviation;
        long syncLag = loop.getNanos() - lastSyncWaitNanos < ESTIMATE_LIFETIME_NANOS
                ? Timestamps.fromNanos(ROUNDS_PER_SYNC * meanRoundNanos)
                : 0;
        return Math.min(commitLag + Math.min(syncLag, commitLag), MAX_LAG);
    }

    /** Returns the lag for a round without a write. It keeps the stable timestamp advancing for the commits in progress. */
    long getReadLag() {
        long writeLag = getWriteLag();
        return writeLag == 0 ? MAX_LAG : writeLag;
    }

    /** Returns whether a grant that arrives within {@code delayNanos} probably has a stable timestamp below the latest fresh one. */
    boolean staysBelowLatest(long delayNanos) {
        return loop.getNanos() - lastGrantNanos + delayNanos
                < Timestamps.toNanos(Math.min(getWriteLag(), latestTimestamp - stableTimestamp));
    }

    /** Learns from a commit that has just been decided. */
    void recordCommit(long commitTimestamp) {
        long nowNanos = loop.getNanos();
        if (nowNanos - lastCommitNanos > ESTIMATE_LIFETIME_NANOS) {
            estimatedLag = 0;
            lagDeviation = 0;
        }
        lastCommitNanos = nowNanos;
        long difference = Math.clamp(latestTimestamp - commitTimestamp, 0, MAX_LAG) - estimatedLag;
        estimatedLag += difference / SMOOTHING_COUNT;
        lagDeviation += (Math.min(Math.abs(difference), estimatedLag) - lagDeviation) / SMOOTHING_COUNT;
    }

    void recordSyncWait() {
        lastSyncWaitNanos = loop.getNanos();
    }

    /** Takes the values of a confirmed grant. {@link #resumeWaiters} must follow. */
    void acceptGrant(long grantedTimestamp, long grantedStableTimestamp, long roundNanos) {
        meanRoundNanos += (roundNanos - meanRoundNanos) / SMOOTHING_COUNT;
        lastGrantNanos = grantedTimestamp > latestTimestamp ? loop.getNanos() : lastGrantNanos;
        latestTimestamp = Math.max(latestTimestamp, grantedTimestamp);
        stableTimestamp = Math.max(stableTimestamp, grantedStableTimestamp);
    }

    void resumeWaiters() {
        if (waiters.isEmpty()) {
            return;
        }
        List<Waiter> previous = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : previous) {
            if (isStable(waiter.timestamp)) {
                waiter.complete(true);
            } else {
                waiters.add(waiter);
            }
        }
    }

    /** See {@link ClusterView#waitUntilStable}. */
    CompletableFuture<Boolean> waitUntilStable(long timestamp, long deadlineNanos) {
        if (isStable(timestamp)) {
            return STABLE;
        }
        long nowNanos = loop.getNanos();
        // An earlier request would shorten the lag of the whole cluster.
        long writeLag = getWriteLag();
        long delayNanos = Math.min(
                Timestamps.toNanos(Math.min(writeLag, timestamp + writeLag - latestTimestamp)),
                (deadlineNanos - nowNanos) / 4);
        Waiter waiter = new Waiter(timestamp, nowNanos + delayNanos, deadlineNanos);
        waiters.add(waiter);
        advanceWaiter(waiter, nowNanos);
        return waiter;
    }

    /** Requests the timestamp of {@code waiter} if that is due, and schedules its next step. */
    private void advanceWaiter(Waiter waiter, long nowNanos) {
        if (!waiter.isPublishing && nowNanos - waiter.publicationNanos >= 0) {
            waiter.isPublishing = true;
            publishUntilDone(waiter);
        }
        long dueNanos = waiter.isPublishing ? waiter.deadlineNanos : waiter.publicationNanos;
        if (timer == null || dueNanos - timerNanos < 0) {
            if (timer != null) {
                timer.cancel();
            }
            timerNanos = dueNanos;
            timer = loop.schedule(Math.max(0, dueNanos - nowNanos), this::advanceWaiters);
        }
    }

    private void advanceWaiters() {
        timer = null;
        long nowNanos = loop.getNanos();
        List<Waiter> previous = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : previous) {
            if (nowNanos - waiter.deadlineNanos >= 0) {
                waiter.complete(false);
            } else {
                waiters.add(waiter);
                advanceWaiter(waiter, nowNanos);
            }
        }
    }

    private void publishUntilDone(Waiter waiter) {
        if (!waiter.isDone()) {
            publisher.apply(waiter.timestamp).whenComplete((_, _) -> publishUntilDone(waiter));
        }
    }

    /** Each later grant has a higher stable timestamp, which includes the commits in the gap after this one. */
    private boolean isStable(long timestamp) {
        return Timestamps.roundDown(timestamp) <= stableTimestamp;
    }

    private static final class Waiter extends CompletableFuture<Boolean> {
        final long timestamp;
        final long publicationNanos;
        final long deadlineNanos;
        boolean isPublishing;

        Waiter(long timestamp, long publicationNanos, long deadlineNanos) {
            this.timestamp = timestamp;
            this.publicationNanos = publicationNanos;
            this.deadlineNanos = deadlineNanos;
        }
    }
}
