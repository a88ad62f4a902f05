package io.stratagraph.protocol.transaction;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.transaction.TransactionMethods.FenceRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Finishes a transaction whose prepares may not all have arrived, by fencing it at each participant that has no record.
 * Any number of servers may do so at once.
 */
public final class TransactionRecovery {
    private final PartitionRouter router;

    public TransactionRecovery(ClusterView view) {
        this.router = view.getRouter();
    }

    /**
     * Decides a transaction that {@code partition} has prepared.
     *
     * <p>"No record" means abort here: had the transaction committed, the other participant would keep its outcome
     * until {@code partition} has resolved it. The caller must apply the result through its log, where it has no effect
     * if the caller's state was stale and the transaction is resolved already.
     *
     * @return the commit timestamp or {@link ResolveRequest#ABORTED}; empty if a participant did not respond in time
     */
    public CompletableFuture<OptionalLong> decide(
            PrepareRecord record, int partition, long minCommitTimestamp, long deadlineNanos) {
        CompletableFuture<OptionalLong> result = new CompletableFuture<>();
        VoteTally tally = new VoteTally(record.participants().length);
        tally.add(new TransactionStatus.Prepared(minCommitTimestamp));
        int[] outstandingCount = {record.participants().length - 1};
        for (int participant : record.participants()) {
            if (participant == partition) {
                continue;
            }
            fence(participant, record.key(), deadlineNanos).whenComplete((status, error) -> {
                if (error == null) {
                    tally.add(status);
                }
                if (tally.getDecision() instanceof TransactionStatus.Committed committed) {
                    result.complete(OptionalLong.of(committed.commitTimestamp()));
                } else if (tally.getDecision() != null || status instanceof TransactionStatus.NoRecord) {
                    result.complete(OptionalLong.of(ResolveRequest.ABORTED));
                } else if (--outstandingCount[0] == 0) {
                    result.complete(OptionalLong.empty());
                }
            });
        }
        return result;
    }

    CompletableFuture<TransactionStatus> fence(int partition, TransactionKey key, long deadlineNanos) {
        return router.callLeader(
                partition,
                TransactionMethods.FENCE,
                new FenceRequest(partition, key),
                deadlineNanos,
                TransactionStatus::toRedirect);
    }
}
