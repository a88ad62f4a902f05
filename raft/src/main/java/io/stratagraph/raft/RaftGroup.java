package io.stratagraph.raft;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one Raft group.
 *
 * <p>Futures fail with a {@code StratagraphException}: {@code RETRYABLE} if nothing was appended, and {@code
 * UNKNOWN_OUTCOME} if leadership was lost after the entry was appended.
 */
public interface RaftGroup {
    /** The result of {@link #propose} for a command that was not appended and will never be applied. */
    long NOT_APPENDED = -1;

    int getGroupId();

    /**
     * Appends {@code command}, which must not change afterwards, and returns its log index. The command is committed
     * when {@link StateMachine#apply} receives it. If {@link StateMachine#onStepDown} comes first, its outcome is
     * unknown. No callback runs before this method returns.
     *
     * @return {@link #NOT_APPENDED} unless {@link #isLeaderReady}, during a leadership transfer, and while too many
     *     bytes are uncommitted or unapplied
     */
    long propose(byte[] command);

    /** Runs {@code task} just before proposals are next synced or sent, so that it can batch commands without delaying them. */
    void runBeforeReplication(Runnable task);

    /** Like {@link #propose}; completes with the log index directly after {@link StateMachine#apply} has returned. */
    CompletableFuture<Long> replicate(byte[] command);

    /**
     * Tells a follower, ahead of the next heartbeat, that the leader of {@code term} has committed {@code index}. For about
     * a second it then applies each committed entry at once; otherwise it may collect them for up to a tick.
     */
    void learnCommitIndex(long term, long index);

    long getTerm();

    /** Returns the last entry that is committed and durable here, and so waits only to be applied. */
    long getApplicableIndex();

    /** Returns the name of the node that is believed to lead, or null. */
    @Nullable
    String getLeaderName();

    /** Returns true if this replica won the election of {@link #getTerm}. It may have been deposed since. */
    boolean isLeader();

    /** Returns true between {@link StateMachine#onLeaderReady} and {@link StateMachine#onStepDown}. */
    boolean isLeaderReady();

    /** Returns false while the replica is recovering: its disk may be old, so it counts toward no majority. */
    boolean isActive();

    /**
     * Returns whether the group can rely on this replica in place of another: it is active, has its state, and stores and applies
     * what its leader commits without a lasting lag.
     */
    boolean hasRejoined();

    /** Returns whether this replica would be active by its restart record, but for {@link StateMachine#defersResume}. */
    boolean isResumeDeferred();

    /**
     * Ends a deferred resume, because the replica of {@code nodeName} is active in {@code voterTerm} and does not owe that to
     * its restart record alone. Has no effect if that term is of another epoch.
     */
    void resumeBesideVoter(String nodeName, long voterTerm);

    /** Declares that the group is meant to have one voter, which may then resume after a reboot although data loss was once accepted. */
    void allowSoleVoter();

    /** Returns the random id that distinguishes this replica from those of other processes of the node. */
    long getIncarnation();

    /** Returns the index of the entry that made this replica active, or 0 while it is recovering. */
    long getActivationIndex();

    /** Returns what the whole log, committed or not, lists for {@code nodeName}. */
    ListedIncarnation getListedIncarnation(String nodeName);

    /** Returns the newest configuration in the log, which may be uncommitted. */
    GroupConfiguration getConfiguration();

    GroupStatus getStatus();

    ReplicaCondition getCondition();

    /**
     * Adds a replica that receives the log without voting. Like the other membership changes, it needs a ready leader
     * with no other change in progress, completes when applied, and succeeds at once if it would change nothing.
     */
    CompletableFuture<Void> addLearner(String nodeName);

    /** Makes a learner a voter. Fails as retryable until the learner is active and has caught up. */
    CompletableFuture<Void> promoteLearner(String nodeName);

    /**
     * Removes a learner or a voter other than the leader. Fails as retryable if the remaining voters have no
     * responsive, active majority.
     */
    CompletableFuture<Void> removeMember(String nodeName);

    /**
     * Refuses new proposals, applies those already appended, and lets {@code nodeName} start an election. Completes
     * when this replica steps down; fails as retryable, and accepts proposals again, after about half a second.
     *
     * @param nodeName an active voter, or null for the one with the longest log
     */
    CompletableFuture<Void> transferLeadership(@Nullable String nodeName);

    /** Makes this replica step down if it leads a term below {@code leaderTerm}, in which another replica leads. */
    void learnLeaderTerm(long leaderTerm);

    /** Makes this replica start no further election, not even for a transfer, because its node is about to stop. */
    void stopCampaigning();

    /** While {@code isDelayed}, this replica campaigns to replace a silent leader only after the other voters. */
    void setCampaignDelayed(boolean isDelayed);

    /**
     * Declares a voter lost for good, so that no unanimous election waits for it while it is silent. Call it on every
     * surviving replica, and again after a restart. The configuration stays, and the group elects no leader if the lost
     * and the empty voters are a majority.
     */
    void declareVoterLost(String nodeName);

    /**
     * Makes this replica campaign once for the first term of {@code epoch}, with its own log as the group's history and
     * {@code survivors}, which include it, as the only members. Entries that it lacks are lost, even committed ones. Has
     * no effect if {@code survivors} is outdated, if one of them has a leader, or if an omitted voter is not silent.
     *
     * @param epoch above every epoch that the group has had
     */
    void acceptDataLoss(Survivors survivors, long epoch);

    /**
     * Like {@link #declareVoterLost}, but only for three seconds, and only for an election among exactly {@code
     * survivors}. It never lets empty replicas create the group.
     */
    void consentToOmitVoter(String nodeName, Survivors survivors);
}
