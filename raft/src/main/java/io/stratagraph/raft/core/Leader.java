package io.stratagraph.raft.core;

import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.core.LogEntry.Activation;
import io.stratagraph.raft.core.Message.Append;
import io.stratagraph.raft.core.Message.AppendAccepted;
import io.stratagraph.raft.core.Message.AppendRejected;
import io.stratagraph.raft.core.Message.TimeoutNow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader role for one term: pipelined replication, commit, rejoin of restarted followers, check-quorum and
 * leadership transfer.
 *
 * <p>An entry is committed when it is of this term and durable on active replicas that are a majority of all voters.
 * The commit index travels on later appends and heartbeats, never in a message of its own.
 *
 * <p>A replica whose state awaits a snapshot may hold the only surviving copy of committed entries. It can therefore lead,
 * but only to replicate its log and transfer the leadership.
 */
public final class Leader {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

    private final Replica replica;
    private final ReplicaLog log;
    private final ReplicaEffects effects;
    private final long term;

    /** The index of this term's first entry. */
    private final long firstIndex;

    /** One element per member of the configuration, except this replica. */
    private final List<Progress> followers = new ArrayList<>();

    private final LagMonitor storeLag = new LagMonitor(Timing.MAX_STORE_LAG_TICKS);
    private final LagMonitor diskStall = new LagMonitor(Timing.STALLED_DISK_TICKS);
    private final LagMonitor commitLag = new LagMonitor(Timing.FAST_COMMIT_TICKS);
    private final LagMonitor applyLag = new LagMonitor(Timing.MAX_APPLY_LAG_TICKS);
    private final Election election;

    /** The voters of a unanimous election that have not yet stored the first entry under the incarnation that voted. */
    private final List<Progress> awaitedElectors = new ArrayList<>();

    /**
     * The activations through this index are in force: they are committed, or every elector has stored them. Earlier,
     * a voter without the entry could still elect a leader together with another process of an activated node.
     */
    private long confirmedIndex;

    /** The commit index one to two sampling periods ago, and at the last sample. */
    private long earlierCommitIndex;

    private long sampledCommitIndex;
    private long tickCount;
    private boolean isMajoritySilent;

    private @Nullable Progress transferTarget;
    private int transferTicks;
    private boolean isTimeoutNowSent;

    Leader(Replica replica, ReplicaLog log, ReplicaEffects effects, Election election) {
        this.replica = replica;
        this.log = log;
        this.effects = effects;
        this.term = replica.getTerm();
        this.firstIndex = log.getLastIndex() + 1;
        this.earlierCommitIndex = replica.getCommitIndex();
        this.sampledCommitIndex = earlierCommitIndex;
        this.election = election;
    }

    /** Appends the first entry. It carries the configuration in an empty log, and after data loss. */
    void start() {
        Activation activation = null;
        if (election.getKind() != Election.Kind.MAJORITY) {
            Map<String, Long> incarnations = new TreeMap<>(election.getRequiredIncarnations());
            incarnations.put(replica.getName(), replica.getIncarnation());
            activation = new Activation(incarnations, election.mayLoseEntries());
        }
        boolean hasConfiguration = firstIndex == 1 || election.getKind() == Election.Kind.DATA_LOSS;
        appendEntry(LogEntry.createInternal(term, hasConfiguration ? election.getConfiguration() : null, activation));
        updateFollowers(firstIndex);
        for (Progress follower : followers) {
            follower.incarnation = election.getRequiredIncarnation(follower.name);
            if (follower.incarnation != Message.ANY_INCARNATION) {
                follower.isElector = true;
                follower.activationIndex = firstIndex;
                awaitedElectors.add(follower);
            }
        }
        forEachReceiver(this::sendEntries);
    }

