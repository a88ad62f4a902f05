package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.EdgeTest;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.util.iterator.IteratorUtils;
import org.jspecify.annotations.Nullable;

/**
 * The adjacency lists and degrees that a request has read, by query and vertex, and their batch loading.
 *
 * <p>Invariant: a cached result reflects every write of the transaction. A change of an edge evicts the results at
 * both of its ends. The neighbors of a dropped vertex are unknown, so its edges are filtered out when a list is
 * iterated, and the results that cannot be corrected that way (counts and limited lists) are evicted.
 */
final class AdjacencyCache {
    private static final int MAX_CACHED_ITEMS = 500_000;

    /** Bounds the items in the pages after the first of each list. */
    private static final int MAX_LATER_ITEMS = 100_000;

    /** The results of one query: a {@code Long}, or the first {@link CachedPage}. */
    private static final class QueryResults {
        final Map<ElementId, Object> byVertex = new HashMap<>();
        final BatchSize batchSize = new BatchSize();
        /** Set once drops evict these results, which would waste each read-ahead. */
        boolean isVolatile;
    }

    /** The edges that a result depends on; a null {@code neighbor} means any. */
    private record Range(
            ElementId vertex, Direction direction, @Nullable ElementId neighbor) {}

    private final TransactionGraph graph;
    private final TransactionBridge bridge;
    private final ElementCache elements;
    private final Map<AdjacencyQuery, QueryResults> resultsByQuery = new HashMap<>();
    /** The queries that have a result for a range, so that an eviction does not visit every query. */
    private final Map<Range, List<QueryResults>> resultsByRange = new HashMap<>();

    private long cachedItemCount;
    private int laterItemCount;

    AdjacencyCache(TransactionGraph graph, TransactionBridge bridge, ElementCache elements) {
        this.graph = graph;
        this.bridge = bridge;
        this.elements = elements;
    }

    /** Serves {@code query}, which is one of those of {@code request}. */
    long countEdges(StoredVertex vertex, AdjacencyQuery query, AdjacencyRequest request) {
        return (Long) getResult(vertex, query, request);
    }

    /** Serves {@code query}, which is one of those of {@code request}. */
    Iterator<? extends Element> getAdjacent(StoredVertex vertex, AdjacencyQuery query, AdjacencyRequest request) {
        CachedPage<?> firstPage = (CachedPage<?>) getResult(vertex, query, request);
        if (query.output() == AdjacencyQuery.Output.NEIGHBORS) {
            Iterator<StoredVertex> neighbors = firstPage.iterate((id, prefetchGroup, index) ->
                    elements.getVertex((ElementId) id).joinPrefetchGroup(prefetchGroup, index));
            // As on TinkerGraph and the executor, a neighbor that is dropped from now on stays in the list.
            int droppedCount = graph.getDroppedVertexCount();
            return droppedCount == 0
                    ? neighbors
                    : IteratorUtils.filter(neighbors, neighbor -> neighbor.getDropIndex() >= droppedCount);
        }
        Iterator<StoredEdge> edges = firstPage.iterate((record, prefetchGroup, index) -> {
            StoredEdge edge = elements.getEdge((EdgeRecord) record);
            edge.markReadRegistered();
            StoredVertex neighbor =
                    elements.getVertex(getNeighbor(record, query)).joinPrefetchGroup(prefetchGroup, index);
            edge.setEndpoints(query.direction(), vertex, neighbor);
            return edge;
        });
        return bridge.isReadOnly() ? edges : IteratorUtils.filter(edges, edge -> !edge.isRemoved());
    }

    private static ElementId getNeighbor(Object item, AdjacencyQuery query) {
        return item instanceof EdgeRecord edge
                ? edge.key().getVertex(query.direction().getOpposite())
                : (ElementId) item;
    }

    void evictEndpoints(EdgeKey edge) {
        for (Direction half : Direction.values()) {
            evictRange(new Range(edge.getVertex(half), half, null));
            evictRange(new Range(edge.getVertex(half), half, edge.getVertex(half.getOpposite())));
        }
    }

    void handleVertexDrop(ElementId vertex) {
        evictRange(new Range(vertex, Direction.OUT, null));
        evictRange(new Range(vertex, Direction.IN, null));
        resultsByQuery.forEach((query, results) -> {
            if (query.output() == AdjacencyQuery.Output.COUNT || query.limit() != AdjacencyQuery.NO_LIMIT) {
                results.isVolatile = true;
                results.byVertex.clear();
            }
        });
    }

    void clear() {
        resultsByQuery.clear();
        resultsByRange.clear();
        cachedItemCount = 0;
        laterItemCount = 0;
    }

