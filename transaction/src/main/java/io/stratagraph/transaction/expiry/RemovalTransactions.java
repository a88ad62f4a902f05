package io.stratagraph.transaction.expiry;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.AbortedException;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.WriteOptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Runs transactions in the background class. They are not retried, and never share a commit with a client's write. */
final class RemovalTransactions {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private RemovalTransactions() {}

    /** Runs {@code body} on a new snapshot, and commits its writes. */
    static <T> CompletableFuture<T> runOnce(
            TransactionManager transactions, Function<GraphTransaction, CompletableFuture<T>> body) {
        return runOnce(transactions, "", body);
    }

    /** Like the other overload, on behalf of {@code userName}. */
    static <T> CompletableFuture<T> runOnce(
            TransactionManager transactions, String userName, Function<GraphTransaction, CompletableFuture<T>> body) {
        RequestContext context = transactions.createContext(
                WorkClass.BACKGROUND, transactions.getLoop().getNanos() + TIMEOUT_NANOS);
        context.setUserName(userName);

        return transactions
                .begin(GraphTransaction.Mode.WRITE, WriteOptions.REMOVAL, context)
                .thenCompose(transaction -> body.apply(transaction)
                        .thenCompose(result -> transactions.commit(transaction).thenApply(_ -> result)))
                .whenComplete((_, _) -> context.close());
    }

    static boolean isConflict(Throwable error) {
        return Futures.unwrap(error) instanceof AbortedException aborted && aborted.isConflict();
    }

    /** A removal is invalid only if it exceeds a limit. */
    static boolean isTooLarge(Throwable error) {
        return Futures.unwrap(error) instanceof StratagraphException refusal
                && refusal.getCode() == ErrorCode.INVALID_REQUEST;
    }
}
