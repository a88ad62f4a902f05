package io.stratagraph.front.load;

import io.stratagraph.protocol.load.LoadResult;
import io.stratagraph.front.server.AdminOperation;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.front.transaction.GraphTransaction;
import io.stratagraph.front.transaction.TransactionManager;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
        LoadBatch batch = LoadBatch.fromBytes(request);
        long deadlineNanos = transactions.getLoop().getNanos() + TIMEOUT.toNanos();
        return transactions
                .runWrite(deadlineNanos, transaction -> writeBatch(transaction, batch))
                .thenApply(LoadResult.CODEC::toBytes);
    }

    private static CompletableFuture<LoadResult> writeBatch(GraphTransaction transaction, LoadBatch batch) {
        List<LoadRow.VertexRow> vertices = new ArrayList<>();
        List<VertexRecord> wholeVertices = new ArrayList<>();
        List<EdgeRecord> suppliedEdges = new ArrayList<>();
        List<EdgeRecord> generatedEdges = new ArrayList<>();
        for (LoadRow row : batch.rows()) {
            switch (row) {
                case LoadRow.VertexRow vertex -> vertices.add(vertex);
                case LoadRow.WholeVertexRow(VertexRecord vertex) -> wholeVertices.add(vertex);
                case LoadRow.EdgeRow(EdgeRecord edge) ->
                    (edge.key().supplied() ? suppliedEdges : generatedEdges).add(edge);
            }
        }
        RowMerger merger = new RowMerger(batch.replacesSingleValues());
        RowWriter writer = new RowWriter(transaction, merger);
        return writer.writeVertices(vertices)
                .thenCompose(result -> writer.addAbsentVertices(wholeVertices)
                .thenCompose(_ -> writer.writeSuppliedEdges(suppliedEdges))
                .thenCompose(_ -> writer.writeGeneratedEdges(generatedEdges)).thenApply(_ -> result));
    }
}
