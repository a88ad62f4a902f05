package io.stratagraph.raft.core;

import java.util.List;

/**
 * A message between two replicas of a group.
 *
 * @param term the sender's term; in a pre-vote request and its grant, the term that the candidate would use
 * @param toIncarnation the receiver's incarnation as the sender knows it, or {@link #ANY_INCARNATION}
 */
public record Message(int groupId, long term, long fromIncarnation, long toIncarnation, Body body) {
    /** No replica has this incarnation id. */
    public static final long ANY_INCARNATION = 0;

    /** The content of a message. */
    public sealed interface Body
            permits Append, AppendAccepted, AppendRejected, VoteRequest, VoteResponse, TimeoutNow {}

    /**
     * Replicates entries; without entries it is a heartbeat or a probe.
     *
     * @param activationIndex if positive, the addressed incarnation is active once it has stored the log through it
     * @param isResponseRequired asks for a response even if the receiver has nothing new to report
     * @param isMajoritySilent the leader has not heard from a majority for an election timeout, so it may be unable to
     *     receive, or its disk stalls; this message must not keep the followers from electing another
     * @param isForVoter whether the receiver is a voter in the leader's configuration
     */
    public record Append(
            long previousIndex,
            long previousTerm,
            List<LogEntry> entries,
            long commitIndex,
            long activationIndex,
            boolean isResponseRequired,
            boolean isMajoritySilent,
            boolean isForVoter)
            implements Body {}

    /**
     * Reports a follower's progress.
     *
     * @param verifiedIndex the log equals the leader's through this index
     * @param matchIndex the durable part of that prefix
     * @param activationIndex the entry that activated the sender, or 0 while it is recovering; likewise in other responses
     * @param isStateMissing the state machine needs a snapshot, whatever the log holds
     */
    public record AppendAccepted(
            long verifiedIndex, long matchIndex, long appliedIndex, long activationIndex, boolean isStateMissing)
            implements Body {}

    /**
     * Refuses the {@link Append} whose previous index was {@code rejectedIndex}.
     *
     * @param hint the follower's last entry that can match the leader's log
     */
    public record AppendRejected(long rejectedIndex, LogPosition hint, long activationIndex) implements Body {}

    /**
     * Asks for a vote, or with {@code isPreVote} whether a vote would be granted.
     *
     * @param isDataLossAccepted the operator chose this candidate, so the voter does not compare their logs
     */
    public record VoteRequest(boolean isPreVote, LogPosition lastPosition, boolean isDataLossAccepted)
            implements Body {}

    /** The response to a {@link VoteRequest}; see {@link HardState#isIntact}. */
    public record VoteResponse(boolean isPreVote, boolean isGranted, long activationIndex, boolean isIntact)
            implements Body {}

    /** Tells the target of a leadership transfer to start an election without a pre-vote. */
    public record TimeoutNow() implements Body {}
}
