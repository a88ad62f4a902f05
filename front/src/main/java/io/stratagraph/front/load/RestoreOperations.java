package io.stratagraph.front.load;

import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.backup.RestoreBatch;
import io.stratagraph.protocol.load.LoadResult;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.RestoreMarker;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.WriteOptions;
import io.stratagraph.transaction.WriteOptions.Duplicates;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** The operator commands of {@link RestoreBatch}. Each is one transaction that reads the {@link RestoreMarker}. */
public final class RestoreOperations {
    private static final VertexQuery ANY_VERTEX = new VertexQuery(List.of(), List.of(), true, List.of());

    private final TransactionManager transactions;

    private RestoreOperations(TransactionManager transactions) {
        this.transactions = transactions;
    }

    public static List<AdminOperation> create(TransactionManager transactions) {
        RestoreOperations operations = new RestoreOperations(transactions);
        return List.of(
                new AdminOperation(
                        RestoreBatch.STATUS_OPERATION,
                        Role.ADMIN,
                        (_, context) -> operations.updateMarker(context, (_, _) -> {})),
                new AdminOperation(
                        RestoreBatch.BEGIN_OPERATION,
                        Role.ADMIN,
                        (body, context) -> operations.beginRestore(context, decodeDigest(body))),
                new AdminOperation(
                        RestoreBatch.RESUME_OPERATION,
                        Role.ADMIN,
                        (body, context) -> operations.resumeRestore(context, decodeDigest(body))),
                new AdminOperation(
                        RestoreBatch.LOAD_OPERATION,
                        Role.ADMIN,
                        (body, context) -> operations.applyBatch(context, body, true)),
                new AdminOperation(
                        RestoreBatch.LOAD_UNIQUE_OPERATION,
                        Role.ADMIN,
                        (body, context) -> operations.applyBatch(context, body, false)),
                new AdminOperation(
                        RestoreBatch.END_OPERATION,
                        Role.ADMIN,
                        (body, context) -> operations.endRestore(context, decodeDigest(body))));
    }

    /** The client's own test for emptiness may be arbitrarily old. In an empty cluster, an earlier marker protects nothing. */
    private CompletableFuture<byte[]> beginRestore(RequestContext context, String digest) {
        return transactions.runWrite(context, transaction -> {
            GraphReader reader = transaction.getReader();
            RestoreMarker marker = new RestoreMarker(transaction);
            return marker.readDigest()
                    .thenCompose(_ -> reader.findVertices(reader.planSearch(ANY_VERTEX), 1))
                    .thenCompose(page -> page.collectItems(1))
                    .thenApply(vertices -> {
                        if (!vertices.isEmpty()) {
                            throw StratagraphException.invalidRequest(
                                    "The cluster is no longer empty, so this command restored no element; another restore or a client has written since it started");
                        }
                        marker.writeDigest(digest);
                        return new byte[0];
                    });
        });
    }

    private CompletableFuture<byte[]> resumeRestore(RequestContext context, String digest) {
        return updateMarker(context, (marker, storedDigest) -> {
            checkDigest(RestoreBatch.getStateId(storedDigest), RestoreBatch.getStateId(digest));
            marker.writeDigest(digest);
        });
    }

    /** Fails unless the cluster has the marker {@code digest}. */
    public static CompletableFuture<?> checkMarker(
            TransactionManager transactions, RequestContext context, String digest) {
        return new RestoreOperations(transactions)
                .updateMarker(context, (_, storedDigest) -> checkDigest(storedDigest, digest));
    }

    private CompletableFuture<byte[]> endRestore(RequestContext context, String digest) {
        return updateMarker(context, (marker, storedDigest) -> {
            if (!storedDigest.isEmpty()) {
                checkDigest(storedDigest, digest);
                marker.writeDigest("");
            }
        });
    }

    /** Returns the digest from before {@code update}. */
    private CompletableFuture<byte[]> updateMarker(RequestContext context, BiConsumer<RestoreMarker, String> update) {
        return transactions.runWrite(context, transaction -> {
            RestoreMarker marker = new RestoreMarker(transaction);
            return marker.readDigest().thenApply(storedDigest -> {
                update.accept(marker, storedDigest);
                return storedDigest.getBytes(StandardCharsets.UTF_8);
            });
        });
    }

    private CompletableFuture<byte[]> applyBatch(RequestContext context, byte[] body, boolean sharesClaims) {
        RestoreBatch batch = AdminOperation.decodeRequest(RestoreBatch.CODEC, body);
        RowsByKind rows = RowsByKind.of(batch.rows());
        WriteOptions options = RowWriter.chooseOptions(batch.rows().size())
                .withDuplicates(sharesClaims ? Duplicates.KEEP : Duplicates.KEEP_IF_UNCLAIMED);
        return BatchTransactions.runWrite(
                transactions,
                context,
                rows.wholeVertices().size() == 1 ? options.withoutPostingLimit() : options,
                transaction -> new RestoreMarker(transaction)
                        .readDigest()
                        .thenCompose(storedDigest -> {
                            checkDigest(storedDigest, batch.backupDigest());
                            return RowWriter.create(transaction, context.getMaxMemoryBytes())
                                    .restoreRows(rows, batch.isResumed());
                        })
                        .thenApply(_ -> LoadResult.CODEC.toBytes(LoadResult.EMPTY)));
    }

    private static void checkDigest(String storedDigest, String digest) {
        if (storedDigest.isEmpty() || !storedDigest.equals(digest)) {
            throw StratagraphException.invalidRequest(
                    "The cluster has no unfinished restore of backupDigest=%s; another command has finished or replaced it"
                            .formatted(digest));
        }
    }

    private static String decodeDigest(byte[] body) {
        String digest = new String(body, StandardCharsets.UTF_8);
        if (!digest.matches("\\p{XDigit}{64}")) {
            throw StratagraphException.invalidRequest("The request body must be a SHA-256 digest in hexadecimal");
        }
        return digest;
    }
}
