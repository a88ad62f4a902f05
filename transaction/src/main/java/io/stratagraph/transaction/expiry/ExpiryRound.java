package io.stratagraph.transaction.expiry;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.ExpiryPredicates;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.protocol.expiry.ExpiryMethods;
import io.stratagraph.protocol.expiry.ExpiryMethods.ExpiryScan;
import io.stratagraph.protocol.expiry.ExpiryMethods.ScanRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.RestoreMarker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans a part of one partition at one snapshot, and removes the expired elements in batches, one batch at a time.
 *
 * <p>A batch of edges commits from the snapshot of the scan, and has its incoming halves in one partition. The scan therefore
 * continues until it can fill a batch per partition, or the snapshot is getting old.
 */
final class ExpiryRound {
    private static final Logger LOG = LoggerFactory.getLogger(ExpiryRound.class);

    private static final long MAX_SCAN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_FOUND_COUNT = 4096;
    private static final int MAX_FOUND_BYTES = 4 << 20;
    private static final int VERTEX_BATCH_SIZE = 32;

    /** A batch that fails is split to isolate the cause. This bounds the cost if all parts fail, as after a change of leader. */
    private static final int MAX_SPLIT_COUNT = 16;

    private final ExpirySweeper sweeper;
    private final int partition;
    private final GraphTransaction scanTransaction;
    private final long nowMillis;
    private final Consumer<ElementId> markListener;
    private final List<ElementId> vertices = new ArrayList<>();
    private final Map<Integer, List<EdgeRecord>> edgesByTargetPartition = new TreeMap<>();

    private byte @Nullable [] nextCursor;
    private int examinedCount;
    private int foundCount;
    private long foundBytes;
    private int removedCount;
    private int splitCount;

    /** {@code markListener} receives each vertex that was marked and still has to be dropped. */
    ExpiryRound(
            ExpirySweeper sweeper,
            int partition,
            GraphTransaction scanTransaction,
            long nowMillis,
            Consumer<ElementId> markListener) {
        this.sweeper = sweeper;
        this.partition = partition;
        this.scanTransaction = scanTransaction;
        this.nowMillis = nowMillis;
        this.markListener = markListener;
    }

