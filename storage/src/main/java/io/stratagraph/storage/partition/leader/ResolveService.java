package io.stratagraph.storage.partition.leader;

import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.protocol.transaction.TransactionRecovery;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.partition.lock.AccessSet;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import io.stratagraph.storage.partition.lock.PendingTransaction.Phase;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Resolves a leader's prepared transactions: by the coordinator's decision, or by recovery when the coordinator's
 * connection closes, its decision is late, or the prepare record is from an earlier term.
 *
 * <p>Locks are released when the outcome is applied, not when the decision arrives. A deposed leader can recover a
 * committed transaction as aborted, and must not serve a read on that basis.
 */
public final class ResolveService {
    private static final long RECOVERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Hundreds of participants may be asking the same few deciders. */
    private static final long DELEGATED_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final LeaderTerm term;
    private final TransactionRecovery recovery;
    private final Long2ObjectMap<CompletableFuture<TransactionStatus>> intentResponses =
            new Long2ObjectLinkedOpenHashMap<>();

    ResolveService(LeaderTerm term) {
        this.term = term;
        this.recovery = new TransactionRecovery(term.context.view());
    }

    /** Locks the keys of the prepare records from earlier terms, and starts their recovery. */
    void adoptPreparedTransactions() {
        List<PreparedTransaction> adopted = new ArrayList<>(term.state.getPreparedTransactions());
        adopted.sort(Comparator.comparingLong(PreparedTransaction::getMinCommitTimestamp));
        for (PreparedTransaction prepared : adopted) {
            PrepareRecord.Conditions conditions = prepared.getRecord().decodeConditions();
            List<AccessSet> accessSets = AccessSet.createAll(conditions.reads(), prepared.getMutations());
            term.lock(
                    new PendingTransaction(prepared, accessSets, term.getNanos(), null, Phase.PREPARED),
                    conditions.searches());
        }
        recoverAbandonedTransactions();
    }

    /** Logs a final decision, unless the transaction is resolved or about to be. */
    public void resolve(long transactionId, long commitTimestamp) {
        PendingTransaction pending = term.locks.find(transactionId);
        if (pending == null || pending.phase == Phase.RESOLVING || pending.phase == Phase.PROPOSED) {
            return;
        }
        pending.phase = Phase.RESOLVING;
        term.batcher.appendLazily(new Command.Resolve(transactionId, commitTimestamp));
        if (commitTimestamp != ResolveRequest.ABORTED) {
            pending.markCommitted(commitTimestamp);
            term.stream.onCommitDecided(pending);
        }
        if (!pending.waiters.isEmpty()) {
            term.batcher.expedite();
        }
    }

    /** Logs a commit decision, and responds with its intent records unless it was applied before. */
    public CompletableFuture<TransactionStatus> commitWithIntents(long transactionId, long commitTimestamp) {
        resolve(transactionId, commitTimestamp);
        PendingTransaction pending = term.locks.find(transactionId);
        if (pending == null || pending.phase != Phase.RESOLVING) {
            return CompletableFuture.completedFuture(new TransactionStatus.Committed(commitTimestamp, null));
        }
        term.batcher.expedite();
        return intentResponses.computeIfAbsent(transactionId, (long _) -> new CompletableFuture<>());
    }

    /** Releases the locks of {@code resolve}, which was applied when the intent log ended at {@code intentStart}. */
    void onResolveApplied(Command.Resolve resolve, long intentStart) {
        term.clock.observe(resolve.commitTimestamp());
        CompletableFuture<TransactionStatus> response = intentResponses.remove(resolve.transactionId());
        if (response != null && resolve.commitTimestamp() != ResolveRequest.ABORTED) {
            response.complete(term.createCommittedStatus(resolve.commitTimestamp(), intentStart));
        }
        PendingTransaction pending = term.locks.find(resolve.transactionId());
        if (pending != null) {
            term.unlock(pending);
        }
    }

    void recoverAbandonedTransactions() {
        // Decisions that arrived later may still be queued, and recovering their transactions would lengthen that
        // queue.
        long dispatchedUntilNanos = term.getNanos() - term.context.loop().getQueueDelayNanos(WorkClass.COMMIT);
        for (PendingTransaction pending : List.copyOf(term.locks.getAll())) {
            long delayNanos =
                    TimeUnit.MILLISECONDS.toNanos(pending.prepared.getRecord().recoveryDelayMillis());
            if (pending.phase == Phase.PREPARED
                    && (pending.coordinator == null
                            || !pending.coordinator.isOpen()
                            || dispatchedUntilNanos - pending.createdNanos >= delayNanos)) {
                recover(pending);
            }
        }
    }

    void close() {
        TransactionStatus notLeader = new TransactionStatus.NotLeader(term.getLeaderHint());
        List.copyOf(intentResponses.values()).forEach(response -> response.complete(notLeader));
    }

    private void recover(PendingTransaction pending) {
        pending.phase = Phase.RECOVERING;
        term.context.metrics().recoveries.increment();
        PrepareRecord record = pending.prepared.getRecord();
        recovery.decide(
                        record,
                        term.state.getPartition(),
                        pending.prepared.getMinCommitTimestamp(),
                        term.getNanos() + RECOVERY_TIMEOUT_NANOS)
                .thenAccept(decision -> {
                    if (term.isEnded() || pending.phase != Phase.RECOVERING) {
                        return;
                    }
                    if (decision.isPresent()) {
                        resolve(record.key().id(), decision.getAsLong());
                    } else if (TransactionRecovery.delegatesDecision(record, term.state.getPartition())) {
                        term.context.loop().schedule(DELEGATED_RETRY_DELAY_NANOS, () -> allowRecovery(pending));
                    } else {
                        allowRecovery(pending);
                    }
                });
    }

    private static void allowRecovery(PendingTransaction pending) {
        if (pending.phase == Phase.RECOVERING) {
            pending.phase = Phase.PREPARED;
        }
    }
}
