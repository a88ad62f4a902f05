package io.stratagraph.raft.core;

import io.stratagraph.raft.core.Message.Append;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a replica's <em>final</em> entries, those that it knows to be committed or has applied, belong to its
 * leader's history. Raft guarantees that unless a majority lost data: in a new epoch, or unnoticed, through old disks.
 */
final class HistoryCheck {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryCheck.class);

    private final Replica replica;
    private final ReplicaLog log;
    private final ReplicaEffects effects;

    /** The final entries are known to belong to the history of this epoch. */
    private long verifiedEpoch;

    private long reportedAbandonedEpoch;

    HistoryCheck(Replica replica, ReplicaLog log, ReplicaEffects effects) {
        this.effects = effects;
        this.replica = replica;
        this.log = log;
        this.verifiedEpoch = Terms.getEpoch(log.getLastPosition().term());
    }

    void markVerified() {
        verifiedEpoch = Terms.getEpoch(replica.getTerm());
    }

    /** Returns whether a message of {@code term} must be ignored. Adopting its epoch would end the current history. */
    boolean isAbandoned(String sender, long term) {
        long epoch = Terms.getEpoch(term);
        if (epoch <= Terms.getEpoch(replica.getTerm())
                || !Terms.isOfAbandonedEpoch(term, log.getLastPosition().term(), effects.getEpochMillis())) {
            return false;
        }
        if (epoch != reportedAbandonedEpoch) {
            reportedAbandonedEpoch = epoch;
            LOG.warn(
                    "Group {} on node={} ignores node={}, whose term={} follows an accepted loss that this replica's history lacks. If all disks were returned to copies from before that loss, the ignored node is outdated. Otherwise this node is. Move the outdated node's data directory aside, and start it with an empty one",
                    replica.getGroupId(),
                    replica.getName(),
                    sender,
                    term);
        }
        return true;
    }

    /**
     * An active voter took part in every election of its epoch, so a contradiction is a fault that must stop it. That guards only the entries
     * through its commit index. A restarted one may have applied later entries, and discards its history as it would after a reboot.
     */
    boolean mustDiscard(Append append) {
        long index = append.previousIndex();
        if (isUnverifiable(index, append.previousTerm(), true)) {
            return true;
        }
        if (replica.isActive() && append.isForVoter() && replica.getAppliedIndex() <= replica.getCommitIndex()) {
            return false;
        }
        boolean isContradicted = contradictsFinalEntries(index, append.previousTerm());
        for (LogEntry entry : append.entries()) {
            isContradicted |= contradictsFinalEntries(++index, entry.term());
        }
        return isContradicted;
    }

    boolean mustDiscard(LogPosition snapshot) {
        return isUnverifiable(snapshot.index(), snapshot.term(), false)
                || contradictsFinalEntries(snapshot.index(), snapshot.term());
    }

    /**
     * In a new epoch, only a match at or after the last final entry proves a common history.
     *
     * @param isProbe whether the leader tries a lower index after a mismatch
     */
    private boolean isUnverifiable(long index, long term, boolean isProbe) {
        if (verifiedEpoch == Terms.getEpoch(replica.getTerm())) {
            return false;
        }
        boolean isComparable = !replica.isInstallingSnapshot() && index >= getFinalIndex();
        if (isComparable && (getFinalIndex() == 0 || log.contains(index, term))) {
            markVerified();
            return false;
        }
        return !isComparable || !isProbe;
    }

    /** The term of a compacted entry is unknown, but it is at most that of the base. */
    private boolean contradictsFinalEntries(long index, long term) {
        if (index < log.getBaseIndex()) {
            return term > log.getTerm(log.getBaseIndex());
        }
        return index <= Math.min(getFinalIndex(), log.getLastIndex()) && term != log.getTerm(index);
    }

    private long getFinalIndex() {
        return Math.max(replica.getCommitIndex(), replica.getAppliedIndex());
    }
}