    public long getTerm() {
        return term;
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    public long appendCommand(byte[] command) {
        return appendEntry(LogEntry.createCommand(term, command));
    }

    /** Single-server changes are safe only one at a time, and only after an entry of this term is committed. */
    public boolean canChangeConfiguration() {
        return replica.getCommitIndex() >= Math.max(firstIndex, replica.getConfigurationIndex());
    }

    public long appendConfiguration(GroupConfiguration configuration) {
        long index = appendEntry(LogEntry.createInternal(term, configuration, null));
        updateFollowers(index);
        return index;
    }

    /** Returns true if responsive replicas that are active, or need only catch up to be, are a majority. */
    public boolean hasActiveMajority(GroupConfiguration configuration) {
        return hasMajority(
                configuration,
                replica.isActive() || canActivateElectors(),
                follower -> mayBeActive(follower) && isResponsive(follower));
    }

    public boolean isCaughtUp(String nodeName) {
        Progress follower = findFollower(nodeName);
        return follower != null && isCaughtUp(follower);
    }

    /** Starts a transfer to a caught-up voter, by default the one with the longest log; returns false if there is none. */
    public boolean startTransfer(@Nullable String nodeName) {
        transferTarget = followers.stream()
                .filter(follower -> nodeName == null || follower.name.equals(nodeName))
                .filter(follower -> replica.getConfiguration().isVoter(follower.name) && isCaughtUp(follower))
                .max(Comparator.comparingLong(follower -> follower.matchIndex))
                .orElse(null);
        transferTicks = 0;
        isTimeoutNowSent = false;
        effects.requestFlush();
        return transferTarget != null;
    }

    public boolean isTransferring() {
        return transferTarget != null;
    }

    /** Hands over once every proposal has been applied here, so that none ends with an unknown outcome. */
    public void continueTransfer() {
        if (transferTarget != null
                && !isTimeoutNowSent
                && transferTarget.matchIndex == log.getLastIndex()
                && (replica.getAppliedIndex() == log.getLastIndex() || !replica.hasState())) {
            isTimeoutNowSent = true;
            sendHeartbeat(transferTarget, false);
            replica.sendMessage(transferTarget.name, transferTarget.incarnation, new TimeoutNow());
        }
    }

    /** Returns the index after which followers still need entries; with {@code onlyStreaming}, in the next moments. */
    public long getRetainedIndex(boolean onlyStreaming) {
        long index = log.getLastIndex();
        for (Progress follower : followers) {
            if (onlyStreaming) {
                index = isResponsive(follower) && !follower.isProbing ? Math.min(index, follower.nextIndex - 1) : index;
            } else {
                index = Math.min(index, getRetainedIndex(follower));
            }
        }
        return index;
    }

    /** Returns the index after which a follower that is being rebuilt needs entries, or the last index. */
    public long getRebuildIndex() {
        long index = log.getLastIndex();
        for (Progress follower : followers) {
            if (follower.isRebuilding && follower.ticksSinceResponse < Timing.REBUILD_SILENCE_TICKS) {
                index = Math.min(index, getRetainedIndex(follower));
            }
        }
        return index;
    }

    /** Returns whether the transfer of the snapshot at {@code index} to {@code nodeName} should go on. */
    public boolean isSnapshotNeeded(String nodeName, long index) {
        Progress follower = findFollower(nodeName);
        return follower != null
                && follower.snapshotIndex == index
                && follower.ticksSinceResponse < Timing.REBUILD_SILENCE_TICKS;
    }

    /** Passes the name of each follower for which {@link #sendEntries} would send an append to {@code action}. */
    public void forEachReceiver(Consumer<String> action) {
        for (Progress follower : followers) {
            if (canSendEntries(follower)) {
                action.accept(follower.name);
            }
        }
    }

    public boolean hasEntriesToSend(String nodeName) {
        Progress follower = findFollower(nodeName);
        return follower != null && canSendEntries(follower);
    }

    /** Sends one append to {@code nodeName} if it is a follower that lacks entries and whose window is open. */
    public void sendEntries(String nodeName) {
        Progress follower = findFollower(nodeName);
        if (follower == null || !canSendEntries(follower)) {
            return;
        }
        List<LogEntry> entries = log.getEntries(follower.nextIndex, log.getLastIndex(), follower.getMaxAppendBytes());
        long byteCount = 0;
        for (LogEntry entry : entries) {
            byteCount += entry.getByteCount();
        }
        long previousIndex = follower.nextIndex - 1;
        follower.onSent(entries.size(), byteCount, log.getLastIndex(), tickCount);
        sendAppend(follower, previousIndex, entries, follower.isAwaitingReceipt());
    }

    /** Reports the end of a transfer that {@link ReplicaEffects#sendSnapshot} started. */
    public void onSnapshotEnded(String nodeName, boolean isInstalled) {
        Progress follower = findFollower(nodeName);
        if (follower == null || follower.snapshotIndex == 0) {
            return;
        }
        if (isInstalled) {
            follower.isStateMissing = false;
            follower.probeAfter(follower.snapshotIndex);
        }
        follower.snapshotIndex = 0;
        follower.snapshotDelayTicks = Timing.SNAPSHOT_RETRY_TICKS;
        sendHeartbeat(follower, true);
    }

    void tick(boolean isHeartbeatTick) {
        if (++tickCount % Timing.CAUGHT_UP_TICKS == 0) {
            earlierCommitIndex = sampledCommitIndex;
            sampledCommitIndex = replica.getCommitIndex();
        }
        for (Progress follower : followers) {
            follower.ticksSinceResponse = Math.min(follower.ticksSinceResponse + 1, Integer.MAX_VALUE - 1);
            follower.snapshotDelayTicks = Math.max(0, follower.snapshotDelayTicks - 1);
            follower.isRebuilding = follower.isRebuilding && !isCaughtUp(follower);
            if (!isResponsive(follower)) {
                follower.paceBacklog();
            }
        }
        boolean wasRequestingElection = isRequestingElection();
        isMajoritySilent = !hasHeardMajority();
        diskStall.tick(log.getDurableIndex(), replica.getCommitIndex());
        commitLag.tick(replica.getCommitIndex(), log.getLastIndex());
        for (Progress follower : followers) {
            if (isHeartbeatTick || isRequestingElection() != wasRequestingElection) {
                sendHeartbeat(
                        follower,
                        follower.ticksSinceResponse >= Timing.RESPONSE_REQUEST_TICKS
                                || follower.isProbing
                                || follower.matchIndex < replica.getCommitIndex());
            }
            startSnapshotIfNeeded(follower);
            if (!isResponsive(follower)) {
                deactivateIfAbsent(follower);
            }
        }
        if (transferTarget != null && ++transferTicks > Timing.TRANSFER_TICKS) {
            transferTarget = null;
            effects.requestFlush();
        }
        boolean hasState = replica.hasState();
        if (!hasActiveMajority(replica.getConfiguration())) {
            replica.stepDown("it has no responsive, active majority");
        } else if (hasState && pollLag()) {
            replica.stepDown("it stores or applies entries much later than its followers");
        } else if (!hasState && tickCount > Timing.STATELESS_LEADER_TICKS) {
            replica.stepDown("it has no state, and no follower has taken over");
        } else if (transferTarget == null
                && !(hasState && replica.getConfiguration().isVoter(replica.getName()))) {
            startTransfer(null);
        }
    }

    void onResponse(String sender, Message message) {
        Progress follower = findFollower(sender);
        if (follower == null) {
            return;
        }
        follower.ticksSinceResponse = 0;
        isMajoritySilent = isMajoritySilent && !hasHeardMajority();
        if (follower.incarnation != message.fromIncarnation()) {
            follower.replaceIncarnation(message.fromIncarnation());
        }
        long activationIndex = 0;
        if (message.body() instanceof AppendAccepted accepted) {
            activationIndex = accepted.activationIndex();
            follower.isStateMissing = accepted.isStateMissing();
            follower.appliedIndex = accepted.appliedIndex();
            follower.onAccepted(accepted.verifiedIndex(), accepted.matchIndex(), tickCount);
        } else if (message.body() instanceof AppendRejected rejected) {
            activationIndex = rejected.activationIndex();
            onRejected(follower, rejected);
        }
        follower.isActive = follower.isActive || replica.countsAsActive(sender, follower.incarnation, activationIndex);
        if (!follower.isActive && activationIndex == 0 && follower.activationIndex == 0) {
            Activation rejoin = new Activation(Map.of(sender, follower.incarnation), false);
            follower.activationIndex = appendEntry(LogEntry.createInternal(term, null, rejoin));
        }
        if (follower.isElector && follower.matchIndex >= firstIndex) {
            awaitedElectors.remove(follower);
        }
        effects.requestFlush();
    }

    void onFollowerContact(String nodeName) {
        Progress follower = findFollower(nodeName);
        if (follower != null) {
            follower.ticksSinceResponse = 0;
        }
    }

    void advanceCommitIndex() {
        long previousIndex = confirmedIndex;
        if (awaitedElectors.isEmpty() && log.getDurableIndex() >= firstIndex) {
            confirmedIndex = Math.max(confirmedIndex, firstIndex);
        }
        if (!replica.isActive() && Math.min(confirmedIndex, log.getDurableIndex()) >= firstIndex) {
            replica.tryActivate(firstIndex);
        }
        tryCommit(log.getDurableIndex());
        for (Progress follower : followers) {
            tryCommit(follower.matchIndex);
        }
        confirmedIndex = Math.max(confirmedIndex, replica.getCommitIndex());
        for (Progress follower : followers) {
            if (follower.activationIndex > previousIndex && follower.activationIndex <= confirmedIndex) {
                sendHeartbeat(follower, false);
            }
        }
    }

    List<GroupStatus.Follower> describeFollowers() {
        return followers.stream()
                .map(follower -> new GroupStatus.Follower(
                        follower.name,
                        follower.matchIndex,
                        isResponsive(follower),
                        follower.isActive,
                        isCaughtUp(follower),
                        follower.snapshotIndex > 0))
                .toList();
    }

    /** Returns whether this leader may be unable to receive, or cannot apply what its followers commit because its disk stalls. */
    private boolean isRequestingElection() {
        return isMajoritySilent || (diskStall.isOverdue() && commitLag.isCaughtUp());
    }

    /** Returns whether the followers have long had an entry that this replica lacks. A transfer would wait for that entry too. */
    private boolean pollLag() {
        long followerAppliedIndex = 0;
        for (Progress follower : followers) {
            if (isCaughtUp(follower)) {
                followerAppliedIndex = Math.max(followerAppliedIndex, follower.appliedIndex);
            }
        }
        storeLag.tick(log.getDurableIndex(), replica.getCommitIndex());
        applyLag.tick(replica.getAppliedIndex(), followerAppliedIndex);
        return storeLag.isOverdue() || applyLag.isOverdue();
    }

    private long getRetainedIndex(Progress follower) {
        if (follower.snapshotIndex > 0) {
            return Math.max(follower.snapshotIndex, follower.matchIndex);
        }
        if (follower.nextIndex <= log.getBaseIndex()) {
            return log.getLastIndex();
        }
        return follower.isProbing ? follower.nextIndex - 1 : follower.matchIndex;
    }

    private void tryCommit(long index) {
        if (index <= replica.getCommitIndex() || index < firstIndex) {
            return;
        }
        if (hasMajority(
                replica.getConfiguration(),
                replica.isActive() && log.getDurableIndex() >= index,
                follower -> follower.isActive && follower.matchIndex >= index)) {
            replica.raiseCommitIndex(index);
        }
    }

    private void onRejected(Progress follower, AppendRejected rejected) {
        long index = rejected.rejectedIndex();
        if (index == follower.nextIndex - 1 && index == follower.matchIndex) {
            // The follower denies an entry that it has acknowledged, as after a memory snapshot. Sending it again is
            // harmless in any case.
            follower.matchIndex = 0;
        }
        boolean isOutdated = index <= follower.matchIndex || (follower.isProbing && index != follower.nextIndex - 1);
        if (!isOutdated) {
            LogPosition hint = rejected.hint();
            follower.probeAfter(log.findLastIndex(Math.min(hint.index(), index - 1), hint.term()));
            if (follower.nextIndex > log.getBaseIndex()) {
                sendHeartbeat(follower, true);
            }
        }
    }

    private void startSnapshotIfNeeded(Progress follower) {
        boolean isNeeded = follower.isStateMissing || follower.nextIndex <= log.getBaseIndex();
        if (isNeeded
                && follower.snapshotIndex == 0
                && follower.snapshotDelayTicks == 0
                && follower.ticksSinceResponse < Timing.RESPONSE_TICKS
                && replica.hasState()
                && replica.getAppliedIndex() > 0) {
            follower.isRebuilding = true;
            follower.snapshotIndex = replica.getAppliedIndex();
            effects.sendSnapshot(this, follower.name);
        }
    }

    private void deactivateIfAbsent(Progress follower) {
        GroupConfiguration configuration = replica.getConfiguration();
        if (follower.ticksSinceResponse < effects.getDeactivationTicks()
                || !Deactivation.appliesTo(configuration)
                || !configuration.isVoter(follower.name)
                || isTransferring()
                || !canChangeConfiguration()
                || !hasMajority(configuration, replica.isActive(), other -> other.isActive && isResponsive(other))) {
            return;
        }
        Activation entry =
                Deactivation.findNextEntry(replica.getIncarnations(), follower.name, replica.getCommitIndex());
        if (entry != null) {
            follower.deactivate();
            appendEntry(LogEntry.createInternal(term, null, entry));
            if (!Deactivation.findPair(configuration, replica.getIncarnations()).isEmpty()) {
                LOG.warn(
                        "Group {} has deactivated the silent voter={}, which counts again once it has caught up",
                        replica.getGroupId(),
                        follower.name);
            }
        }
    }

    private long appendEntry(LogEntry entry) {
        long index = log.getLastIndex() + 1;
        replica.appendEntry(index, entry);
        effects.requestFlush();
        return index;
    }

    /** A silent follower may return with an empty disk, and a window of entries that it cannot use would block its link. */
    private boolean canSendEntries(Progress follower) {
        return follower.nextIndex <= log.getLastIndex()
                && follower.nextIndex > log.getBaseIndex()
                && isResponsive(follower)
                && follower.isWindowOpen()
                && !follower.isCollectingEntries(log.getLastIndex(), tickCount);
    }

    private void sendHeartbeat(Progress follower, boolean isResponseRequired) {
        sendAppend(follower, Math.max(follower.nextIndex - 1, log.getBaseIndex()), List.of(), isResponseRequired);
    }

    private void sendAppend(Progress follower, long previousIndex, List<LogEntry> entries, boolean isResponseRequired) {
        replica.sendMessage(
                follower.name,
                follower.incarnation,
                new Append(
                        previousIndex,
                        log.getTerm(previousIndex),
                        entries,
                        replica.getCommitIndex(),
                        follower.getEffectiveActivationIndex(confirmedIndex),
                        isResponseRequired,
                        isRequestingElection(),
                        replica.getConfiguration().isVoter(follower.name)));
    }

    private boolean hasHeardMajority() {
        return hasMajority(
                replica.getConfiguration(),
                true,
                follower -> hasRespondedWithin(follower, Timing.SILENT_MAJORITY_TICKS));
    }

    /** Counts the voters among the followers that pass {@code condition}, and this replica if {@code countsSelf}. */
    private boolean hasMajority(GroupConfiguration configuration, boolean countsSelf, Predicate<Progress> condition) {
        int voterCount = countsSelf && configuration.isVoter(replica.getName()) ? 1 : 0;
        for (Progress follower : followers) {
            if (condition.test(follower) && configuration.isVoter(follower.name)) {
                voterCount++;
            }
        }
        return voterCount >= configuration.getMajoritySize();
    }

    private boolean mayBeActive(Progress follower) {
        return follower.isActive
                || follower.incarnation == Message.ANY_INCARNATION
                || follower.getEffectiveActivationIndex(confirmedIndex) > 0
                || (follower.isElector && canActivateElectors());
    }

    private boolean canActivateElectors() {
        return confirmedIndex >= firstIndex
                || awaitedElectors.stream().allMatch(elector -> elector.isElector && isResponsive(elector));
    }

    private boolean isResponsive(Progress follower) {
        return hasRespondedWithin(follower, Timing.RESPONSE_TICKS);
    }

    private boolean hasRespondedWithin(Progress follower, int timeoutTicks) {
        return follower.ticksSinceResponse < timeoutTicks
                || follower.ticksSinceResponse < timeoutTicks + effects.getOverloadTicks(follower.name);
    }

    private boolean isCaughtUp(Progress follower) {
        return follower.isActive
                && isResponsive(follower)
                && !follower.isStateMissing
                && !follower.isProbing
                && follower.snapshotIndex == 0
                && follower.matchIndex >= firstIndex
                && follower.appliedIndex >= earlierCommitIndex;
    }

    private void updateFollowers(long nextIndex) {
        GroupConfiguration configuration = replica.getConfiguration();
        followers.removeIf(follower -> !configuration.isMember(follower.name));
        for (String member : configuration.getMembers()) {
            if (!member.equals(replica.getName()) && findFollower(member) == null) {
                followers.add(new Progress(member, nextIndex));
            }
        }
    }

    private @Nullable Progress findFollower(String nodeName) {
        for (Progress follower : followers) {
            if (follower.name.equals(nodeName)) {
                return follower;
            }
        }
        return null;
    }
}
