package io.stratagraph.raft.host;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.ListedIncarnation;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.ReplicaCondition;
import io.stratagraph.raft.StateMachine;
import io.stratagraph.raft.Survivors;
import io.stratagraph.raft.UnanimousElection;
import io.stratagraph.raft.core.Leader;
import io.stratagraph.raft.core.LogEntry;
import io.stratagraph.raft.core.Message;
import io.stratagraph.raft.core.Replica;
import io.stratagraph.raft.core.ReplicaEffects;
import io.stratagraph.raft.core.RestartRecord;
import io.stratagraph.raft.core.SyncedState;
import io.stratagraph.raft.core.Terms;
import io.stratagraph.raft.host.RaftMethods.SnapshotFragment;
import io.stratagraph.raft.host.RaftMethods.SnapshotOffer;
import io.stratagraph.raft.wal.GroupLog;
import io.stratagraph.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one {@link Replica} to its state machine. Entries are applied in tasks of their own, and a step-down is
 * reported directly after the event that caused it, so no callback runs inside the protocol code.
 *
 * <p>Invariant: an entry is applied only when it is committed and durable here, so the state machine is never ahead of
 * the log.
 */
final class HostedGroup implements RaftGroup, ReplicaEffects {
    private static final Logger LOGGER = LoggerFactory.getLogger(HostedGroup.class);

    /** Converts the loop's slice size to the bytes that one task applies, so that catching up delays no heartbeat. */
    private static final int APPLY_BYTES_PER_WORK_UNIT = 32;

    /** A follower collects this share of a slice. Applying many entries together takes less CPU time per entry. */
    private static final int COLLECTED_BYTES_PER_WORK_UNIT = APPLY_BYTES_PER_WORK_UNIT / 4;

    private static final int EAGER_APPLY_TICKS = 20;

    private final DefaultRaftHost host;
    private final NodeRuntime runtime;
    private final GroupLog log;
    private final StateMachine stateMachine;
    private final Replica replica;
    private final SnapshotReceiver snapshotReceiver;

    /** By node name, the {@link StallMonitor#getStallTicks} of the loop that runs the group there. */
    private final Map<String, Integer> peerStallTicks = new HashMap<>();

    /** Set between {@code onLeaderReady} and {@code onStepDown}. */
    private @Nullable Leadership leadership;

    private boolean isFlushRequested;
    private boolean isApplyQueued;

    /** Entries through this index are applied without waiting for further ones. */
    private long dueIndex;

    /** While positive, reads may be waiting for this follower, so it collects no entries. */
    private int eagerApplyTicks;

    /** Set while the state machine loads what the next entry reads. */
    private boolean isApplyLoading;

    private boolean isClosed;

    HostedGroup(
            DefaultRaftHost host,
            NodeRuntime runtime,
            String nodeName,
            GroupLog log,
            List<String> initialVoters,
            StateMachine stateMachine) {
        this.host = host;
        this.runtime = runtime;
        this.log = log;
        this.stateMachine = stateMachine;
        this.replica = new Replica(
                log.getGroupId(),
                nodeName,
                createRandomId(),
                initialVoters,
                stateMachine.getDurableAppliedIndex(),
                log,
                this);
        this.snapshotReceiver = new SnapshotReceiver(replica, stateMachine);
        host.getRestartRecords().readRecord(getGroupId()).ifPresent(replica::tryResume);
        updateRestartRecord(replica.getActivationIndex());
        log.setSyncListener(() -> {
            updateRestartRecord(getActivationIndex());
            advanceCommitIndex();
            requestFlush();
        });
    }

    @Override
    public int getGroupId() {
        return replica.getGroupId();
    }

    @Override
    public long propose(byte[] command) {
        Leadership current = getCurrentLeadership();
        return current == null ? NOT_APPENDED : current.propose(command);
    }

    @Override
    public CompletableFuture<Long> replicate(byte[] command) {
        return callAsLeader(current -> current.replicate(command));
    }

    @Override
    public void runBeforeReplication(Runnable task) {
        host.enqueueProposalTask(task);
    }

    @Override
    public void learnCommitIndex(long term, long index) {
        eagerApplyTicks = EAGER_APPLY_TICKS;
        replica.learnCommitIndex(term, index);
        enqueueApplyTaskIfDue();
    }

    @Override
    public long getTerm() {
        return replica.getTerm();
    }

    @Override
    public @Nullable String getLeaderName() {
        return isClosed ? null : replica.getLeaderName();
    }