    /** Removes nothing during a restore, whose edges need their vertices. */
    CompletableFuture<Void> removeExpired(ElementType element, byte[] cursor) {
        List<ExpiryRule> rules = scanTransaction.getSchema().findExpiryRules(element);
        if (rules.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return new RestoreMarker(scanTransaction)
                .readDigest()
                .thenCompose(digest -> {
                    if (!digest.isEmpty()) {
                        throw StratagraphException.retryable("A restore is unfinished");
                    }
                    return scanPages(rules, cursor, sweeper.loop.getNanos() + MAX_SCAN_NANOS);
                })
                .thenCompose(_ -> element == ElementType.VERTEX
                        ? removeBatches(createBatches(List.of(vertices), VERTEX_BATCH_SIZE), this::removeVertices)
                        : removeBatches(
                                createBatches(edgesByTargetPartition.values(), sweeper.options.edgeBatchSize()),
                                this::removeEdges));
    }

    /** Returns null if the scan reached the end. */
    byte @Nullable [] getNextCursor() {
        return nextCursor;
    }

    int getExaminedCount() {
        return examinedCount;
    }

    int getRemovedCount() {
        return removedCount;
    }

    private CompletableFuture<Void> scanPages(List<ExpiryRule> rules, byte[] cursor, long endNanos) {
        long timestamp = scanTransaction.getTimestamp();
        ScanRequest request = new ScanRequest(
                partition, sweeper.view.getEpoch(timestamp), timestamp, new ExpiryScan(rules, nowMillis, cursor));
        int maxFoundCount = Math.min(
                MAX_FOUND_COUNT,
                sweeper.options.edgeBatchSize() * sweeper.view.getMap().slots().getServingCount());
        return sweeper.view
                .getRouter()
                .callLeader(
                        partition,
                        ExpiryMethods.SCAN,
                        request,
                        scanTransaction.getContext().getDeadlineNanos(),
                        ReadResult::toRedirect)
                .thenCompose(page -> {
                    addPage(page);
                    return nextCursor == null
                                    || foundCount >= maxFoundCount
                                    || foundBytes >= MAX_FOUND_BYTES
                                    || sweeper.loop.getNanos() - endNanos >= 0
                            ? CompletableFuture.completedFuture(null)
                            : scanPages(rules, nextCursor, endNanos);
                });
    }

    private void addPage(ReadResult result) {
        switch (result) {
            case ReadResult.VertexScan page -> {
                page.vertices().forEach(vertex -> vertices.add(vertex.id()));
                countPage(page.vertices().size(), page.examinedCount(), page.cursor());
            }
            case ReadResult.EdgeScan page -> {
                ByteWriter encoded = new ByteWriter();
                for (EdgeRecord edge : page.edges()) {
                    int target = sweeper.view
                            .getMap()
                            .getPartitionOfSlot(edge.key().inVertex().getSlot());
                    edgesByTargetPartition
                            .computeIfAbsent(target, _ -> new ArrayList<>())
                            .add(edge);
                    EdgeRecord.CODEC.encode(encoded, edge);
                }
                foundBytes += encoded.getSize();
                countPage(page.edges().size(), page.examinedCount(), page.cursor());
            }
            case ReadResult.Refused refused -> throw new StratagraphException(refused.code(), refused.detail());
            default ->
                throw new IllegalStateException(
                        "A scan returned type=" + result.getClass().getSimpleName());
        }
    }

    private void countPage(int pageFoundCount, int pageExaminedCount, byte @Nullable [] cursor) {
        foundCount += pageFoundCount;
        examinedCount += pageExaminedCount;
        nextCursor = cursor;
        sweeper.metrics.examinedElements.increment(pageExaminedCount);
    }

    /** The order is random, so that an unavailable partition does not always precede the same batches. */
    private <T> Deque<List<T>> createBatches(Collection<List<T>> lists, int batchSize) {
        List<List<T>> batches = new ArrayList<>();
        lists.forEach(
                list -> list.stream().gather(Gatherers.windowFixed(batchSize)).forEach(batches::add));
        Collections.shuffle(batches, sweeper.loop.getRandom());
        return new ArrayDeque<>(batches);
    }

    private <T> CompletableFuture<Void> removeBatches(
            Deque<List<T>> batches, Function<List<T>, CompletableFuture<Void>> remover) {
        List<T> batch = batches.pollFirst();
        if (batch == null) {
            return CompletableFuture.completedFuture(null);
        }
        return Futures.callSafely(() -> remover.apply(batch))
                .exceptionally(error -> {
                    splitFailedBatch(batch, error, batches);
                    return null;
                })
                .thenComposeAsync(
                        _ -> removeBatches(batches, remover), task -> sweeper.loop.execute(WorkClass.BACKGROUND, task));
    }

    /** Leaves a single element to the next pass. Throws {@code error} unless a smaller batch may avoid it. */
    private <T> void splitFailedBatch(List<T> batch, Throwable error, Deque<List<T>> batches) {
        boolean isTooLarge = RemovalTransactions.isTooLarge(error);
        if (!isTooLarge && (!RemovalTransactions.isConflict(error) || ++splitCount > MAX_SPLIT_COUNT)) {
            throw new CompletionException(Futures.unwrap(error));
        }
        if (batch.size() > 1) {
            batches.addLast(batch.subList(0, batch.size() / 2));
            batches.addLast(batch.subList(batch.size() / 2, batch.size()));
        } else if (isTooLarge) {
            LOG.warn(
                    "Cannot remove an expired element of partition={}: {}",
                    partition,
                    Futures.unwrap(error).getMessage());
        }
    }

    private CompletableFuture<Void> removeEdges(List<EdgeRecord> edges) {
        GraphTransaction transaction = sweeper.transactions.beginAtSnapshot(scanTransaction);
        edges.forEach(transaction::removeEdge);
        return sweeper.transactions.commit(transaction).thenRun(() -> {
            removedCount += edges.size();
            sweeper.metrics.removedEdges.increment(edges.size());
        });
    }

    /** Marks a single vertex whose few edges are too large for one transaction. */
    private CompletableFuture<Void> removeVertices(List<ElementId> ids) {
        return removeVertices(ids, sweeper.options.maxAtomicDegree())
                .exceptionallyCompose(error -> ids.size() == 1 && RemovalTransactions.isTooLarge(error)
                        ? removeVertices(ids, 0)
                        : CompletableFuture.failedFuture(error));
    }

    /** Reads {@code ids} again at a new snapshot, so that few concurrent writes conflict. */
    private CompletableFuture<Void> removeVertices(List<ElementId> ids, int maxDegree) {
        List<ElementId> markedIds = new ArrayList<>();
        return RemovalTransactions.runOnce(
                        sweeper.transactions,
                        transaction -> selectExpired(transaction, ids)
                                .thenCompose(expiredIds -> dropOrMark(transaction, expiredIds, maxDegree, markedIds)))
                .thenAccept(droppedCount -> {
                    removedCount += droppedCount + markedIds.size();
                    sweeper.metrics.removedVertices.increment(droppedCount);
                    markedIds.forEach(markListener);
                });
    }

    /** The commit validates the times that this reads. */
    private CompletableFuture<List<ElementId>> selectExpired(GraphTransaction transaction, List<ElementId> ids) {
        List<ExpiryRule> rules = transaction.getSchema().findExpiryRules(ElementType.VERTEX);
        VertexQuery query = new VertexQuery(
                List.of(),
                List.of(),
                true,
                rules.stream().map(ExpiryRule::property).distinct().toList());
        GraphReader reader = transaction.getReader();
        return reader.readVertices(ids, query)
                .thenApply(records -> records.stream()
                        .filter(Objects::nonNull)
                        .filter(vertex -> rules.stream()
                                .anyMatch(rule -> ExpiryPredicates.isExpiredVertex(rule, vertex, nowMillis)))
                        .map(VertexRecord::id)
                        .toList());
    }

    /** Drops those of {@code ids} that have few edges, and returns their number. Marks the others and adds them to {@code markedIds}. */
    private CompletableFuture<Integer> dropOrMark(
            GraphTransaction transaction, List<ElementId> ids, int maxDegree, List<ElementId> markedIds) {
        return Futures.collectAll(Arrays.stream(Direction.values())
                        .map(direction -> transaction
                                .getPrefetchReader()
                                .countEdges(
                                        ids,
                                        AdjacencyQuery.of(
                                                direction, List.of(), maxDegree + 1, AdjacencyQuery.Output.COUNT)))
                        .toList())
                .thenApply(degrees -> {
                    for (int index = 0; index < ids.size(); index++) {
                        if (Math.max(degrees.getFirst()[index], degrees.getLast()[index]) > maxDegree) {
                            transaction.markVertex(ids.get(index), false);
                            markedIds.add(ids.get(index));
                        } else {
                            transaction.dropVertex(ids.get(index));
                        }
                    }
                    return ids.size() - markedIds.size();
                });
    }
}
