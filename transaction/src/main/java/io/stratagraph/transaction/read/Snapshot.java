package io.stratagraph.transaction.read;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored graph at one timestamp, without any transaction's buffered writes.
 *
 * <p>A batch is split by partition and sent to the replicas in parallel; results come back in the order of the keys.
 * The {@link ReadBatcher} combines the requests of all snapshots of a lane.
 */
public final class Snapshot {
    /** The work of reading a further page of a long list. */
    private static final int CONTINUATION_WORK_UNITS = 1024;

    /** Reading at the source takes a request per target, which costs more than it saves for a large frontier. */
    private static final int MAX_REVERSED_TARGET_COUNT = 256;

    private final ClusterView view;
    final ReadBatcher batcher;
    private final long timestamp;
    private final Schema schema;
    final SlotTable slots;
    private final ReadCounters counters;
    private RequestContext context;

    /** {@code view} must just have returned {@code timestamp}, so that its schema is the current one. */
    public Snapshot(
            ClusterView view, ReadBatcher batcher, long timestamp, RequestContext context, ReadCounters counters) {
        if (!view.isReady()) {
            throw StratagraphException.retryable("The cluster has no partitions yet");
        }
        this.view = view;
        this.batcher = batcher;
        this.timestamp = timestamp;
        this.schema = view.getMap().schema();
        this.slots = view.getMap().slots();
        this.context = context;
        this.counters = counters;
    }

    private Snapshot(Snapshot other) {
        this.view = other.view;
        this.batcher = other.batcher;
        this.timestamp = other.timestamp;
        this.schema = other.schema;
        this.slots = other.slots;
        this.context = other.context;
        this.counters = new ReadCounters();
    }

    public Snapshot withNewCounters() {
        return new Snapshot(this);
    }

    public long getTimestamp() {
        return timestamp;
    }

    public Schema getSchema() {
        return schema;
    }

    public int getPartitionCount() {
        return slots.getServingCount();
    }

    public ReadCounters getCounters() {
        return counters;
    }

    public RequestContext getContext() {
        return context;
    }

    public void setContext(RequestContext newContext) {
        context = newContext;
    }

    /** Returns a snapshot that includes every write acknowledged until now. */
    public CompletableFuture<Snapshot> openLatest() {
        return view.getSnapshotTimestamp().thenApply(latest -> new Snapshot(view, batcher, latest, context, counters));
    }

    /** Returns the snapshot at {@code otherTimestamp}. That may be the vote of a participant, which is no issued timestamp. */
    public Snapshot openAt(long otherTimestamp, RequestContext otherContext) {
        return new Snapshot(view, batcher, otherTimestamp, otherContext, new ReadCounters());
    }

    /** Returns, for each of {@code ids}, its record or null if it is absent or does not match. */
    public CompletableFuture<List<@Nullable VertexRecord>> readVertices(List<ElementId> ids, VertexQuery query) {
        return readRecords(ids, query, false);
    }

    /** Like {@link #readVertices}, for the first of {@code ids} that have a few MiB together, and at least for one. */
    public CompletableFuture<List<@Nullable VertexRecord>> readLeadingVertices(List<ElementId> ids, VertexQuery query) {
        return readRecords(ids, query, true).thenApply(records -> {
            int readCount = records.indexOf(VertexRecords.UNREAD_VERTEX);
            return readCount < 0 ? records : new ArrayList<>(records.subList(0, readCount));
        });
    }

    private CompletableFuture<List<@Nullable VertexRecord>> readRecords(
            List<ElementId> ids, VertexQuery query, boolean mayPostpone) {
        IdList keys = IdList.convertIds(ids);
        FrontFilters filters = FrontFilters.trySplit(query);
        return this.<@Nullable VertexRecord>readIds(
                keys,
                new ReadOperation.Vertices(filters == null ? query : filters.storageQuery(), List.of()),
                new VertexRecords(keys, query, filters, mayPostpone));
    }

    public CompletableFuture<List<Boolean>> testVertices(List<ElementId> ids, VertexQuery query) {
        if (PropertyFilter.hasLargeFilter(query.filters())) {
            return readVertices(ids, query)
                    .thenApply(records -> records.stream().map(Objects::nonNull).toList());
        }
        return readIds(
                IdList.convertIds(ids), new ReadOperation.Vertices(query, List.of()), new VertexMatches(ids.size()));
    }

    public CompletableFuture<List<byte[]>> readClaims(List<ClaimKey> keys) {
        FrontierRead<byte[]> read = FrontierRead.createForClaims(this, keys);
        read.readAllFromStorage();
        return read;
    }

