package io.stratagraph.raft.core;

import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.ReplicaCondition;
import io.stratagraph.raft.Survivors;
import io.stratagraph.raft.core.Message.Append;
import io.stratagraph.raft.core.Message.AppendAccepted;
import io.stratagraph.raft.core.Message.AppendRejected;
import io.stratagraph.raft.core.Message.TimeoutNow;
import io.stratagraph.raft.core.Message.VoteRequest;
import io.stratagraph.raft.core.Message.VoteResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a Raft replica: the state that all roles share, and the dispatch of messages and ticks to {@link
 * Follower}, {@link Elector} and {@link Leader}.
 *
 * <p>Raft assumes that a disk never forgets, and a node cannot tell from its own disk that it has. So every replica
 * starts <em>recovering</em>, with a new random incarnation id. It stores entries but counts toward no majority, and a
 * response to another incarnation is dropped. It becomes <em>active</em> when it has stored an entry that lists its
 * incarnation and that is either committed by active replicas (rejoin) or stored by all voters of the unanimous election
 * that it follows. It is recovering again once a later entry lists another incarnation of its node, and its messages do
 * not count as active for any replica whose log has such an entry. A replaced process that still runs is thus harmless.
 * Only a {@link RestartRecord} that the disk matches lets a new process continue an active incarnation. If that resume is
 * <em>deferred</em>, the replica reports itself as recovering until it learns that the group has not continued without it.
 *
 * <p>When the operator accepts data loss, the group continues in a higher epoch (see {@link Terms}) with the log of one
 * survivor. A replica whose committed entries are not a prefix of that log discards its log and its state.
 */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    private final int groupId;
    private final String name;

    private final GroupConfiguration initialConfiguration;
    private final ReplicaLog log;
    private final ReplicaEffects effects;
    private final ElectionConsents consents = new ElectionConsents();
    private final LagMonitor storeLag = new LagMonitor(Timing.MAX_STORE_LAG_TICKS);
    private final LagMonitor applyLag = new LagMonitor(Timing.MAX_APPLY_LAG_TICKS);
    private final HistoryCheck history;
    private final Elector elector;

    /** At most one of {@code leader} and {@code follower} is set; with neither, the term has no known leader. */
    private @Nullable Leader leader;

    private @Nullable Follower follower;

    private GroupConfiguration configuration = GroupConfiguration.EMPTY;
    private long configurationIndex;
    private IncarnationTable incarnations = IncarnationTable.EMPTY;

    /** Changes when the replica discards a history that it has acknowledged to its leader. */
    private long incarnation;

    /** The entry that activated this incarnation, or 0 while it is recovering. */
    private long activationIndex;

    private boolean isActivationSyncing;

    /** Set from a resume until this replica leads, or has stored what its leader has committed. */
    private boolean isResuming;

    /** Hides the activation from the group. Invariant: implies {@code activationIndex > 0}, and no leader or follower role. */
    private boolean isResumeDeferred;

    /** Invariant: {@code baseIndex <= commitIndex <= lastIndex}. */
    private long commitIndex;

    /** The state machine's position. After a restart it may exceed {@code commitIndex}, which is not stored. */
    private long appliedIndex;

    private boolean isInstallingSnapshot;
    private boolean isDiscardingState;

    /** A leader that this replica does not hear may be committing entries. */
    private long leaderlessTicks;

    private boolean isSoleVoterAllowed;
    private boolean resumesBesideActiveVoter;

    public Replica(
            int groupId,
            String name,
            long incarnation,
            List<String> initialVoters,
            long appliedIndex,
            ReplicaLog log,
            ReplicaEffects effects) {
        this.groupId = groupId;
        this.name = name;
        this.incarnation = incarnation;
        this.log = log;
        this.effects = effects;
        this.appliedIndex = appliedIndex;
        this.commitIndex = log.getBaseIndex();
        boolean mayBootstrap = initialVoters.contains(name)
                && appliedIndex == 0
                && log.getHardState().voteFloor().equals(LogPosition.ZERO);
        this.initialConfiguration =
                mayBootstrap ? new GroupConfiguration(initialVoters, List.of()) : GroupConfiguration.EMPTY;
        reloadMembers();
        this.history = new HistoryCheck(this, log, effects);
        this.elector = new Elector(this, log, effects, consents);
    }

    /**
     * Continues the active incarnation of an earlier process as a follower, if the log is current. Precedes every event.
     *
     * @param isDeferred see {@link io.stratagraph.raft.StateMachine#defersResume}
     */
    public void tryResume(RestartRecord record, boolean isDeferred) {
        if (record.canResumeWith(name, log)) {
            incarnation = record.incarnation();
            isResuming = true;
            isResumeDeferred = isDeferred;
            elector.delayFirstCampaign();
            setActivationIndex(record.activationIndex(), "its disk matches the restart record");
        } else {
            LOG.warn(
                    "The replica of group {} on {} is recovering: its log with term={} and lastIndex={} does not match {}",
                    groupId,
                    name,
                    getTerm(),
                    log.getLastIndex(),
                    record);
        }
    }

    /** See {@link io.stratagraph.raft.RaftGroup#resumeBesideVoter}. */
    public void resumeBesideVoter(String voter, long voterTerm) {
        if (Terms.getEpoch(voterTerm) == Terms.getEpoch(getTerm())) {
            completeResume("the process of voter=%s has kept running".formatted(voter));
        }
    }

    /** See {@link io.stratagraph.raft.StateMachine#resumesBesideActiveVoter}. */
    public void allowResumeBesideActiveVoter() {
        resumesBesideActiveVoter = true;
    }

    /** Makes this replica recovering, as after a reboot, because its memory and its disk may have returned to an earlier state. */
    public void replaceIncarnation(long newIncarnation, String cause) {
        follower = null;
        stepDown(cause);
        incarnation = newIncarnation;
        setActivationIndex(0, cause);
    }

    /** Has no effect unless the resume is deferred. */
    void completeResume(String cause) {
        if (isResumeDeferred) {
            isResumeDeferred = false;
            logActivation(cause);
        }
    }

    public boolean isResumeDeferred() {
        return isResumeDeferred;
    }

    public void receive(String sender, Message message) {
        boolean acceptsDataLoss = message.body() instanceof VoteRequest request && request.isDataLossAccepted();
        if (!acceptsDataLoss && history.isAbandoned(sender, message.term())) {
            return;
        }
        boolean isAddressed = message.toIncarnation() == incarnation;
        switch (message.body()) {
            case Append append -> {
                Follower current = followLeader(sender, message.term(), message.fromIncarnation());
                if (current != null) {
                    if (append.isMajoritySilent()) {
                        elector.suspectLeader();
                    } else {
                        elector.onLeaderContact(sender);
                    }
                }
                if (current != null && verifyHistory(append)) {
                    current.onAppend(append, isAddressed);
                    isResuming = isResuming && !(current.hasAcceptedEntries() && commitIndex >= append.commitIndex());
                } else {
                    sendResponse(sender, message, new AppendRejected(append.previousIndex(), LogPosition.ZERO, 0));
                }
            }
            case VoteRequest request -> {
                consents.recordMessage(sender);
                if (isResumeDeferred && resumesBesideActiveVoter && request.isPreVote() && message.term() > getTerm()) {
                    // A request does not say whether its sender is active, but the denial of a pre-vote for an old term
                    // does.
                    sendResponse(sender, message, new VoteRequest(true, log.getLastPosition(), false));
                }
                if (isAddressed || message.toIncarnation() == Message.ANY_INCARNATION) {
                    elector.onVoteRequest(sender, message, request);
                }
            }
            case VoteResponse response -> {
                consents.recordMessage(sender);
                if (isAddressed) {
                    if (resumesBesideActiveVoter
                            && configuration.isVoter(sender)
                            && countsAsActive(sender, message.fromIncarnation(), response.activationIndex())) {
                        resumeBesideVoter(sender, message.term());
                    }
                    elector.onVoteResponse(sender, message, response);
                }
            }
            case AppendAccepted _, AppendRejected _ -> {
                if (isAddressed && observeTerm(message.term()) && leader != null) {
                    leader.onResponse(sender, message);
                }
            }
            case TimeoutNow _ -> {
                if (isAddressed && message.term() == getTerm() && leader == null) {
                    elector.campaignWithoutPreVote();
                }
            }
        }
    }

    public void tick(boolean isHeartbeatTick) {
        consents.tick();
        measureLag();
        if (leader != null) {
            leader.tick(isHeartbeatTick);
        } else {
            elector.tick();
        }
    }

    /** Accounts for the durable index and sends the responses that were collected since the last call. */
    public void flush() {
        if (leader != null) {
            leader.advanceCommitIndex();
        } else if (follower != null) {
            follower.flush();
        }
    }

    /** Reports that a large message of {@code nodeName}, perhaps for another group, delays its heartbeats and responses. */
    public void onMessageInTransit(String nodeName) {
        if (leader != null) {
            leader.onFollowerContact(nodeName);
        } else if (follower != null
                && follower.getLeaderName().equals(nodeName)
                && elector.extendLeaderContact(nodeName)) {
            follower.requestResponse();
        }
    }

    /** Reports a closed connection to {@code nodeName}: a hint that its process has ended. */
    public void onConnectionClosed(String nodeName) {
        if (follower != null && follower.getLeaderName().equals(nodeName)) {
            elector.suspectLeader();
        }
    }

    /** Gives up every role, so that a sync that completes later changes nothing. */
    public void close() {
        follower = null;
        stepDown("its replica is closed");
    }

    public void allowSoleVoter() {
        isSoleVoterAllowed = true;
    }

    /** Does not adopt {@code leaderTerm}, which no member has sent. */
    public void learnLeaderTerm(long leaderTerm) {
        if (leader != null && leaderTerm > getTerm()) {
            stepDown("a client reports a leader in term=" + leaderTerm);
        }
    }

    public void stopCampaigning() {
        elector.stopCampaigning();
    }

    public void setCampaignDelayed(boolean isDelayed) {
        elector.setCampaignDelayed(isDelayed);
    }

    public void declareVoterLost(String nodeName) {
        consents.declareLost(nodeName);
    }

    public void consentToOmitVoter(String nodeName, Survivors survivors) {
        consents.addConsent(nodeName, survivors);
        elector.repeatPreVote();
    }

    public void acceptDataLoss(Survivors survivors, long epoch) {
        if (hasState()) {
            elector.campaignAfterDataLoss(survivors, epoch);
        } else if (!isDiscardingState
                && survivors.term() == getTerm()
                && survivors.incarnations().getOrDefault(name, Message.ANY_INCARNATION) == incarnation) {
            // No survivor has a state to which its log applies, so the next call resumes the group empty.
            stepDown("it discards its history");
            discardHistory();
        }
    }

    /** Returns true if the install may begin; the state machine then counts as missing until it has finished. */
    public boolean beginSnapshot(String sender, long term, long senderIncarnation, LogBase snapshot) {
        LogPosition position = snapshot.position();
        if (history.isAbandoned(sender, term) || followLeader(sender, term, senderIncarnation) == null) {
            return false;
        }
        elector.onLeaderContact(sender);
        if (!isDiscardingState && history.mustDiscard(position)) {
            discardHistory();
        }
        if (isDiscardingState
                || position.index() < log.getBaseIndex()
                || (!isStateMissing() && log.contains(position.index(), position.term()))) {
            return false;
        }
        isInstallingSnapshot = true;
        appliedIndex = 0;
        return true;
    }

    /** Adopts a durably installed snapshot. Entries after it are kept, because they may have been acknowledged. */
    public void finishSnapshot(LogBase snapshot) {
        if (isDiscardingState) {
            return;
        }
        if (!log.contains(snapshot.getIndex(), snapshot.position().term())) {
            if (leader != null || elector.isCampaigning()) {
                stepDown("a snapshot replaces its log");
            }
            log.reset(snapshot);
            reloadMembers();
        }
        isInstallingSnapshot = false;
        appliedIndex = snapshot.getIndex();
        raiseCommitIndex(appliedIndex);
    }

    /** Returns true if the log cannot bring the state machine up to date. */
    public boolean isStateMissing() {
        return isInstallingSnapshot || isDiscardingState || appliedIndex < log.getBaseIndex();
    }

    /** Returns whether this replica may lead. Unless it {@link #hasState}, it only passes on its log. */
    boolean canReplicateLog() {
        return hasState()
                || (!isDiscardingState
                        && appliedIndex <= log.getLastIndex()
                        && log.getHardState().isIntact());
    }

    /** To serve, a leader must be able to apply its log, and to describe its state as a snapshot. */
    boolean hasState() {
        return !isStateMissing() && appliedIndex <= log.getLastIndex();
    }

    public int getGroupId() {
        return groupId;
    }

    public String getName() {
        return name;
    }

    public long getIncarnation() {
        return incarnation;
    }

    public long getTerm() {
        return log.getHardState().term();
    }

    public boolean isActive() {
        return getActivationIndex() > 0;
    }

    /** See {@link io.stratagraph.raft.RaftGroup#hasRejoined}. */
    public boolean hasRejoined() {
        return isActiveWithState() && storeLag.isCaughtUp() && applyLag.isCaughtUp();
    }

    private boolean isActiveWithState() {
        return isActive() && !isResuming && hasState();
    }

    private void measureLag() {
        leaderlessTicks = getLeaderName() == null ? leaderlessTicks + 1 : 0;
        if (!isActiveWithState() || leaderlessTicks > Timing.MAX_STORE_LAG_TICKS) {
            storeLag.reset();
            applyLag.reset();
        } else if (leader != null || follower != null) {
            long targetIndex = follower == null ? commitIndex : Math.max(commitIndex, follower.getLeaderCommitIndex());
            storeLag.tick(Math.min(commitIndex, log.getDurableIndex()), targetIndex);
            applyLag.tick(appliedIndex, targetIndex);
        }
    }

    public long getActivationIndex() {
        return isResumeDeferred ? 0 : activationIndex;
    }

    /** Returns the activation for the restart record, which a deferred resume keeps. */
    public long getRecordedActivationIndex() {
        return activationIndex;
    }

    public IncarnationTable getIncarnations() {
        return incarnations;
    }

    /** Records that the leader of {@code term} has committed {@code index}. Has no effect unless this replica follows it. */
    public void learnCommitIndex(long term, long index) {
        if (follower != null && term == getTerm()) {
            follower.learnCommitIndex(index);
        }
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public void setAppliedIndex(long index) {
        appliedIndex = index;
    }

    public GroupConfiguration getConfiguration() {
        return configuration;
    }

    /** Returns the leader role while this replica has it. Each term has a new instance. */
    public @Nullable Leader getLeader() {
        return leader;
    }

    public @Nullable String getLeaderName() {
        if (leader != null) {
            return name;
        }
        return follower != null && !elector.isCampaigning() ? follower.getLeaderName() : null;
    }

    public GroupStatus getStatus() {
        return new GroupStatus(
                groupId,
                getTerm(),
                getLeaderName(),
                leader != null,
                isActive(),
                log.getLastIndex(),
                commitIndex,
                appliedIndex,
                configuration,
                configurationIndex,
                leader == null ? List.of() : leader.describeFollowers());
    }

    public ReplicaCondition getCondition() {
        long epoch = Terms.getEpoch(getTerm());
        long lastTerm = log.getLastPosition().term();
        boolean isIntact = log.getHardState().isIntact();
        boolean hasHistory = lastTerm > 0 && (isIntact || Terms.getEpoch(lastTerm) < epoch);
        return new ReplicaCondition(epoch, lastTerm, countsAsIntact(), hasState(), hasState() && hasHistory);
    }

    /**
     * Returns whether an election may rely on this log. Accepted data loss can leave one voter, and a copy of its disk names no
     * later voter that could deny its election. So only a restart record or the operator lets it resume.
     */
    boolean countsAsIntact() {
        boolean isSoleSurvivor =
                Terms.getEpoch(getTerm()) > 0 && configuration.voters().size() == 1;
        return log.getHardState().isIntact() && (activationIndex > 0 || isSoleVoterAllowed || !isSoleSurvivor);
    }

    boolean isInstallingSnapshot() {
        return isInstallingSnapshot;
    }

    long getConfigurationIndex() {
        return configurationIndex;
    }

    /** Returns whether an incarnation that the entry at {@code index} activated is still active according to this log. */
    boolean countsAsActive(String nodeName, long nodeIncarnation, long index) {
        return index > incarnations.findOtherIndex(nodeName, nodeIncarnation);
    }

    /** Activates this replica by the stored entry at {@code index}, once its disk durably says that it is intact. */
    boolean tryActivate(long index) {
        if (!countsAsActive(name, incarnation, index) || isActivationSyncing) {
            return false;
        }
        if (!log.getHardState().isIntact()) {
            log.saveHardState(log.getHardState().withIntact(true));
            isActivationSyncing = true;
            log.runAfterSync(() -> {
                isActivationSyncing = false;
                effects.requestFlush();
            });
            return false;
        }
        setActivationIndex(index, "the entry that lists it is in force");
        return true;
    }

    void raiseCommitIndex(long index) {
        if (index > commitIndex) {
            commitIndex = index;
            effects.requestFlush();
        }
    }

    void appendEntry(long index, LogEntry entry) {
        if (index <= commitIndex) {
            throw new IllegalStateException(
                    "Group %d would overwrite the committed entry at index=%d (commitIndex=%d): a majority of its replicas lost data"
                            .formatted(groupId, index, commitIndex));
        }
        boolean isOverwrite = index <= log.getLastIndex();
        log.append(index, entry);
        if (entry.configuration() != null || entry.activation() != null || isOverwrite) {
            reloadMembers();
        }
    }

    /** Adopts {@code term} if it is higher, and returns whether it is now the current term. */
    boolean observeTerm(long term) {
        if (term > getTerm()) {
            log.saveHardState(log.getHardState().withTerm(term));
            if (!log.getHardState().isIntact()) {
                setActivationIndex(0, "a new epoch has begun");
            }
            follower = null;
            stepDown("term=" + term + " has begun");
        }
        return term == getTerm();
    }

    void stepDown(String cause) {
        if (leader != null) {
            LOG.info("Node {} no longer leads group {} in term={}: {}", name, groupId, leader.getTerm(), cause);
            leader = null;
            elector.restartTimer(name);
            effects.requestFlush();
        }
        elector.abandonElection();
    }

    void becomeLeader(Election election) {
        history.markVerified();
        isResuming = false;
        log.saveHardState(log.getHardState().withIntact(true));
        leader = new Leader(this, log, effects, election);
        leader.start();
    }

    void sendMessage(String nodeName, long toIncarnation, Message.Body body) {
        sendInTerm(nodeName, getTerm(), toIncarnation, body);
    }

    void sendInTerm(String nodeName, long term, long toIncarnation, Message.Body body) {
        effects.send(nodeName, new Message(groupId, term, incarnation, toIncarnation, body));
    }

    void sendResponse(String sender, Message request, Message.Body body) {
        sendMessage(sender, request.fromIncarnation(), body);
    }

    /** Returns the follower role for a message from the leader of {@code term}, or null if that term has passed. */
    private @Nullable Follower followLeader(String sender, long term, long senderIncarnation) {
        if (!observeTerm(term)) {
            return null;
        }
        if (leader != null) {
            throw new IllegalStateException(
                    "Group %d has two leaders in term=%d: %s and %s".formatted(groupId, term, name, sender));
        }
        if (follower == null) {
            completeResume("it follows a leader");
            follower = new Follower(this, log, effects, sender, senderIncarnation);
        }
        return follower;
    }

    /** Returns false while this replica discards a history that the leader does not share. */
    private boolean verifyHistory(Append append) {
        if (!isDiscardingState && history.mustDiscard(append)) {
            discardHistory();
        } else if (appliedIndex > log.getLastIndex()) {
            // A crash has kept a state without its log, so nothing shows to which history it belongs.
            discardState();
        }
        return !isDiscardingState;
    }

    private void discardHistory() {
        // Otherwise the leader relies on nothing here, and may be waiting for this very incarnation to store its log.
        if (activationIndex > 0 || (follower != null && follower.hasAcceptedEntries())) {
            incarnation++;
            follower = null;
        }
        setActivationIndex(0, "it discards its history");
        log.saveHardState(log.getHardState().withIntact(false));
        commitIndex = 0;
        log.reset(LogBase.EMPTY);
        reloadMembers();
        discardState();
    }

    private void discardState() {
        isDiscardingState = true;
        isInstallingSnapshot = false;
        appliedIndex = 0;
        log.runAfterSync(() -> effects.discardState(() -> isDiscardingState = false));
    }

    private void setActivationIndex(long index, String cause) {
        if (index != activationIndex) {
            activationIndex = index;
            isResumeDeferred = isResumeDeferred && index > 0;
            logActivation(cause);
            effects.onActivationChanged(index);
        }
    }

    private void logActivation(String cause) {
        String state = isResumeDeferred
                ? "waiting for a running voter or for all voters"
                : isActive() ? "active" : "recovering";
        LOG.info("The replica of group {} on {} is {} in term={}: {}", groupId, name, state, getTerm(), cause);
    }

    private void reloadMembers() {
        LogBase prefix = log.describePrefix(log.getLastIndex());
        configurationIndex = prefix.configurationIndex();
        configuration = configurationIndex == 0 ? initialConfiguration : prefix.configuration();
        incarnations = prefix.incarnations();
        if (!countsAsActive(name, incarnation, activationIndex)) {
            setActivationIndex(0, "an entry lists another incarnation");
        }
    }
}