    /** Reads the edges between each of {@code pairs} in one batch, as {@code mergeE} will ask for them. */
    void loadPairs(List<EdgeLookup> pairs) {
        List<List<?>> lists = bridge.read(reader -> Futures.collectAll(pairs.stream()
                .map(pair -> readResults(reader, List.of(pair.outVertex()), pair.toQuery()))
                .toList()));
        PrefetchGroup prefetchGroup = new PrefetchGroup();
        for (int index = 0; index < pairs.size(); index++) {
            putResult(
                    pairs.get(index).toQuery(),
                    pairs.get(index).outVertex(),
                    lists.get(index).getFirst(),
                    prefetchGroup);
        }
    }

    /** Caches {@code result}, a count or a page whose vertices then join {@code prefetch group}. */
    private void putResult(AdjacencyQuery query, ElementId vertex, Object result, PrefetchGroup prefetchGroup) {
        Object cached = result;
        if (result instanceof Page<?> page) {
            cachedItemCount += page.items().size();
            cached = new CachedPage<>(
                    graph,
                    page,
                    (members, item) -> members.add(getNeighbor(item, query)),
                    this::tryReserveLaterItems,
                    prefetchGroup);
        }
        QueryResults results = resultsByQuery.computeIfAbsent(query, _ -> new QueryResults());
        results.byVertex.put(vertex, cached);
        cachedItemCount++;
        if (!bridge.isReadOnly()) {
            resultsByRange
                    .computeIfAbsent(new Range(vertex, query.direction(), query.neighbor()), _ -> new ArrayList<>(1))
                    .add(results);
        }
    }

    private boolean tryReserveLaterItems(int itemCount) {
        if (laterItemCount + itemCount > MAX_LATER_ITEMS) {
            return false;
        }
        laterItemCount += itemCount;
        return true;
    }

    private void evictRange(Range range) {
        List<QueryResults> holders = resultsByRange.remove(range);
        if (holders != null) {
            holders.forEach(results -> results.byVertex.remove(range.vertex()));
        }
    }

    private Object getResult(StoredVertex vertex, AdjacencyQuery query, AdjacencyRequest request) {
        ElementId id = vertex.getId();
        QueryResults results = resultsByQuery.get(query);
        Object cached = results == null ? null : results.byVertex.get(id);
        Object result = cached != null ? cached : loadWithPrefetchGroup(vertex, query, request);
        if (!bridge.isReadOnly()) {
            boolean isEmpty = result instanceof CachedPage<?> firstPage ? firstPage.isEmpty() : result.equals(0L);
            @SuppressWarnings("unchecked")
            List<EdgeRecord> edges = query.output() == AdjacencyQuery.Output.EDGES
                    ? ((CachedPage<EdgeRecord>) result).getItems()
                    : List.of();
            bridge.enqueue(
                    transaction -> transaction.registerListRead(id, query, request.laterFilters(), isEmpty, edges));
        }
        return result;
    }

    /** Reads all directions of {@code request} together: separate prefetch groups would double in number with each hop. */
    private Object loadWithPrefetchGroup(StoredVertex missed, AdjacencyQuery missedQuery, AdjacencyRequest request) {
        if (cachedItemCount > MAX_CACHED_ITEMS) {
            clear();
        }
        QueryResults results = resultsByQuery.computeIfAbsent(missedQuery, _ -> new QueryResults());
        // The starts of a loop have not passed the guard at the end of its body.
        VertexQuery guard = mayPassGuard(missed.getId(), request.guard()) ? request.guard() : null;
        List<ElementId> ids = missed.selectBatch(
                results.isVolatile ? 1 : results.batchSize.get(),
                id -> !results.byVertex.containsKey(id) && mayPassGuard(id, guard));
        results.batchSize.recordBatch(ids.size());
        graph.getBudget().charge(ids.size());
        List<AdjacencyQuery> queries = request.queries();
        List<List<?>> lists = bridge.read(reader -> Futures.collectAll(
                queries.stream().map(query -> readResults(reader, ids, query)).toList()));
        PrefetchGroup prefetchGroup = new PrefetchGroup();
        for (int index = 0; index < ids.size(); index++) {
            for (int half = 0; half < queries.size(); half++) {
                putResult(queries.get(half), ids.get(index), lists.get(half).get(index), prefetchGroup);
            }
        }
        return Objects.requireNonNull(results.byVertex.get(missed.getId()));
    }

    private boolean mayPassGuard(ElementId id, @Nullable VertexQuery guard) {
        StoredVertex vertex = guard == null ? null : elements.findVertex(id);
        return guard == null || vertex == null || vertex.mayMatch(guard);
    }

    private static CompletableFuture<List<?>> readResults(
            GraphReader reader, List<ElementId> ids, AdjacencyQuery query) {
        return switch (query.output()) {
            case COUNT ->
                reader.countEdges(ids, query)
                        .thenApply(counts -> Arrays.stream(counts).boxed().toList());
            case NEIGHBORS -> reader.readNeighbors(ids, query).thenApply(pages -> pages);
            case EDGES -> reader.readEdgeCandidates(ids, query, EdgeTest.NONE).thenApply(pages -> pages);
        };
    }
}