    public CompletableFuture<List<Page<EdgeRecord>>> readEdges(List<ElementId> ids, AdjacencyQuery query) {
        return readAdjacency(ids, query, AdjacencyPage::edges);
    }

    /** Returns the first page of neighbors of each of {@code ids}, usually as {@link NeighborLists}. */
    public CompletableFuture<List<Page<ElementId>>> readNeighbors(List<ElementId> ids, AdjacencyQuery query) {
        if (query.neighbor() != null) {
            return readAdjacency(ids, query, AdjacencyPage::neighbors);
        }
        IdList keys = IdList.convertIds(ids);
        return readIds(
                keys,
                new ReadOperation.Adjacency(query, List.of(), null),
                new NeighborLists(keys, new ListReader<>(this, query, AdjacencyPage::neighbors)));
    }

    /** Returns the first page at each of {@code ids}, with the items that {@code itemsOf} selects. */
    public <T> CompletableFuture<List<Page<T>>> readAdjacency(
            List<ElementId> ids, AdjacencyQuery query, Function<AdjacencyPage, List<T>> itemsOf) {
        ElementId source = query.direction() == Direction.IN ? query.neighbor() : null;
        if (source != null && ids.size() <= MAX_REVERSED_TARGET_COUNT && hasEdgeOrder(query.labels())) {
            return Futures.collectAll(ids.stream()
                    .map(target -> readAtSource(source, target, query, itemsOf))
                    .toList());
        }
        return readPages(ids, new ListReader<>(this, query, itemsOf), null);
    }

    /** Reads the page at {@code cursor}, which is null or comes from the same query at any snapshot. */
    public CompletableFuture<AdjacencyPage> readAdjacencyPage(
            ElementId id, AdjacencyQuery query, byte @Nullable [] cursor) {
        return new ListReader<AdjacencyPage>(this, query, page -> List.of(page))
                .readPage(id, cursor)
                .thenCompose(first -> first.collectItems(1))
                .thenApply(List::getFirst);
    }

    /** Reads one page of {@code scan} from the partition at {@code servingIndex}, which is below {@link #getPartitionCount}. */
    public CompletableFuture<ReadResult> readPartition(int servingIndex, ReadOperation scan) {
        int partition = slots.getServingPartition(servingIndex);
        StratagraphException cancellation = context.getCancellation();
        return cancellation != null
                ? CompletableFuture.failedFuture(cancellation)
                : batcher.readScanPage(
                        new ReadRequest(
                                partition, view.getEpoch(timestamp), timestamp, scan, slots.getRange(partition)),
                        context);
    }

    /** Returns the number of edges with one of {@code labels}, or with any if that is empty. The result is null if some partition has no exact count. */
    public CompletableFuture<@Nullable Long> tryCountEdges(List<String> labels) {
        if (!view.getMap().featureVersion().hasEdgeCounts()) {
            return CompletableFuture.completedFuture(null);
        }
        getCounters().countRoundTrip();
        getCounters().keyReadCount += getPartitionCount();
        return Futures.collectAll(IntStream.range(0, getPartitionCount())
                        .mapToObj(partition -> readPartition(partition, new ReadOperation.EdgeCount(labels))
                                .thenApply(ReadResult.EdgeCount.class::cast))
                        .toList())
                .thenApply(parts -> parts.stream().anyMatch(part -> part.count() == null)
                        ? null
                        : parts.stream()
                                .mapToLong(part -> Objects.requireNonNull(part.count()))
                                .sum());
    }

    private boolean hasEdgeOrder(List<String> labels) {
        return schema.edgeOrders().stream().anyMatch(order -> labels.isEmpty() || labels.contains(order.label()));
    }

    /** Reads {@code incoming} from the outgoing halves: on an ordered label, only they are indexed by neighbor. */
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
                                page.summary(),
                                page.cursor())))
                .thenApply(List::getFirst);
    }

    <T> CompletableFuture<List<Page<T>>> readPages(
            List<ElementId> ids, ListReader<T> listReader, byte @Nullable [] cursor) {
        context.recordWork(cursor == null ? 0 : CONTINUATION_WORK_UNITS);
        IdList keys = IdList.convertIds(ids);
        return readIds(
                keys,
                new ReadOperation.Adjacency(listReader.query(), List.of(), cursor),
                new AdjacencyPages<>(keys, listReader, cursor));
    }

    private <V extends @Nullable Object> CompletableFuture<List<V>> readIds(
            IdList ids, ReadOperation operation, ResultColumn<V> results) {
        FrontierRead<V> read = new FrontierRead<>(this, ids, operation, results);
        CachedReads cache = batcher.findCache();
        if (cache == null || ids.isEmpty()) {
            read.readAllFromStorage();
        } else {
            cache.read(read);
        }
        return read;
    }
}
