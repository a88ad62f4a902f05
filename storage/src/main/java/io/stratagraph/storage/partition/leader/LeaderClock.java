package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.Timestamps;
import io.stratagraph.storage.partition.lock.WaitList;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.PartitionContext;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a leader's commits above every read that any leader of the partition has served, without a physical clock.
 *
 * <p>Within the term, each read raises {@code maxTimestamp} and each prepare chooses a timestamp above it. Across terms,
 * a leader serves a read only under an applied lease of its own term, and prepares only after it has obtained a
 * timestamp above all earlier leases. A deposed leader that still serves therefore returns correct results.
 *
 * <p>Leases are renewed by reads, so an idle partition logs nothing.
 */
final class LeaderClock {
    /** What {@link #chooseMinCommitTimestamp} returns while it needs a timestamp from the metadata partition. */
    static final long UNAVAILABLE = 0;

    private static final long LEASE_LENGTH = Timestamps.fromMillis(1_000);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final PartitionContext context;
    private final CommandBatcher batcher;
    private final int partition;
    private final WaitList waiters = new WaitList();

    /** At least every read timestamp and every applied commit timestamp. */
    private long maxTimestamp;

    /** {@code appliedLease <= proposedLease}; both are of this term. */
    private long appliedLease;

    private long proposedLease;
    private long inheritedLease;
    private boolean isPastInheritedLease;
    private boolean isFetching;
    private boolean isClosed;

    LeaderClock(PartitionContext context, CommandBatcher batcher, int partition, long inheritedLease) {
        this.partition = partition;
        this.context = context;
        this.batcher = batcher;
        this.inheritedLease = inheritedLease;
    }

    /** Registers a read, and returns whether the lease covers it. If not, a lease that does has been proposed. */
    boolean admitRead(long readTimestamp) {
        observe(readTimestamp);
        if (proposedLease - readTimestamp < LEASE_LENGTH / 2) {
            proposedLease = readTimestamp + LEASE_LENGTH;
            batcher.append(new Command.ExtendLease(proposedLease));
        }
        return readTimestamp <= appliedLease;
    }

    /** Returns a timestamp above {@code attemptTimestamp} and all reads and commits so far, or {@link #UNAVAILABLE}. */
    long chooseMinCommitTimestamp(long attemptTimestamp) {
        observe(attemptTimestamp);
        if (isPastInheritedLease && Timestamps.hasNextVote(maxTimestamp)) {
            return Timestamps.getNextVote(maxTimestamp);
        }
        fetchTimestamp();
        return UNAVAILABLE;
    }

    /** Returns a timestamp at or below which neither this leader nor a later one prepares any more. */
    long getClosedTimestamp() {
        return Math.min(maxTimestamp, appliedLease);
    }

    long getHighestTimestamp() {
        return Math.max(maxTimestamp, proposedLease);
    }

    void observe(long timestamp) {
        maxTimestamp = Math.max(maxTimestamp, timestamp);
    }

    void onLeaseApplied(long timestamp) {
        appliedLease = Math.max(appliedLease, timestamp);
        waiters.resumeAll();
    }

    /** Makes the next read propose a lease, because a frozen partition has ignored the last ones. */
    void resumeLeases() {
        proposedLease = appliedLease;
        waiters.resumeAll();
    }

    /** Makes the next prepare wait for a timestamp above the lease of the partition that this one replaces. */
    void inheritLease(long timestamp) {
        inheritedLease = timestamp;
        isPastInheritedLease = false;
    }

    /** Returns the requests that are resumed by each applied lease and each fetched timestamp. */
    WaitList getWaiters() {
        return waiters;
    }

    /** Obtains a new timestamp, and with it the current cluster map. */
    void fetchTimestamp() {
        if (isFetching || isClosed) {
            return;
        }
        isFetching = true;
        context.view().advancePast(inheritedLease).whenComplete((timestamp, error) -> {
            isFetching = false;
            if (error == null) {
                observe(timestamp);
                // A target prepares only under the map that has made it serve, and so under at least that map's schema.
                isPastInheritedLease = timestamp > inheritedLease
                        && !context.view().getMap().slots().hasState(partition, SlotTable.State.INCOMING);
                waiters.resumeAll();
            } else {
                context.loop().schedule(RETRY_DELAY_NANOS, this::fetchTimestamp);
            }
        });
    }

    void close() {
        isClosed = true;
    }
}
