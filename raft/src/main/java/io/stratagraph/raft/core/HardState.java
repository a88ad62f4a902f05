package io.stratagraph.raft.core;

import org.jspecify.annotations.Nullable;

/**
 * The durable election state.
 *
 * @param votedForIncarnation the candidate's incarnation; after a restart it is another candidate
 * @param voteFloor the end of the committed log that this node discarded when it left the group. The replica votes for
 *     no shorter log, so former members that were added again cannot elect a leader from an outdated configuration.
 * @param isIntact whether this disk took part in the group's creation, or has held an active replica, in the epoch of
 *     {@code term}. An empty disk is not intact, and neither is one that has received only a part of the log since.
 */
public record HardState(
        long term, @Nullable String votedFor, long votedForIncarnation, LogPosition voteFloor, boolean isIntact) {
    public static final HardState INITIAL = new HardState(0, null, 0, LogPosition.ZERO, false);

    HardState withTerm(long newTerm) {
        return new HardState(newTerm, null, 0, voteFloor, isIntact && Terms.getEpoch(newTerm) == Terms.getEpoch(term));
    }

    HardState withVote(String candidate, long incarnation) {
        return new HardState(term, candidate, incarnation, voteFloor, isIntact);
    }

    public HardState withIntact(boolean newIsIntact) {
        return new HardState(term, votedFor, votedForIncarnation, voteFloor, newIsIntact);
    }

    public HardState withVoteFloor(LogPosition position) {
        return new HardState(term, votedFor, votedForIncarnation, LogPosition.max(voteFloor, position), isIntact);
    }
}
