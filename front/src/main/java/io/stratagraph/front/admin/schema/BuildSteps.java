package io.stratagraph.front.admin.schema;

import io.stratagraph.front.admin.index.ReplicaClient;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.PostingScan;
import io.stratagraph.protocol.index.ReplicaStatus;
import io.stratagraph.protocol.transaction.CommonCommit;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.transaction.search.IndexClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The idempotent steps of building and dropping an index, for {@link IndexActivator} and {@link IndexUpgrader}. */
final class BuildSteps {
    private static final int CLAIM_BATCH_SIZE = 1024;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** Consecutive value postings. {@code isLast} says that the index had no further ones. */
    record ClaimBatch(List<byte[]> postings, boolean isLast) {
        boolean endsBackfill(int finishedCount) {
            return isLast && finishedCount == postings.size();
        }
    }

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final SchemaStore schemas;
    private final IndexClient indexClient;
    private final ReplicaClient replicas;

    BuildSteps(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
        this.schemas = new SchemaStore(view);
        this.indexClient = new IndexClient(runtime, view);
        this.replicas = new ReplicaClient(runtime, view);
    }

    /** Returns the statuses of the replicas that respond. One that is down for the cluster gets no schema, and is left out. */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    CompletableFuture<List<List<ReplicaStatus>>> getStatusesByShard() {
        return view.callAcrossLeaders(MetadataProtocol.GET_STATUS, null).thenCompose(status -> {
            List<String> downNames = status.reports().stream()
                    .filter(ClusterStatus.NodeReport::isDown)
                    .map(report -> report.node().name())
                    .toList();
            return Futures.collectAll(view.getMap().shards().stream()
                    .map(shard -> replicas.getStatuses(shard, downNames))
                    .toList());
        });
    }

    /** Counts the shards that have a running replica, and whose running replicas have built all {@code indexes}. */
    static long countBuiltShards(List<IndexDefinition> indexes, List<List<ReplicaStatus>> statusesByShard) {
        List<Integer> indexIds = indexes.stream().map(IndexDefinition::id).toList();
        return statusesByShard.stream()
                .filter(statuses -> !statuses.isEmpty()
                        && statuses.stream()
                                .allMatch(status -> status.builtIndexIds().containsAll(indexIds)))
                .count();
    }

    CompletableFuture<List<byte[]>> readCandidates(IndexDefinition index, KeyRanges ranges, int count) {
        return view.getTimestamp()
                .thenCompose(timestamp -> indexClient.readCandidates(index, ranges, timestamp, count, MAX_BATCH_BYTES));
    }

    /** Returns the next value postings after {@code cursor}. */
    CompletableFuture<ClaimBatch> readClaimBatch(IndexDefinition index, byte[] cursor) {
        return readCandidates(index, KeyRanges.ALL_VALUES.getRemainder(cursor, false), CLAIM_BATCH_SIZE)
                .thenApply(postings -> new ClaimBatch(
                        postings,
                        postings.size() < CLAIM_BATCH_SIZE
                                && postings.stream()
                                                .mapToLong(posting -> posting.length)
                                                .sum()
                                        < MAX_BATCH_BYTES));
    }

    /** Makes those of {@code finished} that are still building ready, in place of the indexes that they follow. */
    CompletableFuture<?> markReady(List<IndexDefinition> finished) {
        return view.getTimestamp()
                .thenCompose(timestamp -> markClaimsComplete(finished).thenApply(_ -> timestamp))
                .thenCompose(timestamp -> updateIndexes(indexes -> {
                    for (IndexDefinition index : finished) {
                        int position = indexes.indexOf(index);
                        if (position >= 0) {
                            indexes.set(position, index.withReadyTimestamp(timestamp));
                            indexes.subList(0, position)
                                    .removeIf(replaced -> replaced.scope().equals(index.scope()));
                        }
                    }
                }));
    }

    /** A commit above the ready timestamp of a unique index tells a recovery that the partition has the claims of its build. */
    private CompletableFuture<Void> markClaimsComplete(List<IndexDefinition> finished) {
        if (finished.stream().noneMatch(IndexDefinition::unique)) {
            return CompletableFuture.completedFuture(null);
        }
        return new CommonCommit(runtime, view).tryCommit().thenAccept(isCommitted -> {
            if (!isCommitted) {
                throw StratagraphException.retryable(
                        "A partition did not record the end of the build of a unique index");
            }
        });
    }

    /**
     * Also keeps the unique indexes that {@code failed} was to replace, in place of their non-unique successors. A dropping one
     * becomes ready again, since writes have maintained it throughout.
     */
    CompletableFuture<?> dropFailedIndex(IndexDefinition failed) {
        return view.getTimestamp()
                .thenCompose(timestamp -> schemas.updateWithDroppingIndexes((schema, dropping) -> {
                    List<IndexDefinition> indexes = new ArrayList<>(schema.indexes());
                    if (!indexes.remove(failed)) {
                        return schema;
                    }
                    Stream.concat(schema.indexes().stream(), dropping.stream())
                            .filter(replaced -> !replaced.isBuilding() && replaced.overlapsUniqueIndex(failed))
                            .forEach(replaced -> {
                                Predicate<IndexDefinition> isVersion =
                                        index -> index.scope().equals(replaced.scope());
                                indexes.removeIf(isVersion.and(index -> !index.unique()));
                                if (indexes.stream().noneMatch(isVersion)) {
                                    indexes.add(replaced.withReadyTimestamp(timestamp));
                                }
                            });
                    return schema.withIndexes(indexes);
                }));
    }

    /** Removes the dropping indexes of {@code schema}, or returns false while a transaction may still read them. */
    CompletableFuture<Boolean> removeSettledDrops(Schema schema) {
        return Futures.collectAll(view.getMap().listServingPartitions().stream()
                        .map(partition -> testSettled(partition.id(), schema))
                        .toList())
                .thenCompose(settled -> settled.contains(false)
                        ? CompletableFuture.completedFuture(false)
                        : schemas.removeDroppingIndexes(schema).thenApply(_ -> true));
    }

    static boolean hasRemovableDrops(Schema schema) {
        return schema.indexes().stream().anyMatch(IndexDefinition::isDropping)
                && schema.listNeededDroppingIndexes().isEmpty();
    }

    /** A partition refuses a scan as retryable until it has resolved every transaction of an earlier schema. */
    private CompletableFuture<Boolean> testSettled(int partitionId, Schema schema) {
        PostingScan scan = new PostingScan(runtime, view, partitionId, schema.version(), List.of());
        return scan.readPage(1).handle((page, error) -> {
            scan.close();
            if (error == null || isRetryable(error)) {
                return error == null;
            }
            throw new CompletionException(Futures.unwrap(error));
        });
    }

    static boolean isRetryable(Throwable error) {
        return Futures.unwrap(error) instanceof StratagraphException refusal
                && refusal.getCode() == ErrorCode.RETRYABLE;
    }

    private CompletableFuture<Schema> updateIndexes(Consumer<List<IndexDefinition>> change) {
        return schemas.update(schema -> {
            List<IndexDefinition> indexes = new ArrayList<>(schema.indexes());
            change.accept(indexes);
            return indexes.equals(schema.indexes()) ? schema : schema.withIndexes(indexes);
        });
    }
}
