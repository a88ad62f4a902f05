package io.stratagraph.raft.host;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.ListedIncarnation;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.ReplicaCondition;
import io.stratagraph.raft.StateMachine;
import io.stratagraph.raft.Survivors;
import io.stratagraph.raft.core.Leader;
import io.stratagraph.raft.core.Message;
import io.stratagraph.raft.core.Replica;
import io.stratagraph.raft.core.ReplicaEffects;
import io.stratagraph.raft.core.RestartRecord;
import io.stratagraph.raft.core.SyncedState;
import io.stratagraph.raft.core.Timing;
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
 * Connects one {@link Replica} to its state machine. The {@link EntryApplier} runs in tasks of its own, and a step-down is
 * reported directly after the event that caused it, so no callback runs inside the protocol code.
 */
final class HostedGroup implements RaftGroup, ReplicaEffects {
    private static final Logger LOGGER = LoggerFactory.getLogger(HostedGroup.class);

    /** A node that runs a group sends each of its peers several messages in this time. */
    private static final int MAX_SENDER_SILENCE_MICROS = 1_000_000;

    private final DefaultRaftHost host;
    private final NodeRuntime runtime;
    private final GroupLog log;
    private final StateMachine stateMachine;
    private final Replica replica;
    private final SnapshotReceiver snapshotReceiver;
    private final EntryApplier applier;

    /** By node name, the {@link StallMonitor#getStallTicks} of the loop that runs the group there. */
    private final Map<String, Integer> peerStallTicks = new HashMap<>();

    /** By node name, the send time of its first slow frame since its last message for this group. */
    private final Map<String, Integer> silenceStartMicros = new HashMap<>();

    /** Set between {@code onLeaderReady} and {@code onStepDown}. */
    private @Nullable Leadership leadership;

    private boolean isFlushRequested;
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
        this.applier = new EntryApplier(this, host, runtime.getLoop(), log, stateMachine);
        host.getRestartRecords()
                .readRecord(getGroupId())
                .ifPresent(record -> replica.tryResume(record, stateMachine.defersResume()));
        if (stateMachine.resumesBesideActiveVoter()) {
            replica.allowResumeBesideActiveVoter();
        }
        updateRestartRecord(replica.getRecordedActivationIndex());
        host.getRestartRecords().renewRecord(getGroupId());
        log.setSyncListener(() -> {
            updateRestartRecord(isClosed ? 0 : replica.getRecordedActivationIndex());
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
        applier.expectReads();
        replica.learnCommitIndex(term, index);
        applier.enqueueTaskIfDue();
    }

    @Override
    public long getApplicableIndex() {
        return applier.getApplicableIndex();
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
    public boolean isResumeDeferred() {
        return !isClosed && replica.isResumeDeferred();
    }

    @Override
    public void resumeBesideVoter(String nodeName, long voterTerm) {
        replica.resumeBesideVoter(nodeName, voterTerm);
    }

    @Override
    public void allowSoleVoter() {
        replica.allowSoleVoter();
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
    public void learnLeaderTerm(long leaderTerm) {
        if (isLeader()) {
            replica.learnLeaderTerm(leaderTerm);
        }
    }

    @Override
    public void stopCampaigning() {
        replica.stopCampaigning();
    }

    @Override
    public void setCampaignDelayed(boolean isDelayed) {
        replica.setCampaignDelayed(isDelayed);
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
    public void consentToOmitVoter(String nodeName, Survivors survivors) {
        replica.consentToOmitVoter(nodeName, survivors);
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
        applier.enqueueTaskIfDue();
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
        return host.getOverloadTicks(peerStallTicks.getOrDefault(nodeName, 0), isLeader());
    }

    @Override
    public int getDeactivationTicks() {
        return stateMachine
                .findDeactivationDelay()
                .map(delay -> Math.toIntExact(delay.toNanos() / Timing.TICK_NANOS))
                .orElse(Integer.MAX_VALUE);
    }

    @Override
    public int getRandomInt(int bound) {
        return runtime.getLoop().getRandom().nextInt(bound);
    }

    @Override
    public long getEpochMillis() {
        return runtime.getEpochMillis();
    }

    @Override
    public boolean mayReuseGroupId() {
        return stateMachine.mayReuseGroupId();
    }

    Replica getReplica() {
        return replica;
    }

    void receive(String sender, int senderStallTicks, Message message) {
        peerStallTicks.put(sender, senderStallTicks);
        silenceStartMicros.remove(sender);
        replica.receive(sender, message);
        endOutdatedLeadership();
        advanceCommitIndex();
    }

    /**
     * Counts a slow frame as contact, since a message for this group may be behind it. That ends when the frames that have arrived
     * show, on the sender's clock, that it sends only for other groups.
     */
    void onMessageInTransit(String sender, int sendTimeMicros) {
        int silenceMicros = sendTimeMicros - silenceStartMicros.computeIfAbsent(sender, _ -> sendTimeMicros);
        if (silenceMicros >= 0 && silenceMicros < MAX_SENDER_SILENCE_MICROS) {
            replica.onMessageInTransit(sender);
        }
    }

    /** See {@link AbsenceMonitor}. */
    void distrustState() {
        replica.replaceIncarnation(
                createRandomId(),
                "the process has skipped over %d ms and lost its connections"
                        .formatted(AbsenceMonitor.MAX_ABSENCE_MILLIS));
        endOutdatedLeadership();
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
        applier.tick();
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
        long index = Math.min(log.findLastIndexBefore(position), applier.getApplicableIndex());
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

    void onApplied(long index, int commandBytes) {
        if (leadership != null) {
            leadership.onApplied(index, commandBytes);
        }
    }

    boolean isClosed() {
        return isClosed;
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

    /** Runs ahead of {@link #flush}, so that the entries are applied in this loop iteration. */
    private void advanceCommitIndex() {
        if (replica.getLeader() != null) {
            replica.flush();
        }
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

    void endOutdatedLeadership() {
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
