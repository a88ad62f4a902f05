package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.TransactionStatus.Aborted;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.graph.SearchValidation;
import io.stratagraph.storage.partition.lock.LockManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Validates the searches of one prepare against applied commits, in as many tasks as that takes. */
final class SearchCheck {
    /** Ends a validation that does not catch up with the commits. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LeaderTerm term;
    private final SearchValidation validation;
    private final long deadlineNanos;
    private CompletableFuture<Boolean> lastSlice = CompletableFuture.completedFuture(false);

    SearchCheck(LeaderTerm term, List<SearchCondition> searches, long startTimestamp) {
        this.term = term;
        this.validation = term.state.getGraph().getSearchMatcher().startValidation(searches, startTimestamp);
        this.deadlineNanos = term.getNanos() + TIMEOUT_NANOS;
    }

    /** Returns true if no applied commit adds a match. Otherwise runs {@code rejection} now, or {@code retry} in a later task. */
    boolean tryPass(Runnable retry, Consumer<Aborted> rejection) {
        if (!hasFailed() && !validation.isCurrent()) {
            lastSlice = !isExpired()
                    ? Futures.callSafely(validation::testNextSlice)
                    : CompletableFuture.failedFuture(StratagraphException.retryable(
                            "testing the commits since its snapshot took longer than timeoutMillis="
                                    + TimeUnit.NANOSECONDS.toMillis(TIMEOUT_NANOS)));
        }
        if (hasFailed()) {
            rejection.accept(
                    lastSlice.isCompletedExceptionally()
                            ? describeFailure(lastSlice.exceptionNow())
                            : LockManager.ADDED_MATCH_CONFLICT);
        } else if (lastSlice.isDone() && validation.isCurrent()) {
            return true;
        } else {
            lastSlice.whenComplete((_, _) -> term.context.loop().execute(WorkClass.COMMIT, retry));
        }
        return false;
    }

    boolean isExpired() {
        return term.getNanos() - deadlineNanos >= 0;
    }

    /** A conflict cannot be ruled out, and the client's remedy is the same. */
    private Aborted describeFailure(Throwable failure) {
        return new Aborted(
                AbortReason.CONFLICT,
                "Partition=%d cannot validate the searches of the transaction: %s"
                        .formatted(
                                term.state.getPartition(),
                                failure instanceof StratagraphException known ? known.getDetail() : failure.toString()),
                null);
    }

    private boolean hasFailed() {
        return lastSlice.isCompletedExceptionally() || lastSlice.getNow(false);
    }
}
