package io.stratagraph.storage.metadata;

import io.stratagraph.model.StratagraphException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Holds a recovery that has found a loss until the operator accepts it. Performs no I/O. */
final class LossConsent {
    private List<Integer> lostPartitions = List.of();
    private CompletableFuture<Void> consent = CompletableFuture.completedFuture(null);

    /** Completes when it is known whether the running attempt needs the operator. */
    private CompletableFuture<Void> verdict = CompletableFuture.completedFuture(null);

    void beginCheck() {
        if (verdict.isDone()) {
            verdict = new CompletableFuture<>();
        }
    }

    /** Reports that there is no loss, or that the partitions have stored the consent. */
    void endCheck() {
        verdict.complete(null);
    }

    CompletableFuture<Void> waitForConsent(List<Integer> partitions) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        lostPartitions = partitions;
        consent = result;
        verdict.complete(null);
        return result;
    }

    /** Returns the partitions whose loss awaited consent when the check ended, and gives it if they are all accepted. */
    CompletableFuture<List<Integer>> reviewLoss(List<Integer> acceptedPartitions) {
        if (!verdict.isDone()) {
            // The command may have ended by then, and its consent with it.
            return verdict.thenApply(_ -> lostPartitions);
        }
        List<Integer> partitions = lostPartitions;
        if (!partitions.isEmpty() && acceptedPartitions.containsAll(partitions)) {
            endWait();
            consent.complete(null);
        }
        return CompletableFuture.completedFuture(partitions);
    }

    /** Fails a waiting attempt, whose reports are outdated. */
    void cancelWait(String reason) {
        if (!consent.isDone()) {
            endWait();
            consent.completeExceptionally(StratagraphException.retryable(reason));
        }
    }

    private void endWait() {
        lostPartitions = List.of();
        beginCheck();
    }
}
