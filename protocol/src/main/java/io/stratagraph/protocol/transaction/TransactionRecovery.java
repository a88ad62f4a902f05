package io.stratagraph.protocol.transaction;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.transaction.TransactionMethods.FenceRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Finishes a transaction whose prepares may not all have arrived, by fencing it at each participant that has no record.
 * Any number of servers may do so at once.
 *
 * <p>A transaction with a search has every partition as a participant. So that its fences stay linear in their number, only the first
 * few, the <b>deciders</b>, fence all of them. The others fence the deciders, and so learn the decision.
 */
public final class TransactionRecovery {
    private static final int MAX_SYMMETRIC_PARTICIPANT_COUNT = 16;
    private static final int DECIDER_COUNT = 3;

    private final ClusterView view;

    public TransactionRecovery(ClusterView view) {
        this.view = view;
    }

    /** Returns whether {@code partition} relies on the deciders of {@code record}. */
    public static boolean delegatesDecision(PrepareRecord record, int partition) {
        int[] participants = record.participants();
        return participants.length > MAX_SYMMETRIC_PARTICIPANT_COUNT && partition >= participants[DECIDER_COUNT];
    }

    /**
     * Decides a transaction that {@code partition} has prepared.
     *
     * <p>"No record" means abort here: had the transaction committed, the other participant would keep its outcome
     * until {@code partition} has resolved it. The caller must apply the result through its log, where it has no effect
     * if the caller's state was stale and the transaction is resolved already.
     *
     * @return the commit timestamp or {@link ResolveRequest#ABORTED}; empty if a participant did not respond in time, or no decider has decided
     */
    public CompletableFuture<OptionalLong> decide(
            PrepareRecord record, int partition, long minCommitTimestamp, long deadlineNanos) {
        CompletableFuture<OptionalLong> result = new CompletableFuture<>();
        VoteTally tally = new VoteTally(record.participants().length);
        tally.add(new TransactionStatus.Prepared(minCommitTimestamp));
        int[] targets = Arrays.stream(record.participants())
                .limit(delegatesDecision(record, partition) ? DECIDER_COUNT : Integer.MAX_VALUE)
                .filter(participant -> participant != partition)
                .toArray();
        int[] outstandingCount = {targets.length};
        for (int participant : targets) {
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

    /** A partition is deleted only when it keeps no outcome and accepts no prepare, which is the state below a watermark. */
    CompletableFuture<TransactionStatus> fence(int partition, TransactionKey key, long deadlineNanos) {
        return view.getRouter()
                .callLeader(
                        partition,
                        TransactionMethods.FENCE,
                        new FenceRequest(partition, key),
                        deadlineNanos,
                        TransactionStatus::toRedirect)
                .exceptionallyCompose(error -> view.getMap().slots().isDeleted(partition)
                        ? CompletableFuture.completedFuture(new TransactionStatus.NoRecord())
                        : CompletableFuture.failedFuture(error));
    }
}
