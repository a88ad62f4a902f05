package io.stratagraph.transaction;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Repeats a commit while one of its partitions is being handed over, from the same snapshot and by the current cluster map. It is for
 * transactions that nobody can run again.
 */
record ReroutedCommit(
        EventLoop loop, ClusterView view, long deadlineNanos, Supplier<CompletableFuture<CommitResult>> attempt) {
    /** Lets the other participants learn of the abort, so that the next attempt does not meet its locks. */
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long MIN_ATTEMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    CompletableFuture<CommitResult> runAttempts() {
        return attempt.get().thenCompose(result -> {
            CompletableFuture<CommitResult> unchanged = CompletableFuture.completedFuture(result);
            if (!(result instanceof CommitResult.Aborted abort)
                    || abort.reason() != AbortReason.WRONG_PARTITION
                    || deadlineNanos - loop.getNanos() < RETRY_DELAY_NANOS + MIN_ATTEMPT_NANOS) {
                return unchanged;
            }
            return loop.delay(RETRY_DELAY_NANOS)
                    .thenCompose(_ -> view.getTimestamp())
                    .handle((_, error) -> error == null)
                    .thenCompose(hasMap -> hasMap ? runAttempts() : unchanged);
        });
    }
}