    @Override
    public boolean isLeader() {
        return !isClosed && replica.getLeader() != null;
    }

    @Override
    public boolean isLeaderReady() {
        return getCurrentLeadership() != null;
    }

    @Override
    public boolean isActive() {
        return getActivationIndex() > 0;
    }

    @Override
    public boolean hasRejoined() {
        return !isClosed && replica.hasRejoined();
    }

    @Override
    public long getIncarnation() {
        return replica.getIncarnation();
    }

    @Override
    public long getActivationIndex() {
        return isClosed ? 0 : replica.getActivationIndex();
    }

    @Override
    public ListedIncarnation getListedIncarnation(String nodeName) {
        return replica.getIncarnations().getListing(nodeName);
    }

    @Override
    public ReplicaCondition getCondition() {
        return replica.getCondition();
    }

    @Override
    public GroupConfiguration getConfiguration() {
        return replica.getConfiguration();
    }

    @Override
    public GroupStatus getStatus() {
        return replica.getStatus();
    }

    @Override
    public CompletableFuture<Void> addLearner(String nodeName) {
        return callAsLeader(
                current -> current.changeConfiguration(getConfiguration().withLearner(nodeName)));
    }

    @Override
    public CompletableFuture<Void> promoteLearner(String nodeName) {
        return callAsLeader(current -> current.promoteLearner(nodeName));
    }

    @Override
    public CompletableFuture<Void> removeMember(String nodeName) {
        return callAsLeader(current -> current.removeMember(nodeName));
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String nodeName) {
        return callAsLeader(current -> current.transferLeadership(nodeName));
    }

    @Override
    public void stopCampaigning() {
        replica.stopCampaigning();
    }

    @Override
    public void declareVoterLost(String nodeName) {
        replica.declareVoterLost(nodeName);
    }

    @Override
    public void acceptDataLoss(Survivors survivors, long epoch) {
        LOGGER.warn(
                "The operator accepts data loss in group {}: epoch={}, lastIndex={}, voters={}",
                getGroupId(),
                epoch,
                log.getLastIndex(),
                survivors.incarnations().keySet());
        replica.acceptDataLoss(survivors, epoch);
    }

    @Override
    public void waiveVoter(String nodeName, Survivors survivors) {
        replica.waiveVoter(nodeName, survivors);
    }

    @Override
    public void send(String nodeName, Message message) {
        if (!isClosed) {
            host.sendMessage(nodeName, message);
        }
    }

    @Override
    public void requestFlush() {
        if (!isFlushRequested && !isClosed) {
            isFlushRequested = true;
            host.enqueueFlush(this);
        }
        enqueueApplyTaskIfDue();
    }

    @Override
    public void onActivationChanged(long activationIndex) {
        updateRestartRecord(activationIndex);
    }

    @Override
    public void sendSnapshot(Leader leader, String nodeName) {
        long index = replica.getAppliedIndex();
        SnapshotOffer offer = new SnapshotOffer(
                getGroupId(),
                createRandomId(),
                replica.getName(),
                leader.getTerm(),
                replica.getIncarnation(),
                runtime.getRpc().getMembership().getFormatGate().getAdmittedVersion(),
                log.describePrefix(index));
        LOGGER.info("Sending a snapshot of group {} at index={} to {}", getGroupId(), index, nodeName);
        CompletableFuture<Boolean> transfer = new SnapshotSender(
                        runtime,
                        () -> isCurrent(leader) && leader.isSnapshotNeeded(nodeName, index)
                                ? host.getAddress(nodeName)
                                : null,
                        offer,
                        stateMachine.openSnapshot())
                .send();
        host.failNodeOnError(transfer.thenAccept(isInstalled -> {
            LOGGER.info(
                    "Node {} has {} the snapshot of group {} at index={}",
                    nodeName,
                    isInstalled ? "installed" : "not installed",
                    getGroupId(),
                    index);
            if (isCurrent(leader)) {
                leader.onSnapshotEnded(nodeName, isInstalled);
            }
        }));
    }

    @Override
    public void discardState(Runnable onDiscarded) {
        LOGGER.warn(
                "Discarding the state of group {}, which may not belong to the history of term={}",
                getGroupId(),
                getTerm());
        host.failNodeOnError(snapshotReceiver.installEmptyState().thenRun(onDiscarded));
    }

