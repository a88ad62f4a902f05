package io.stratagraph.raft.core;

/** The election state and the end of a replica's log, as one sync has made them durable. */
public record SyncedState(HardState hardState, LogPosition lastPosition) {
    /** Returns whether {@code log} holds this state, or one that has followed from it. */
    boolean isContainedIn(ReplicaLog log) {
        return hasVote(log.getHardState()) && hasEntries(log);
    }

    private boolean hasVote(HardState stored) {
        if (stored.term() != hardState.term()) {
            return stored.term() > hardState.term();
        }
        return hardState.votedFor() == null
                || (hardState.votedFor().equals(stored.votedFor())
                        && hardState.votedForIncarnation() == stored.votedForIncarnation());
    }

    /** Neither a longer log nor a higher last term is enough, because an old disk may hold entries that were replaced. */
    private boolean hasEntries(ReplicaLog log) {
        return lastPosition.index() < log.getBaseIndex()
                ? log.getTerm(log.getBaseIndex()) >= lastPosition.term()
                : log.contains(lastPosition.index(), lastPosition.term());
    }
}
