package io.stratagraph.raft.core;

import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.core.Message.Append;
import io.stratagraph.raft.core.Message.AppendAccepted;
import io.stratagraph.raft.core.Message.AppendRejected;
import io.stratagraph.raft.core.Message.TimeoutNow;
import io.stratagraph.raft.core.Message.VoteRequest;
import io.stratagraph.raft.core.Message.VoteResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a Raft replica: the state that all roles share, and the dispatch of messages and ticks to {@link
 * Follower}, {@link Elector} and {@link Leader}.
 *
 * <p>Raft assumes that a disk never forgets, and a node cannot tell from its own disk that it has. So every replica
 * starts <em>recovering</em>, with a new random incarnation id. It stores entries but counts toward no majority, and a
 * response to another incarnation is dropped. It becomes <em>active</em> when it has stored an entry that was appended
 * after its incarnation began and that is either committed by active replicas (rejoin) or the first entry of a leader
 * that every voter elected under its current incarnation (unanimous election).
 */
public final class Replica {
    private final int groupId;
    private final String name;
    private final long incarnation;
    private final GroupConfiguration initialConfiguration;
    private final ReplicaLog log;
    private final ReplicaEffects effects;
    private final Elector elector;

    /** At most one of {@code leader} and {@code follower} is set; with neither, the term has no known leader. */
    private @Nullable Leader leader;

    private @Nullable Follower follower;

    private GroupConfiguration configuration = GroupConfiguration.EMPTY;
    private long configurationIndex;
    private boolean isActive;

    /** Invariant: {@code baseIndex <= commitIndex <= lastIndex}. */
    private long commitIndex;

    /** The state machine's position. After a restart it may exceed {@code commitIndex}, which is not stored. */
    private long appliedIndex;

    private boolean isInstallingSnapshot;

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
        reloadConfiguration();
        this.elector = new Elector(this, log, effects);
    }

    public void receive(String sender, Message message) {
        boolean isAddressed = message.toIncarnation() == incarnation;
        elector.cancelWaiver(sender);
        switch (message.body()) {
            case Append append -> {
                Follower current = followLeader(sender, message.term(), message.fromIncarnation());
                if (current != null) {
                    if (append.isMajoritySilent()) {
                        elector.suspectLeader();
                    } else {
                        elector.onLeaderContact(sender);
                    }
                    current.onAppend(append, isAddressed);
                } else {
                    sendResponse(sender, message, new AppendRejected(append.previousIndex(), LogPosition.ZERO, false));
                }
            }
            case VoteRequest request -> {
                if (isAddressed || message.toIncarnation() == Message.ANY_INCARNATION) {
                    elector.onVoteRequest(sender, message, request);
                }
            }
            case VoteResponse response -> {
                if (isAddressed) {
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

    /** Reports a closed connection to {@code nodeName}: a hint that its process has ended. */
    public void onConnectionClosed(String nodeName) {
        if (follower != null && follower.getLeaderName().equals(nodeName)) {
            elector.suspectLeader();
        }
    }

    /** Gives up every role, so that a sync that completes later changes nothing. */
    public void close() {
        follower = null;
        stepDown();
    }

    public void stopCampaigning() {
        elector.stopCampaigning();
    }

    public void waiveVoter(String nodeName) {
        elector.waiveVoter(nodeName);
    }

    /** Returns true if the install may begin; the state machine then counts as missing until it has finished. */
    public boolean beginSnapshot(String sender, long term, long senderIncarnation, LogBase snapshot) {
        LogPosition position = snapshot.position();
        if (followLeader(sender, term, senderIncarnation) == null) {
            return false;
        }
        elector.onLeaderContact(sender);
        if (position.index() < log.getBaseIndex()
                || (!isStateMissing() && log.contains(position.index(), position.term()))) {
            return false;
        }
        isInstallingSnapshot = true;
        appliedIndex = 0;
        return true;
    }

    /** Adopts a durably installed snapshot. Entries after it are kept, because they may have been acknowledged. */
    public void finishSnapshot(LogBase snapshot) {
        if (!log.contains(snapshot.getIndex(), snapshot.position().term())) {
            log.reset(snapshot);
            reloadConfiguration();
        }
        isInstallingSnapshot = false;
        appliedIndex = snapshot.getIndex();
        raiseCommitIndex(appliedIndex);
    }

    /** Returns true if the log cannot bring the state machine up to date. */
    public boolean isStateMissing() {
        return isInstallingSnapshot || appliedIndex < log.getBaseIndex();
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
        return isActive;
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
                isActive,
                log.getLastIndex(),
                commitIndex,
                appliedIndex,
                configuration,
                configurationIndex,
                leader == null ? List.of() : leader.describeFollowers(),
                elector.getAwaitedVoters());
    }

    long getConfigurationIndex() {
        return configurationIndex;
    }

    void activate() {
        isActive = true;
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
        log.append(index, entry);
        if (entry.configuration() != null || index <= configurationIndex) {
            reloadConfiguration();
        }
    }

    /** Adopts {@code term} if it is higher, and returns whether it is now the current term. */
    boolean observeTerm(long term) {
        if (term > getTerm()) {
            log.saveHardState(log.getHardState().withTerm(term));
            follower = null;
            stepDown();
        }
        return term == getTerm();
    }

    void stepDown() {
        if (leader != null) {
            leader = null;
            elector.restartTimer(name);
            effects.requestFlush();
        }
        elector.abandonElection();
    }

    void becomeLeader(Election election) {
        leader = new Leader(this, log, effects, election);
        leader.start(election.getRepairedConfiguration());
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
            follower = new Follower(this, log, effects, sender, senderIncarnation);
        }
        return follower;
    }

    private void reloadConfiguration() {
        LogBase prefix = log.describePrefix(log.getLastIndex());
        configurationIndex = prefix.configurationIndex();
        configuration = configurationIndex == 0 ? initialConfiguration : prefix.configuration();
    }
}