    @Override
    public int getOverloadTicks(String nodeName) {
        return host.getOverloadTicks(peerStallTicks.getOrDefault(nodeName, 0));
    }

    @Override
    public int getRandomInt(int bound) {
        return runtime.getLoop().getRandom().nextInt(bound);
    }

    Replica getReplica() {
        return replica;
    }

    void receive(String sender, int senderStallTicks, Message message) {
        peerStallTicks.put(sender, senderStallTicks);
        replica.receive(sender, message);
        endOutdatedLeadership();
        advanceCommitIndex();
    }

    void sendEntries(String receiver) {
        Leader leader = replica.getLeader();
        if (leader != null) {
            leader.sendEntries(receiver);
            if (leader.hasEntriesToSend(receiver)) {
                requestFlush();
            }
        }
    }

    boolean onSnapshotOffer(SnapshotOffer offer) {
        return snapshotReceiver.onOffer(offer, this::endOutdatedLeadership);
    }

    CompletableFuture<Boolean> onSnapshotFragment(SnapshotFragment fragment) {
        return snapshotReceiver.onFragment(fragment);
    }

    void tick(boolean isHeartbeatTick) {
        replica.tick(isHeartbeatTick);
        endOutdatedLeadership();
        eagerApplyTicks = Math.max(0, eagerApplyTicks - 1);
        if (hasEntriesToApply()) {
            dueIndex = getApplicableIndex();
            requestFlush();
        }
        Leader leader = replica.getLeader();
        if (leader != null) {
            // The address of a follower may have become known.
            leader.forEachReceiver(host::requestAppends);
        }
    }

    /** Sends responses, requests appends and reports changes of leadership. */
    void flush(long cacheBytes) {
        isFlushRequested = false;
        if (isClosed) {
            return;
        }
        endOutdatedLeadership();
        replica.flush();

        Leader leader = replica.getLeader();
        long neededIndex = replica.getAppliedIndex();
        if (leader != null && !isClosed) {
            continueLeadership(leader);
            leader.forEachReceiver(host::requestAppends);
            neededIndex = Math.min(neededIndex, leader.getRetainedIndex(true));
        }
        log.trimCache(neededIndex, cacheBytes);
    }

    /**
     * Discards the entries stored before {@code position} as far as the state machine allows, except those stored from
     * {@code forcedPosition} on that a follower needs, and those from {@code rebuildPosition} on that a rebuild needs.
     */
    void compactLog(long position, long forcedPosition, long rebuildPosition, boolean mayRequestCheckpoint) {
        if (replica.isStateMissing()) {
            return;
        }
        long index = Math.min(log.findLastIndexBefore(position), getApplicableIndex());
        Leader leader = replica.getLeader();
        if (leader != null) {
            index = Math.min(index, Math.max(leader.getRetainedIndex(false), log.findLastIndexBefore(forcedPosition)));
            long maxEntryCount = runtime.getMemoryPool().getLimitBytes() / GroupLog.INDEX_BYTES_PER_ENTRY;
            long limitIndex = Math.max(log.findLastIndexBefore(rebuildPosition), log.getLastIndex() - maxEntryCount);
            index = Math.min(index, Math.max(leader.getRebuildIndex(), limitIndex));
        }
        long durableAppliedIndex = stateMachine.getDurableAppliedIndex();
        log.compactThrough(Math.min(index, durableAppliedIndex));
        if (durableAppliedIndex < index && mayRequestCheckpoint) {
            stateMachine.requestCheckpoint();
        }
    }

    void close() {
        isClosed = true;
        snapshotReceiver.close();
        replica.close();
        endOutdatedLeadership();
    }

    /** Until this process's first sync, the record from which an active replica has resumed stays in force. */
    private void updateRestartRecord(long activationIndex) {
        SyncedState synced = log.getSyncedState();
        if (activationIndex == 0) {
            host.getRestartRecords().writeRecord(getGroupId(), null);
        } else if (synced != null) {
            host.getRestartRecords()
                    .writeRecord(getGroupId(), new RestartRecord(getIncarnation(), activationIndex, synced));
        }
    }

    private boolean isCurrent(Leader leader) {
        return leader.equals(replica.getLeader());
    }

    private long getApplicableIndex() {
        return Math.min(replica.getCommitIndex(), log.getDurableIndex());
    }

    private boolean hasEntriesToApply() {
        return !isClosed && replica.getAppliedIndex() < getApplicableIndex() && !replica.isStateMissing();
    }

