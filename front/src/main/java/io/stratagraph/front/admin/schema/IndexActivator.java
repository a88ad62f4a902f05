package io.stratagraph.front.admin.schema;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.admin.BuildProgress;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.ReplicaStatus;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.protocol.storage.StorageMethods.EdgeOrderProgress;
import io.stratagraph.protocol.storage.StorageMethods.EdgeOrderRequest;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.transaction.ClaimBackfill;
import io.stratagraph.transaction.TransactionManager;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes building indexes to ready, one bounded step per call.
 *
 * <ol>
 *   <li>Index replicas build the postings by themselves. A partition serves their scan only once every write that was
 *       prepared without the index is resolved, so from then on all writes check types and maintain claims.
 *   <li>An existing value that does not fit the type fails the index.
 *   <li>For a unique index, transactions walk the postings in key order and claim each existing value. A value that
 *       another vertex has claimed is a duplicate, and duplicates fail the index.
 *   <li>The index becomes ready for snapshots after all of that, and replaces its predecessor. A failed index is
 *       dropped, and its predecessor stays.
 *   <li>The change is done when every partition has also moved its existing edges to the new edge orders.
 * </ol>
 *
 * <p>It also removes dropping indexes, once every partition has resolved the transactions that could read them. It
 * leaves rebuilds to the {@link IndexUpgrader}.
 */
public final class IndexActivator {

    private static final int MAX_NAMED_COUNT = 100;
    private static final long POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final ClusterView view;
    private final TransactionManager transactions;
    private final SchemaStore schemas;
    private final BuildSteps steps;
    private final boolean dropsFailedIndexes;

    /** How far the claims of one index have come: through the posting {@code cursor}, or nowhere if it is empty. */
    private record Backfill(
            int indexId, long recoveryEpoch, byte[] cursor, long postingCount, List<String> duplicates) {
        static final Codec<Backfill> CODEC = Codecs.forType(Backfill.class);
    }

    public IndexActivator(NodeRuntime runtime, ClusterView view, TransactionManager transactions) {
        this(runtime, view, transactions, true);
    }

    IndexActivator(NodeRuntime runtime, ClusterView view, TransactionManager transactions, boolean dropsFailedIndexes) {
        this.dropsFailedIndexes = dropsFailedIndexes;
        this.loop = runtime.getLoop();
        this.view = view;
        this.transactions = transactions;
        this.schemas = new SchemaStore(view);
        this.steps = new BuildSteps(runtime, view);
    }

    /** Performs one step. A step that fails may be repeated with the same {@code continuation}. */
    public CompletableFuture<BuildProgress> advance(byte[] continuation) {
        Backfill backfill = decodeContinuation(continuation);
        return schemas.read().thenCompose(schema -> {
            if (BuildSteps.hasRemovableDrops(schema)) {
                return finishDrops(schema, continuation);
            }
            List<IndexDefinition> building = schema.withoutRebuilds().indexes().stream()
                    .filter(IndexDefinition::isBuilding)
                    .toList();
            if (building.isEmpty()) {
                return pollEdgeOrders(schema.edgeOrders());
            }
            for (IndexDefinition index : building) {
                if (backfill != null && backfill.indexId() == index.id()) {
                    return claimNextBatch(index, backfill);
                }
            }
            return steps.getStatusesByShard().thenCompose(statuses -> advanceIfBuilt(building, statuses));
        });
    }

    private CompletableFuture<BuildProgress> pollEdgeOrders(List<EdgeOrder> orders) {
        long deadlineNanos = loop.getNanos() + REQUEST_TIMEOUT_NANOS;
        return Futures.collectAll(view.getMap().listServingPartitions().stream()
                        .map(partition -> view.getRouter()
                                .callLeader(
                                        partition.id(),
                                        StorageMethods.GET_EDGE_ORDER_PROGRESS,
                                        new EdgeOrderRequest(partition.id(), orders),
                                        deadlineNanos,
                                        EdgeOrderProgress::redirect))
                        .toList())
                .thenCompose(progresses -> {
                    int percent = progresses.stream()
                            .mapToInt(EdgeOrderProgress::percent)
                            .min()
                            .orElse(100);
                    return percent == 100
                            ? CompletableFuture.completedFuture(BuildProgress.of(true, "Nothing is building"))
                            : loop.delay(POLL_DELAY_NANOS)
                                    .thenApply(ignored -> BuildProgress.of(
                                            false, "Moving edges to the new order: %d%% done".formatted(percent)));
                });
    }

    private CompletableFuture<BuildProgress> finishDrops(Schema schema, byte[] continuation) {
        return steps.removeSettledDrops(schema)
                .thenCompose(
                        isSettled -> isSettled ? CompletableFuture.completedFuture(null) : loop.delay(POLL_DELAY_NANOS))
                .thenApply(ignored -> new BuildProgress(
                        false, "Dropping unique indexes: waiting for earlier transactions", List.of(), continuation));
    }

    private CompletableFuture<BuildProgress> advanceIfBuilt(
            List<IndexDefinition> building, List<List<ReplicaStatus>> statusesByShard) {
        long builtShardCount = BuildSteps.countBuiltShards(building, statusesByShard);
        if (builtShardCount < statusesByShard.size()) {
            String message = describeBuild(builtShardCount, statusesByShard);
            return loop.delay(POLL_DELAY_NANOS).thenApply(ignored -> BuildProgress.of(false, message));
        }
        KeyRanges mismatches = KeyRanges.ofTag(IndexKeys.TYPE_MISMATCH);
        return Futures.collectAll(building.stream()
                        .map(index -> steps.readCandidates(index, mismatches, MAX_NAMED_COUNT))
                        .toList())
                .thenCompose(postingsByIndex -> advanceIfTypesFit(building, postingsByIndex));
    }

