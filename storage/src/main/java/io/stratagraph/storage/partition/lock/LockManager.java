package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionStatus.Aborted;
import io.stratagraph.storage.partition.lock.PendingTransaction.Phase;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Decides whether a prepare takes its locks, waits or is rejected, by the key locks, search locks and waiting writers. Performs no I/O. */
public final class LockManager {
    public static final Aborted ADDED_MATCH_CONFLICT = new Aborted(
            AbortReason.CONFLICT,
            "Another transaction may have added a result to a search of this one. If that recurs, narrow the search, "
                    + "look up by id or by a unique index, or use isolation=snapshot",
            null);

    static final Aborted SEARCH_LOCK_CONFLICT = new Aborted(
            AbortReason.CONFLICT, "Another transaction is committing after a search for what this one writes", null);

    /** What the decisions need of the partition. */
    public interface Partition {
        /** Returns by how much the stored {@code vertex} may grow. */
        long getFreeBytes(ElementId vertex);

        /** See {@code SearchMatcher.mayMatchVertex}. */
        boolean mayMatchVertex(
                ElementId vertex, SearchCondition search, BiPredicate<String, Predicate<Object>> hasOtherValue);
    }

    private final LockTable locks;
    private final Partition partition;
    private final SearchLocks searchLocks;
    private final WaitingWriters waitingWriters;

    public LockManager(LockTable locks, Partition partition) {
        this.locks = locks;
        this.partition = partition;
        this.searchLocks = new SearchLocks(locks, partition);
        this.waitingWriters = new WaitingWriters(searchLocks);
    }

    /**
     * Returns what keeps {@code request} from locking at {@code minCommitTimestamp}. The caller must end each request with {@link #lock} or
     * {@link #withdraw}, because one that waits for a reader or yields excludes others.
     *
     * @param canWait false once the deadline of the request has passed
     */
    public Blocker findBlocker(LockRequest request, long minCommitTimestamp, boolean canWait) {
        TransactionKey key = request.record().key();
        List<AccessSet> accessSets = request.accessSets();
        stopWaiting(key);
        if (waitingWriters.excludesSearch(key, request.searches())) {
            return new Blocker.Reject(ADDED_MATCH_CONFLICT);
        }
        AccessSet excludedRead = waitingWriters.findExcludedRead(key, accessSets);
        if (excludedRead != null) {
            return new Blocker.Reject(describeConflict(excludedRead));
        }
        AccessSet conflict = locks.findConflict(accessSets);
        if (conflict != null && !conflict.invalidatesAny(accessSets)) {
            return waitForReader(request, conflict.getOwner(), canWait, describeConflict(conflict));
        }
        if (conflict == null) {
            int writtenBytes = request.record().encodedMutations().length;
            conflict = locks.findSizeConflict(accessSets, vertex -> partition.getFreeBytes(vertex) - writtenBytes);
        }
        if (conflict == null) {
            conflict = locks.findPendingMark(request.mutations());
        }
        if (conflict != null) {
            return waitOrReject(request, conflict.getOwner(), canWait, describeConflict(conflict));
        }
        return switch (searchLocks.findConflict(request, minCommitTimestamp)) {
            case SearchLocks.Result.Clear _ -> Blocker.NONE;
            case SearchLocks.Result.Incomplete _ -> new Blocker.Yield();
            case SearchLocks.Result.Invalidated _ -> new Blocker.Reject(ADDED_MATCH_CONFLICT);
            case SearchLocks.Result.Writer(PendingTransaction writer) ->
                waitOrReject(request, writer, canWait, ADDED_MATCH_CONFLICT);
            case SearchLocks.Result.Searcher(PendingTransaction searcher) ->
                waitForReader(request, searcher, canWait, SEARCH_LOCK_CONFLICT);
        };
    }

    /** Continues after a {@link Blocker.Yield}. Returns whether another slice remains before {@link #findBlocker} can decide. */
    public boolean testNextSlice(LockRequest request, long minCommitTimestamp) {
        return searchLocks.findConflict(request, minCommitTimestamp) instanceof SearchLocks.Result.Incomplete;
    }

    /** Records that the prepare of {@code key} was resumed, and so excludes no reader until it waits again. */
    public void stopWaiting(TransactionKey key) {
        waitingWriters.remove(key);
    }

    /** Forgets the request of a rejected prepare. */
    public void withdraw(TransactionKey key) {
        stopWaiting(key);
        searchLocks.removeTentative(key.id());
    }

    public void lock(PendingTransaction transaction, List<SearchCondition> searches) {
        locks.add(transaction);
        searchLocks.add(transaction, searches);
    }

    public void unlock(PendingTransaction transaction) {
        locks.remove(transaction);
        searchLocks.remove(transaction);
    }

    /** Wait-die: a transaction that may hold locks elsewhere waits only where that cannot close a cycle. */
    private static boolean isDeadlockFree(PrepareRecord record, PendingTransaction holder) {
        PrepareRecord held = holder.prepared.getRecord();
        return record.hasSingleParticipant()
                || held.hasSingleParticipant()
                || holder.phase == Phase.RESOLVING
                || TransactionKey.OLDEST_FIRST.compare(record.key(), held.key()) < 0;
    }

    private static Blocker waitOrReject(
            LockRequest request, PendingTransaction holder, boolean canWait, Aborted rejection) {
        return canWait && isDeadlockFree(request.record(), holder)
                ? new Blocker.Wait(holder)
                : new Blocker.Reject(rejection);
    }

    /** Like {@link #waitOrReject}, but younger readers cannot starve the writer, whether it waits or is rejected. */
    private Blocker waitForReader(LockRequest writer, PendingTransaction reader, boolean canWait, Aborted rejection) {
        Blocker blocker = waitOrReject(writer, reader, canWait, rejection);
        if (blocker instanceof Blocker.Wait) {
            waitingWriters.add(writer.record().key(), writer.mutations(), writer.accessSets(), reader);
        } else if (canWait && reader.phase != Phase.RECOVERING) {
            return new Blocker.Reject(
                    new Aborted(AbortReason.READ_LOCKED, rejection.message(), rejection.failedCondition()));
        }
        return blocker;
    }

    private static Aborted describeConflict(AccessSet conflict) {
        ReadCondition contended = conflict.key instanceof ClaimKey claim
                ? new ReadCondition.Claim(claim)
                : new ReadCondition.VertexExistence((ElementId) conflict.key);
        return new Aborted(AbortReason.CONFLICT, "Another transaction is committing the same keys", contended);
    }
}
