package io.stratagraph.raft.host;

import io.stratagraph.raft.StateMachine;
import io.stratagraph.raft.UnanimousElection;
import io.stratagraph.raft.core.LogEntry;
import io.stratagraph.raft.core.Replica;
import io.stratagraph.raft.core.Terms;
import io.stratagraph.raft.wal.GroupLog;
import io.stratagraph.runtime.EventLoop;
import java.util.List;

/**
 * Applies the entries of one {@link HostedGroup} to its state machine, in bounded batches and in tasks of their own.
 *
 * <p>Invariant: an entry is applied only when it is committed and durable here, so the state machine is never ahead of
 * the log.
 */
final class EntryApplier {
    /** Converts the loop's slice size to the bytes that one task applies, so that catching up delays no heartbeat. */
    private static final int APPLY_BYTES_PER_WORK_UNIT = 32;

    /** A follower collects this share of a slice. Applying many entries together takes less CPU time per entry. */
    private static final int COLLECTED_BYTES_PER_WORK_UNIT = APPLY_BYTES_PER_WORK_UNIT / 4;

    private static final int EAGER_APPLY_TICKS = 20;

    /** A state that a snapshot has replaced never reports the end of its load, so no wait depends on that report. */
    private static final int MAX_LOAD_WAIT_TICKS = 10;

    private final HostedGroup group;
    private final DefaultRaftHost host;
    private final EventLoop loop;
    private final Replica replica;
    private final GroupLog log;
    private final StateMachine stateMachine;
    private boolean isApplyQueued;

    /** Entries through this index are applied without waiting for further ones. */
    private long dueIndex;

    /** While positive, reads may be waiting for this follower, so it collects no entries. */
    private int eagerApplyTicks;

    /** Positive while the state machine loads what the next entry reads: the ticks until it is asked again. */
    private int loadWaitTicks;

    EntryApplier(HostedGroup group, DefaultRaftHost host, EventLoop loop, GroupLog log, StateMachine stateMachine) {
        this.group = group;
        this.host = host;
        this.loop = loop;
        this.replica = group.getReplica();
        this.log = log;
        this.stateMachine = stateMachine;
    }

    /** Applies entries without delay for a while, because reads may wait for them. */
    void expectReads() {
        eagerApplyTicks = EAGER_APPLY_TICKS;
    }

    /** Makes the collected entries due. */
    void tick() {
        eagerApplyTicks = Math.max(0, eagerApplyTicks - 1);
        loadWaitTicks = Math.max(0, loadWaitTicks - 1);
        if (hasEntriesToApply()) {
            dueIndex = getApplicableIndex();
            group.requestFlush();
        }
    }

    long getApplicableIndex() {
        return Math.min(replica.getCommitIndex(), log.getDurableIndex());
    }

    private boolean hasEntriesToApply() {
        return !group.isClosed() && replica.getAppliedIndex() < getApplicableIndex() && !replica.isStateMissing();
    }

    void enqueueTaskIfDue() {
        if (isApplyQueued || !hasEntriesToApply()) {
            return;
        }
        if (!isCollectingEntries()) {
            dueIndex = getApplicableIndex();
        }
        if (replica.getAppliedIndex() < dueIndex) {
            isApplyQueued = true;
            host.enqueueApplyTask(this::runApplyTask);
        }
    }

    /** Returns whether this is a follower without readers whose few unapplied entries are followed by uncommitted ones. */
    private boolean isCollectingEntries() {
        return replica.getLeader() == null
                && eagerApplyTicks == 0
                && replica.getCommitIndex() < log.getLastIndex()
                && log.getCachedBytes() < (long) loop.getSliceWorkUnits() * COLLECTED_BYTES_PER_WORK_UNIT;
    }

    private void runApplyTask() {
        boolean canApply = loadWaitTicks == 0 && hasEntriesToApply() && stateMachine.isReadyToApply();
        if (canApply) {
            group.endOutdatedLeadership();
            applyEntries();
        }
        isApplyQueued = false;
        if (canApply) {
            group.requestFlush();
        }
    }

    private void applyEntries() {
        int maxBytes = loop.getSliceWorkUnits() * APPLY_BYTES_PER_WORK_UNIT;
        long index = replica.getAppliedIndex();
        List<LogEntry> entries = selectPreparedEntries(index + 1, maxBytes);
        loadWaitTicks = entries.isEmpty() ? MAX_LOAD_WAIT_TICKS : 0;
        for (LogEntry entry : entries) {
            stateMachine.apply(++index, entry.term(), entry.command());
            LogEntry.Activation activation = entry.activation();
            if (activation != null && activation.lacksActiveMajority()) {
                long electionId = activation.incarnations().values().stream().reduce(entry.term(), Long::sum);
                stateMachine.onUnanimousElection(
                        index, new UnanimousElection(Terms.getEpoch(entry.term()), electionId));
            }
            replica.setAppliedIndex(index);
            group.onApplied(index, entry.command().length);
            if (group.isClosed()) {
                return;
            }
        }
        stateMachine.onBatchApplied();
    }

    /** Prepares a bounded run of entries from {@code firstIndex}, and returns those that can be applied now. */
    private List<LogEntry> selectPreparedEntries(long firstIndex, int maxBytes) {
        List<LogEntry> entries = log.getEntries(firstIndex, getApplicableIndex(), maxBytes);
        Runnable onReady = () -> {
            loadWaitTicks = 0;
            group.requestFlush();
        };
        int readyCount = 0;
        for (int offset = 0; offset < entries.size(); offset++) {
            if (stateMachine.prepareToApply(
                            firstIndex + offset, entries.get(offset).command(), onReady)
                    && readyCount == offset) {
                readyCount++;
            }
        }
        return entries.subList(0, readyCount);
    }
}
