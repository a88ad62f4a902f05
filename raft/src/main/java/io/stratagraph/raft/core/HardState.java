package io.stratagraph.raft.core;

import org.jspecify.annotations.Nullable;

/**
 * The durable election state.
 *
 * @param votedForIncarnation the candidate's incarnation; after a restart it is another candidate
 * @param voteFloor the end of the committed log that this node discarded when it left the group. The replica votes for
 *     no shorter log, so former members that were added again cannot elect a leader from an outdated configuration.
 */
public record HardState(long term, @Nullable String votedFor, long votedForIncarnation, LogPosition voteFloor) {
    public static final HardState INITIAL = new HardState(0, null, 0, LogPosition.ZERO);

    HardState withTerm(long newTerm) {
        return new HardState(newTerm, null, 0, voteFloor);
    }

    HardState withVote(String candidate, long incarnation) {
        return new HardState(term, candidate, incarnation, voteFloor);
    }

    public HardState withVoteFloor(LogPosition position) {
        return new HardState(term, votedFor, votedForIncarnation, LogPosition.max(voteFloor, position));
    }
}
