package io.stratagraph.raft.core;

import io.stratagraph.raft.ListedIncarnation;

/**
 * What an active replica keeps outside its disk. A later process whose disk has all of it has forgotten nothing that the
 * replica told another, and therefore continues the incarnation. See journal/decisions/restart-record.md.
 */
public record RestartRecord(long incarnation, long activationIndex, SyncedState synced) {
    /** Returns whether the replica of {@code nodeName} may resume with {@code log}. */
    public boolean canResumeWith(String nodeName, ReplicaLog log) {
        ListedIncarnation listing =
                log.describePrefix(log.getLastIndex()).incarnations().getListing(nodeName);
        boolean isStillActive = log.getHardState().isIntact()
                && listing.incarnation() == incarnation
                && listing.otherIndex() < activationIndex;
        return isStillActive && synced.isContainedIn(log);
    }
}
