package io.stratagraph.storage.partition.read;

import io.stratagraph.protocol.cluster.ReplicaMonitor;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.storage.partition.lock.AccessSet;
import io.stratagraph.storage.partition.lock.LockTable;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.lock.WaitList;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionState;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits reads on a follower by the {@link ReadBarrier}s of one leader, within one term, recovery epoch and schema. It closes
 * when any of these changes or a barrier fails, and its waiting reads are then redirected.
 *
 * <p>A write that a barrier lists stays in the lock table until this replica has applied its outcome, whatever later barriers
 * list. Each barrier therefore carries only the writes above the previous request, and barriers are accepted in that order. One
 * barrier serves all reads up to its timestamp, and at most one is requested per frame.
 *
 * <p>Invariant: {@code admittedTimestamp <= knownTimestamp <= requiredTimestamp}.
 */
public final class FollowerReadGate implements ReadGate {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerReadGate.class);
    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long BARRIER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record RequestedBarrier(long timestamp, CompletableFuture<ReadBarrier> response) {}

    private record UnappliedBarrier(long timestamp, long index, long arrivalNanos) {}

    private final PartitionContext context;
    private final PartitionState state;
    private final RaftGroup group;
    private final ReplicaMonitor leader;
    private final NodeAddress leaderAddress;
    private final long term;
    private final long epoch;
    private final long schemaVersion;
    private final LockTable locks;
    private final WaitList timestampWaiters = new WaitList();
    private final Deque<RequestedBarrier> requestedBarriers = new ArrayDeque<>();
    private final Deque<UnappliedBarrier> unappliedBarriers = new ArrayDeque<>();

    /** The highest timestamp of a read. */
    private long requiredTimestamp;

    /** The highest timestamp of a barrier that has arrived with all earlier ones. */
    private long knownTimestamp;

    /** The highest timestamp of a barrier whose index, and that of each earlier one, is applied. */
    private long admittedTimestamp;

    private boolean isRequestScheduled;
    private boolean isPollScheduled;
    private boolean isClosed;

    public FollowerReadGate(PartitionContext context, PartitionState state, RaftGroup group, ReplicaMonitor leader) {
        this.context = context;
        this.state = state;
        this.group = group;
        this.leader = leader;
        this.leaderAddress = leader.getAddress();
        this.term = group.getTerm();
        this.epoch = state.getEpochState().getEpoch();
        this.schemaVersion = state.getSchema().version();
        this.locks = new LockTable(state);
    }

    @Override
    public boolean admitTimestamp(long readTimestamp) {
        if (readTimestamp > requiredTimestamp) {
            requiredTimestamp = readTimestamp;
            if (!isRequestScheduled) {
                isRequestScheduled = true;
                context.runtime().getRpc().runBeforeSend(leaderAddress, this::requestBarrier);
            }
        }
        return readTimestamp <= admittedTimestamp;
    }

    @Override
    public LockTable getLocks() {
        return locks;
    }

    @Override
    public void waitForTimestamp(WaitList.Waiter read) {
        timestampWaiters.add(read);
        schedulePoll();
    }

    @Override
    public void waitForTransaction(PendingTransaction blocker, WaitList.Waiter read) {
        if (blocker.waiters.isEmpty()) {
            // Without further writes, Raft would report the commit of the outcome only with its next heartbeat.
            callLeader(knownTimestamp, knownTimestamp, blocker).thenAccept(this::learnOutcomes);
        }
        blocker.waiters.add(read);
        schedulePoll();
    }

    @Override
    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public boolean isLeader() {
        return false;
    }

    @Override
    public @Nullable String getLeaderHint() {
        return group.getLeaderName();
    }

    /** Returns how long the oldest barrier has waited for this replica to apply its index. */
    public long getLagNanos() {
        return unappliedBarriers.isEmpty() ? 0 : context.loop().getNanos() - unappliedBarriers.getFirst().arrivalNanos;
    }

    /** Resumes the reads that the entries applied so far, each of them in full, have unblocked. */
    public void onEntriesApplied() {
        closeIfOutdated();
        if (isClosed) {
            return;
        }
        List<PendingTransaction> resolved = new ArrayList<>();
        for (PendingTransaction write : locks.getAll()) {
            if (isResolved(write.prepared)) {
                resolved.add(write);
            }
        }
        resolved.forEach(locks::remove);
        resolved.forEach(write -> write.waiters.resumeAll());
        admitAppliedBarriers();
    }

    /** Closes the gate if the leader, term, epoch or schema has changed. */
    public void closeIfOutdated() {
        if (group.getTerm() != term || group.getLeaderName() == null) {
            close("the leader changed");
        } else if (!state.getEpochState().servesEpoch(epoch)
                || state.getSchema().version() != schemaVersion) {
            close("the recovery epoch or the schema changed");
        }
    }

    public void close(String cause) {
        if (!isClosed) {
            LOG.debug(
                    "The follower of partition={} redirects its reads of term={}: {}",
                    state.getPartition(),
                    term,
                    cause);
            isClosed = true;
            unappliedBarriers.clear();
            forEachWaitList(WaitList::resumeAll);
        }
    }

    private void requestBarrier() {
        isRequestScheduled = false;
        long previousTimestamp = requestedBarriers.isEmpty() ? knownTimestamp : requestedBarriers.getLast().timestamp;
        CompletableFuture<ReadBarrier> response = callLeader(previousTimestamp, requiredTimestamp, null);
        requestedBarriers.addLast(new RequestedBarrier(requiredTimestamp, response));
        response.thenRun(this::acceptArrivedBarriers).exceptionally(error -> {
            close("a barrier failed with " + Futures.unwrap(error));
            return null;
        });
    }

    private void acceptArrivedBarriers() {
        while (!isClosed
                && !requestedBarriers.isEmpty()
                && requestedBarriers.getFirst().response.isDone()) {
            RequestedBarrier barrier = requestedBarriers.removeFirst();
            acceptBarrier(barrier.timestamp, barrier.response.join());
        }
    }

    private CompletableFuture<ReadBarrier> callLeader(
            long previousTimestamp, long timestamp, @Nullable PendingTransaction awaited) {
        ReadBarrier.Request request = new ReadBarrier.Request(
                state.getPartition(),
                epoch,
                term,
                previousTimestamp,
                timestamp,
                awaited == null ? null : awaited.prepared.getId(),
                awaited != null && awaited.isCommitted());
        leader.beginCall();
        return context.runtime()
                .getRpc()
                .call(leaderAddress, ReadBarrier.METHOD, request, BARRIER_TIMEOUT_NANOS)
                .whenComplete((_, error) -> leader.endCall(error));
    }

    private void acceptBarrier(long timestamp, ReadBarrier barrier) {

        long nowNanos = context.loop().getNanos();
        for (PreparedTransaction write : barrier.pendingWrites()) {
            if (!isResolved(write)) {
                locks.add(new PendingTransaction(
                        write,
                        AccessSet.createAll(List.of(), write.getMutations()),
                        nowNanos,
                        null,
                        PendingTransaction.Phase.PREPARED));
            }
        }
        knownTimestamp = timestamp;
        unappliedBarriers.addLast(new UnappliedBarrier(timestamp, barrier.appliedIndex(), nowNanos));
        learnOutcomes(barrier);
        admitAppliedBarriers();
    }

    private void learnOutcomes(ReadBarrier barrier) {
        group.learnCommitIndex(term, barrier.appliedIndex());
        for (ReadBarrier.Commit commit : barrier.commits()) {
            PendingTransaction write = locks.find(commit.transactionId());
            if (write != null) {
                write.markCommitted(commit.commitTimestamp());
            }
        }
    }

    private void admitAppliedBarriers() {
        long previousTimestamp = admittedTimestamp;
        while (!unappliedBarriers.isEmpty() && unappliedBarriers.getFirst().index <= state.getAppliedIndex()) {
            admittedTimestamp = unappliedBarriers.removeFirst().timestamp;
        }
        if (admittedTimestamp > knownTimestamp || knownTimestamp > requiredTimestamp) {
            throw new IllegalStateException("Expected admittedTimestamp=%d <= knownTimestamp=%d <= requiredTimestamp=%d"
                    .formatted(admittedTimestamp, knownTimestamp, requiredTimestamp));
        }
        if (admittedTimestamp > previousTimestamp) {
            timestampWaiters.resumeAll();
        }
    }

    private boolean isResolved(PreparedTransaction write) {
        TransactionStatus status = state.findStatus(write.getRecord().key());
        return status != null && !(status instanceof TransactionStatus.Prepared);
    }

    private void schedulePoll() {
        if (!isPollScheduled) {
            isPollScheduled = true;
            context.loop().schedule(POLL_PERIOD_NANOS, this::poll);
        }
    }

    private void poll() {
        isPollScheduled = false;
        closeIfOutdated();
        if (leader.isUnreachable()) {
            close("it cannot reach the leader");
        } else if (getLagNanos() > MAX_LAG_NANOS) {
            close("it has not applied index=" + unappliedBarriers.getFirst().index);
        }
        long nowNanos = context.loop().getNanos();
        forEachWaitList(waiters -> waiters.resumeExpired(nowNanos));
        if (!isClosed && (!timestampWaiters.isEmpty() || !locks.getAll().isEmpty())) {
            schedulePoll();
        }
    }

    private void forEachWaitList(Consumer<WaitList> action) {
        action.accept(timestampWaiters);
        locks.getAll().forEach(write -> action.accept(write.waiters));
    }
}
