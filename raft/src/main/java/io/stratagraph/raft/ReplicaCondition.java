package io.stratagraph.raft;

/**
 * What one replica can contribute to a group that has no leader.
 *
 * @param epoch the epoch of its current term; see {@link UnanimousElection#epoch}
 * @param lastTerm the term of its last log entry
 * @param isIntact false for a disk that was empty, or of an older epoch, and has not caught up since
 * @param hasState whether its state machine can apply its log, which is false during the install of a snapshot
 * @param isComplete whether it has a state and a whole history, even if that is of an older epoch
 */
public record ReplicaCondition(long epoch, long lastTerm, boolean isIntact, boolean hasState, boolean isComplete) {}
