package io.stratagraph.front.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.VertexAnswers;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stored graph at one timestamp, without any transaction's buffered writes.
 *
 * <p>A batch is split by partition and sent to the leaders in parallel; results come back in the order of the keys.
 * The {@link ReadBatcher} combines the requests of all snapshots of a lane.
 */
final class Snapshot {
    /** A larger batch takes several round trips, so that no request holds up a storage node's event loop for long. */
    private static final int MAX_KEYS_PER_PARTITION = 512;

    private static final int MIN_BATCH_LIMIT = 2048;

    /** Reading at the source takes a request per target, which costs more than it saves for a large frontier. */
    private static final int MAX_REVERSED_TARGET_COUNT = 256;

    private final ClusterView view;
    private final ReadBatcher batcher;
    private final long timestamp;
    private final Schema schema;
    private final int partitionCount;
    private final ReadCounters counters;
    private RequestContext context;

    /** {@code view} must just have returned {@code timestamp}, so that its schema is the current one. */
    Snapshot(ClusterView view, ReadBatcher batcher, long timestamp, RequestContext context, ReadCounters counters) {
        if (!view.isReady()) {
            throw StratagraphException.retryable("The cluster has no partitions yet");
        }
        this.view = view;
        this.batcher = batcher;
        this.timestamp = timestamp;
        this.schema = view.getMap().schema();
        this.partitionCount = view.getMap().getPartitionCount();
        this.context = context;
        this.counters = counters;
    }

    long getTimestamp() {
        return timestamp;
    }

    Schema getSchema() {
        return schema;
    }

    int getPartitionCount() {
        return partitionCount;
    }

    ReadCounters getCounters() {
        return counters;
    }

    RequestContext getContext() {
        return context;
    }

    void setContext(RequestContext newContext) {
        context = newContext;
    }

    /** Returns a snapshot that includes every write acknowledged until now. */
    CompletableFuture<Snapshot> openLatest() {
        return view.getSnapshotTimestamp().thenApply(latest -> new Snapshot(view, batcher, latest, context, counters));
    }

    /** Returns, for each of {@code ids}, its record or null if it is absent or does not match. */
    CompletableFuture<List<@Nullable VertexRecord>> readVertices(List<ElementId> ids, VertexQuery query) {
        BiFunction<ByteReader, ElementId, @Nullable VertexRecord> answerReader = VertexAnswers::readRecord;
        return readBatch(ids, new ReadOperation.Vertices(query, List.of()), answerReader);
    }

    CompletableFuture<List<Boolean>> testVertices(List<ElementId> ids, VertexQuery query) {
        return readBatch(ids, new ReadOperation.Vertices(query, List.of()), (reader, _) -> reader.readBoolean());
    }

    CompletableFuture<List<byte[]>> readClaims(List<ClaimKey> keys) {
        return readBatch(keys, new ReadOperation.Claims(List.of()), (reader, _) -> reader.readBytes());
    }

    CompletableFuture<List<Page<EdgeRecord>>> readEdges(List<ElementId> ids, AdjacencyQuery query) {
        return readAdjacency(ids, query, AdjacencyPage::edges);
    }

    /** Returns the first page at each of {@code ids}, with the items that {@code itemsOf} selects. */
    <T> CompletableFuture<List<Page<T>>> readAdjacency(
            List<ElementId> ids, AdjacencyQuery query, Function<AdjacencyPage, List<T>> itemsOf) {
        ElementId source = query.direction() == Direction.IN ? query.neighbor() : null;
        if (source != null && ids.size() <= MAX_REVERSED_TARGET_COUNT && hasEdgeOrder(query.labels())) {
            return Futures.collectAll(ids.stream()
                    .map(target -> readAtSource(source, target, query, itemsOf))
                    .toList());
        }
        return readPages(ids, query, null, itemsOf);
    }

    /** Sends one request to the leader of {@code partition}, and fails if the leader refuses it. */
    CompletableFuture<ReadResult> readPartition(int partition, ReadOperation operation) {
        return batcher.readAlone(
                        new ReadRequest(partition, view.getEpoch(timestamp), timestamp, operation),
                        context.getDeadlineNanos())
                .thenApply(FrontierRead::requireServed);
    }

    private boolean hasEdgeOrder(List<String> labels) {
        return schema.edgeOrders().stream().anyMatch(order -> labels.isEmpty() || labels.contains(order.label()));
    }

    /** Answers {@code incoming} from the outgoing halves: on an ordered label, only they are indexed by neighbor. */
    private <T> CompletableFuture<Page<T>> readAtSource(
            ElementId source, ElementId target, AdjacencyQuery incoming, Function<AdjacencyPage, List<T>> itemsOf) {
        AdjacencyQuery outgoing = new AdjacencyQuery(
                Direction.OUT,
                incoming.labels(),
                target,
                incoming.filters(),
                incoming.order(),
                incoming.limit(),
                incoming.output(),
                incoming.propertyKeys());
        return readAdjacency(
                        List.of(source),
                        outgoing,
                        page -> itemsOf.apply(new AdjacencyPage(
                                page.count(),
                                Collections.nCopies(page.neighbors().size(), source),
                                page.edges(),
                                page.cursor())))
                .thenApply(List::getFirst);
    }

    private <T> CompletableFuture<List<Page<T>>> readPages(
            List<ElementId> ids,
            AdjacencyQuery query,
            byte @Nullable [] cursor,
            Function<AdjacencyPage, List<T>> itemsOf) {
        return readBatch(ids, new ReadOperation.Adjacency(query, List.of(), cursor), (reader, id) -> {
            AdjacencyPage page = AdjacencyPage.CODEC.decode(reader);
            byte[] nextCursor = page.cursor();
            return new Page<>(
                    itemsOf.apply(page),
                    nextCursor == null
                            ? null
                            : () -> readPages(List.of(id), query, nextCursor, itemsOf)
                                    .thenApply(List::getFirst));
        });
    }

    private <K, V extends @Nullable Object> CompletableFuture<List<V>> readBatch(
            List<K> keys, ReadOperation operation, BiFunction<ByteReader, K, V> answerReader) {
        int keyCount = keys.size();
        if (keyCount == 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        int maxBatchSize = Math.max(MIN_BATCH_LIMIT, MAX_KEYS_PER_PARTITION * partitionCount);
        if (keyCount > maxBatchSize) {
            return readBatch(keys.subList(0, maxBatchSize), operation, answerReader)
                    .thenCompose(head -> readBatch(keys.subList(maxBatchSize, keyCount), operation, answerReader)
                            .thenApply(tail -> {
                                List<V> values = new ArrayList<>(keyCount);
                                values.addAll(head);
                                values.addAll(tail);
                                return values;
                            }));
        }
        StratagraphException cancellation = context.getCancellation();
        if (cancellation != null) {
            return CompletableFuture.failedFuture(cancellation);
        }
        context.recordWork(keyCount);
        counters.roundTripCount++;
        counters.keyReadCount += keyCount;
        FrontierRead<K, V> read =
                new FrontierRead<>(keys, timestamp, context.getDeadlineNanos(), operation, answerReader);
        read.start(batcher, partitionCount);
        return read;
    }
}
