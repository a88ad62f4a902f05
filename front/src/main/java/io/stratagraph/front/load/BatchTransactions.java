package io.stratagraph.front.load;

import io.stratagraph.front.memory.MemoryCharges;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.WriteOptions;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs the transaction of a batch, and charges its buffered writes to the request before they are committed. */
final class BatchTransactions {
    private BatchTransactions() {}

    static <T> CompletableFuture<T> runWrite(
            TransactionManager transactions,
            RequestContext context,
            WriteOptions options,
            Function<GraphTransaction, CompletableFuture<T>> body) {
        long[] chargedBytes = {0};
        return transactions.runWrite(
                context,
                options,
                transaction -> body.apply(transaction).thenApply(result -> {
                    long byteCount =
                            MemoryCharges.limitCharge(context.getMaxMemoryBytes(), transaction.estimateRetainedBytes());
                    if (byteCount > chargedBytes[0]) {
                        context.reserveMemory(byteCount - chargedBytes[0]);
                        chargedBytes[0] = byteCount;
                    }
                    return result;
                }));
    }
}