    private void enqueueApplyTaskIfDue() {
        if (isApplyQueued || !hasEntriesToApply()) {
            return;
        }
        if (!isCollectingEntries()) {
            dueIndex = getApplicableIndex();
        }
        if (replica.getAppliedIndex() < dueIndex) {
            isApplyQueued = true;
            host.enqueueApplyTask(this::runApplyTask);
        }
    }

    /** Returns whether this is a follower without readers whose few unapplied entries are followed by uncommitted ones. */
    private boolean isCollectingEntries() {
        return replica.getLeader() == null
                && eagerApplyTicks == 0
                && replica.getCommitIndex() < log.getLastIndex()
                && log.getCachedBytes() < (long) runtime.getLoop().getSliceWorkUnits() * COLLECTED_BYTES_PER_WORK_UNIT;
    }

    /** Runs ahead of {@link #flush}, so that the entries are applied in this loop iteration. */
    private void advanceCommitIndex() {
        if (replica.getLeader() != null) {
            replica.flush();
        }
    }

    private void runApplyTask() {
        boolean canApply = !isApplyLoading && hasEntriesToApply() && stateMachine.isReadyToApply();
        if (canApply) {
            endOutdatedLeadership();
            applyEntries();
        }
        isApplyQueued = false;
        if (canApply) {
            requestFlush();
        }
    }

    private void applyEntries() {
        int maxBytes = runtime.getLoop().getSliceWorkUnits() * APPLY_BYTES_PER_WORK_UNIT;
        long index = replica.getAppliedIndex();
        List<LogEntry> entries = selectPreparedEntries(index + 1, maxBytes);
        isApplyLoading = entries.isEmpty();
        for (LogEntry entry : entries) {
            stateMachine.apply(++index, entry.term(), entry.command());
            LogEntry.Activation activation = entry.activation();
            if (activation != null && activation.lacksActiveMajority()) {
                long electionId = activation.incarnations().values().stream().reduce(entry.term(), Long::sum);
                stateMachine.onUnanimousElection(
                        index, new UnanimousElection(Terms.getEpoch(entry.term()), electionId));
            }
            replica.setAppliedIndex(index);
            if (leadership != null) {
                leadership.onApplied(index, entry.command().length);
            }
            if (isClosed) {
                return;
            }
        }
        stateMachine.onBatchApplied();
    }

    /** Prepares a bounded run of entries from {@code firstIndex}, and returns those that can be applied now. */
    private List<LogEntry> selectPreparedEntries(long firstIndex, int maxBytes) {
        List<LogEntry> entries = log.getEntries(firstIndex, getApplicableIndex(), maxBytes);
        Runnable onReady = () -> {
            isApplyLoading = false;
            requestFlush();
        };
        int readyCount = 0;
        for (int offset = 0; offset < entries.size(); offset++) {
            if (stateMachine.prepareToApply(
                            firstIndex + offset, entries.get(offset).command(), onReady)
                    && readyCount == offset) {
                readyCount++;
            }
        }
        return entries.subList(0, readyCount);
    }

    private void continueLeadership(Leader leader) {
        leader.continueTransfer();
        if (leadership != null) {
            leadership.checkTransfer();
        } else if (replica.getAppliedIndex() >= leader.getFirstIndex()) {
            LOGGER.info("Node {} leads group {} in term={}", replica.getName(), getGroupId(), leader.getTerm());
            host.getMetrics().countLeadership();
            leadership = new Leadership(replica, leader, host::getGroupMemoryBytes);
            stateMachine.onLeaderReady(leader.getTerm());
        }
    }

    private void endOutdatedLeadership() {
        Leadership ended = leadership;
        if (ended != null && !ended.isCurrent()) {
            leadership = null;
            stateMachine.onStepDown();
            ended.end();
        }
    }

    private @Nullable Leadership getCurrentLeadership() {
        return leadership != null && leadership.isCurrent() ? leadership : null;
    }

    private <T> CompletableFuture<T> callAsLeader(Function<Leadership, CompletableFuture<T>> request) {
        Leadership current = getCurrentLeadership();
        return current != null
                ? request.apply(current)
                : CompletableFuture.failedFuture(
                        StratagraphException.retryable("Node %s is not the ready leader of group %d: leader=%s"
                                .formatted(replica.getName(), getGroupId(), getLeaderName())));
    }

    private long createRandomId() {
        return runtime.getLoop().getRandom().nextLong(1, Long.MAX_VALUE);
    }
}
