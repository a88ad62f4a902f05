package io.stratagraph.raft.core;

import io.stratagraph.raft.core.Message.Append;
import io.stratagraph.raft.core.Message.AppendAccepted;
import io.stratagraph.raft.core.Message.AppendRejected;

/** Stores the entries of one term's leader, and acknowledges them once per sync instead of once per message. */
final class Follower {
    private final Replica replica;
    private final ReplicaLog log;
    private final ReplicaEffects effects;
    private final String leaderName;
    private final long leaderIncarnation;

    /** The log equals the leader's through this index. Invariant: {@code reportedMatchIndex <= verifiedIndex}. */
    private long verifiedIndex;

    private long reportedMatchIndex;
    private long leaderCommitIndex;
    private long activationIndex;
    private boolean isResponseDue;

    Follower(Replica replica, ReplicaLog log, ReplicaEffects effects, String leaderName, long leaderIncarnation) {
        this.replica = replica;
        this.log = log;
        this.effects = effects;
        this.leaderName = leaderName;
        this.leaderIncarnation = leaderIncarnation;
    }

    String getLeaderName() {
        return leaderName;
    }

    long getLeaderCommitIndex() {
        return leaderCommitIndex;
    }

    boolean hasAcceptedEntries() {
        return verifiedIndex > 0;
    }

    /** Handles {@code append}; {@code isAddressed} says whether the leader knows this incarnation. */
    void onAppend(Append append, boolean isAddressed) {
        if (isAddressed) {
            activationIndex = Math.max(activationIndex, append.activationIndex());
        }
        leaderCommitIndex = Math.max(leaderCommitIndex, append.commitIndex());
        long index = append.previousIndex();
        if (!log.contains(index, append.previousTerm())) {
            long hintIndex = Math.max(log.getBaseIndex(), log.findLastIndex(index, append.previousTerm()));
            LogPosition hint = new LogPosition(log.getTerm(hintIndex), hintIndex);
            replica.sendMessage(
                    leaderName, leaderIncarnation, new AppendRejected(index, hint, replica.getActivationIndex()));
            return;
        }
        for (LogEntry entry : append.entries()) {
            index++;
            if (!log.contains(index, entry.term())) {
                replica.appendEntry(index, entry);
            }
        }
        verifiedIndex = Math.max(verifiedIndex, index);
        learnCommitIndex(append.commitIndex());
        isResponseDue |= append.isResponseRequired() || !isAddressed;
        effects.requestFlush();
    }

    void requestResponse() {
        isResponseDue = true;
        effects.requestFlush();
    }

    void learnCommitIndex(long index) {
        leaderCommitIndex = Math.max(leaderCommitIndex, index);
        replica.raiseCommitIndex(Math.min(leaderCommitIndex, verifiedIndex));
    }

    void flush() {
        long matchIndex = Math.min(verifiedIndex, log.getDurableIndex());
        if (!replica.isActive() && matchIndex >= activationIndex && replica.tryActivate(activationIndex)) {
            isResponseDue = true;
        }
        if (isResponseDue || matchIndex > reportedMatchIndex) {
            isResponseDue = false;
            reportedMatchIndex = matchIndex;
            replica.sendMessage(
                    leaderName,
                    leaderIncarnation,
                    new AppendAccepted(
                            verifiedIndex,
                            matchIndex,
                            replica.getAppliedIndex(),
                            replica.getActivationIndex(),
                            replica.isStateMissing()));
        }
    }
}
