package io.stratagraph.front.load;

import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadResult;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.TransactionManager;
import java.util.concurrent.CompletableFuture;

/**
 * Applies one {@link LoadBatch} in one transaction. The commit checks endpoints, unique values and index types, and
 * replicates and indexes the writes, exactly as for a Gremlin request.
 */
public final class LoadOperation {

    private LoadOperation() {}

    public static AdminOperation create(TransactionManager transactions) {
        return new AdminOperation(
                LoadBatch.OPERATION, Role.WRITE, (request, context) -> applyBatch(transactions, request, context));
    }

    private static CompletableFuture<byte[]> applyBatch(
            TransactionManager transactions, byte[] request, RequestContext context) {
        LoadBatch batch = AdminOperation.decodeRequest(LoadBatch.CODEC, request);
        RowsByKind rows = RowsByKind.of(batch.rows());
        RowMerger merger = new RowMerger(batch.replacesSingleValues());
        return BatchTransactions.runWrite(
                transactions,
                context,
                RowWriter.chooseOptions(batch.rows().size()),
                transaction -> RowWriter.create(transaction, context.getMaxMemoryBytes())
                        .mergeRows(rows, merger)
                        .thenApply(LoadResult.CODEC::toBytes));
    }
}