    private CompletableFuture<BuildProgress> advanceIfTypesFit(
            List<IndexDefinition> building, List<List<byte[]>> mismatchesByIndex) {
        for (int i = 0; i < building.size(); i++) {
            IndexDefinition index = building.get(i);
            List<String> ids = mismatchesByIndex.get(i).stream()
                    .map(posting -> Postings.formatElementId(index, posting))
                    .distinct()
                    .toList();
            if (!ids.isEmpty()) {
                String detail = "index=%s was not added: %s %s have a value that does not fit type=%s%s: %s"
                        .formatted(
                                index.getName(),
                                formatCount(ids.size()),
                                index.coversEdges() ? "edges" : "vertices",
                                index.formatTypes(),
                                index.isComposite() && !index.coversEdges()
                                        ? ", or several values of one property"
                                        : "",
                                ids);
                return dropFailedIndex(index, StratagraphException.invalidRequest(detail));
            }
        }
        List<IndexDefinition> plainIndexes =
                building.stream().filter(index -> !index.unique()).toList();
        IndexDefinition first = building.getFirst();
        return plainIndexes.isEmpty()
                ? claimNextBatch(
                        first, new Backfill(first.id(), view.getMap().recovery().epoch(), new byte[0], 0, List.of()))
                : markReady(plainIndexes);
    }

    private static String describeBuild(long builtShardCount, List<List<ReplicaStatus>> statusesByShard) {
        long postingCount = statusesByShard.stream()
                .flatMap(List::stream)
                .mapToLong(ReplicaStatus::scannedPostingCount)
                .sum();
        return "Building postings: %d of %d shards are done, and the other replicas have read %d%s"
                .formatted(
                        builtShardCount,
                        statusesByShard.size(),
                        postingCount,
                        statusesByShard.contains(List.of()) ? "; a shard has no running replica" : "");
    }

    private CompletableFuture<BuildProgress> claimNextBatch(IndexDefinition index, Backfill backfill) {
        return steps.readClaimBatch(index, backfill.cursor())
                .thenCompose(batch -> transactions
                        .runWrite(
                                loop.getNanos() + REQUEST_TIMEOUT_NANOS,
                                transaction -> ClaimBackfill.claimValues(transaction, index, batch.postings()))
                        .thenCompose(progress -> finishBatch(index, backfill, batch, progress)));
    }

    private CompletableFuture<BuildProgress> finishBatch(
            IndexDefinition index, Backfill backfill, BuildSteps.ClaimBatch batch, ClaimBackfill.Progress progress) {
        if (backfill.recoveryEpoch() != view.getMap().recovery().epoch()) {
            // Old disks may lack claims behind the cursor, even if no other partition has noticed a loss.
            return CompletableFuture.completedFuture(BuildProgress.of(
                    false, "Claiming the unique values of %s again after a restart".formatted(index.getName())));
        }
        Set<String> duplicates = new LinkedHashSet<>(backfill.duplicates());
        int finishedCount = progress.finishedCount();
        progress.duplicates()
                .forEach(duplicate -> duplicates.add("value '%.200s' on vertices %s and %s"
                        .formatted(duplicate.value(), duplicate.owner(), duplicate.vertex())));
        if (!batch.endsBackfill(finishedCount) && duplicates.size() < MAX_NAMED_COUNT) {
            Backfill next = new Backfill(
                    index.id(),
                    backfill.recoveryEpoch(),
                    batch.postings().get(finishedCount - 1),
                    backfill.postingCount() + finishedCount,
                    List.copyOf(duplicates));
            return CompletableFuture.completedFuture(new BuildProgress(
                    false,
                    "Claiming the unique values of %s: %d are done".formatted(index.getName(), next.postingCount()),
                    List.of(),
                    Backfill.CODEC.toBytes(next)));
        }
        if (duplicates.isEmpty()) {
            return markReady(List.of(index));
        }
        List<String> named = duplicates.stream().limit(MAX_NAMED_COUNT).toList();
        return dropFailedIndex(
                index,
                StratagraphException.constraintViolation("unique index=%s was not added: it has %s duplicates:\n  %s"
                        .formatted(index.getName(), formatCount(named.size()), String.join("\n  ", named))));
    }

    private CompletableFuture<BuildProgress> markReady(List<IndexDefinition> finished) {
        List<String> names = finished.stream().map(IndexDefinition::getName).toList();
        return steps.markReady(finished).thenApply(_ -> BuildProgress.of(false, "Ready: " + String.join(", ", names)));
    }

    private CompletableFuture<BuildProgress> dropFailedIndex(IndexDefinition failed, StratagraphException error) {
        CompletableFuture<?> drop =
                dropsFailedIndexes ? steps.dropFailedIndex(failed) : CompletableFuture.completedFuture(null);
        return drop.thenApply(
                _ -> new BuildProgress(false, "Failed: " + failed.getName(), List.of(error.getMessage()), new byte[0]));
    }

    private static String formatCount(int count) {
        return count == MAX_NAMED_COUNT ? "at least " + count : String.valueOf(count);
    }

    private static @Nullable Backfill decodeContinuation(byte[] continuation) {
        try {
            return continuation.length == 0 ? null : Backfill.CODEC.fromBytes(continuation);
        } catch (MalformedDataException e) {
            throw StratagraphException.invalidRequest("Malformed continuation: " + e.getMessage());
        }
    }
}
