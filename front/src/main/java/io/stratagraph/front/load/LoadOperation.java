package io.stratagraph.front.load;

import io.stratagraph.front.server.AdminOperation;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.front.transaction.GraphTransaction;
import io.stratagraph.front.transaction.TransactionManager;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Applies one {@link LoadBatch} in one transaction. The commit checks endpoints, unique values and index types, and
 * replicates and indexes the writes, exactly as for a Gremlin request.
 */
public final class LoadOperation {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private LoadOperation() {}

    public static AdminOperation create(TransactionManager transactions) {
        return new AdminOperation(LoadBatch.OPERATION, Role.WRITE, request -> applyBatch(transactions, request));
    }

    private static CompletableFuture<byte[]> applyBatch(TransactionManager transactions, byte[] request) {
        LoadBatch batch = AdminOperation.decodeRequest(LoadBatch.CODEC, request);
        RowGroups rows = RowGroups.of(batch.rows());
        RowMerger merger = new RowMerger(batch.replacesSingleValues());
        return runWrite(
                transactions,
                transaction ->
                        new RowWriter(transaction).mergeRows(rows, merger).thenApply(LoadResult.CODEC::toBytes));
    }

    static CompletableFuture<byte[]> runWrite(
            TransactionManager transactions, Function<GraphTransaction, CompletableFuture<byte[]>> body) {
        return transactions.runWrite(transactions.getLoop().getNanos() + TIMEOUT.toNanos(), body);
    }
}
