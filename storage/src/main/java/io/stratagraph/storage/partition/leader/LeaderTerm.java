package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.index.IntentBatch;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.partition.lock.LockManager;
import io.stratagraph.storage.partition.lock.LockTable;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.lock.WaitList;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.IntentLog;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The volatile state that the parts of a leader share. All of it is discarded when the leader steps down.
 *
 * <p>A waiting request is also resumed by the first poll after its deadline, and when the term ends.
 * The poll timer runs only while something is pending or waiting.
 */
public final class LeaderTerm {
    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Index replicas pull the records of a commit that follow these. */
    private static final int MAX_RETURNED_INTENT_BYTES = 512 << 10;

    final PartitionContext context;
    public final PartitionState state;
    final CommandBatcher batcher;
    final LeaderClock clock;
    final LockTable locks;
    final LockManager lockManager;
    final WriteQuota quota;
    final SplitThrottle splitThrottle = new SplitThrottle();
    public final ChangeStream stream;

    private final WaitList unblockedRequests = new WaitList();
    private final RaftGroup group;
    private final Runnable pollListener;
    private @Nullable Cancellable pollTimer;
    private long proposedSchemaVersion;
    private FeatureVersion proposedFeatureVersion;
    private SlotRange proposedSlots;
    private boolean isEnded;

    LeaderTerm(PartitionContext context, PartitionState state, RaftGroup group, Runnable pollListener) {
        this.context = context;
        this.state = state;
        this.stream = new ChangeStream(this);
        this.group = group;
        this.pollListener = pollListener;
        this.locks = new LockTable(state);
        this.lockManager = new LockManager(locks, new LockedPartition());
        this.quota = new WriteQuota(context, state);
        this.batcher = new CommandBatcher(context, group, this::getApplyBytes);
        this.clock = new LeaderClock(context, batcher, state.getPartition(), state.getLeaseTimestamp());
        this.proposedSchemaVersion = state.getSchema().version();
        this.proposedSlots = state.getStoredSlots();
        this.proposedFeatureVersion = state.getFeatureVersion();
    }

    long getNanos() {
        return context.loop().getNanos();
    }

    /** Returns how long a commit waits for this loop, before its handler runs and before its entry is applied. */
    public long getQueueDelayNanos() {
        return context.loop().getQueueDelayNanos(WorkClass.COMMIT) + batcher.getApplyLagNanos();
    }

    List<String> getVoters() {
        return group.getConfiguration().voters();
    }

    boolean isEnded() {
        return isEnded;
    }

    @Nullable
    String getLeaderHint() {
        return group.getLeaderName();
    }

    /** Returns the schema version that a prepare meets if it is proposed now. */
    long getProposedSchemaVersion() {
        return proposedSchemaVersion;
    }

    FeatureVersion getProposedFeatureVersion() {
        return proposedFeatureVersion;
    }

    /** Logs the feature version, the slot range and then the schema of {@code map}, each if it is newer. */
    public void proposeMapChanges(ClusterMap map) {
        if (!state.getEpochState().servesEpoch(map.recovery().epoch())) {
            // The map of another epoch may have a schema that the metadata partition has lost.
            return;
        }
        if (!proposedFeatureVersion.includes(map.featureVersion())) {
            proposedFeatureVersion = map.featureVersion();
            batcher.append(new Command.RaiseFeatureVersion(proposedFeatureVersion));
        }
        SlotTable.Entry entry = map.slots().findEntry(state.getPartition());
        SlotRange slots = entry == null ? proposedSlots : entry.slots();
        if (proposedSlots.equals(SlotRange.ALL) && slots.isNarrowerThan(proposedSlots)) {
            proposedSlots = slots;
            batcher.append(new Command.NarrowSlots(slots));
        }
        Schema schema = map.schema();
        if (schema.version() > proposedSchemaVersion) {
            proposedSchemaVersion = schema.version();
            batcher.append(new Command.SetSchema(schema));
        }
    }

    /** Describes the commit that was just applied, and that appended the intent records after {@code intentStart}. */
    TransactionStatus createCommittedStatus(long commitTimestamp, long intentStart) {
        IntentLog log = state.getIntentLog();
        boolean hasIntents = state.getEpochState().isOpen()
                && intentStart < log.getEnd()
                && intentStart >= log.getTrimmedPosition()
                && log.isInMemory(intentStart);
        return new TransactionStatus.Committed(
                commitTimestamp,
                hasIntents
                        ? new IntentBatch(
                                state.getPartition(),
                                state.getEpochState().getEpoch(),
                                intentStart + 1,
                                log.readAfter(intentStart, MAX_RETURNED_INTENT_BYTES))
                        : null);
    }

    void lock(PendingTransaction transaction, List<SearchCondition> searches) {
        lockManager.lock(transaction, searches);
        stream.onLocked(transaction.prepared);
        schedulePoll();
    }

    void unlock(PendingTransaction transaction) {
        lockManager.unlock(transaction);
        stream.onUnlocked(transaction);
        quota.releaseReservation(transaction.prepared.getId());
        transaction.waiters.moveTo(unblockedRequests);
    }

    /** Resumes the waiters of the unlocked transactions. Within an entry, a read would merge the commits that are about to be applied. */
    void onEntryApplied() {
        unblockedRequests.resumeAll();
    }

    void waitForTransaction(PendingTransaction blocker, WaitList.Waiter request) {
        blocker.waiters.add(request);
        if (blocker.phase == PendingTransaction.Phase.RESOLVING) {
            batcher.expedite();
        }
    }

    void waitForClock(WaitList.Waiter request) {
        clock.getWaiters().add(request);
        schedulePoll();
    }

    void end() {
        isEnded = true;
        batcher.close();
        clock.close();
        quota.close();
        if (pollTimer != null) {
            pollTimer.cancel();
        }
        forEachWaitList(WaitList::resumeAll);
    }

    private long getApplyBytes(long transactionId) {
        return quota.getApplyBytes(transactionId)
                + Objects.requireNonNull(locks.find(transactionId)).getOverlappingWriteBytes();
    }

    private void schedulePoll() {
        if (pollTimer == null) {
            pollTimer = context.loop().schedule(POLL_PERIOD_NANOS, this::poll);
        }
    }

    private void poll() {
        pollTimer = null;
        pollListener.run();
        long nowNanos = getNanos();
        forEachWaitList(waiters -> waiters.resumeExpired(nowNanos));
        if (!locks.getAll().isEmpty() || !clock.getWaiters().isEmpty()) {
            schedulePoll();
        }
    }

    private void forEachWaitList(Consumer<WaitList> action) {
        action.accept(clock.getWaiters());
        for (PendingTransaction transaction : List.copyOf(locks.getAll())) {
            action.accept(transaction.waiters);
        }
    }

    private final class LockedPartition implements LockManager.Partition {
        @Override
        public long getFreeBytes(ElementId vertex) {
            return (long) WriteQuota.MAX_VERTEX_BYTES - state.getGraph().getVertexBytes(vertex);
        }

        @Override
        public boolean mayMatchVertex(
                ElementId vertex, SearchCondition search, BiPredicate<String, Predicate<Object>> hasOtherValue) {
            return state.getGraph().getSearchMatcher().mayMatchVertex(vertex, search, hasOtherValue);
        }
    }
}
