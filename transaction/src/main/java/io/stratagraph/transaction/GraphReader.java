package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.NumberSummary;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.transaction.search.SearchOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Batch reads of a transaction: its snapshot with its own writes applied. Results are in the order of the keys.
 *
 * <p>In a read-only transaction, queries go to storage as they are. In a write transaction, edges are always whole,
 * and so is a vertex if the query names any key; the keys decide which read conditions a registering reader adds. The
 * value of a claim is always registered. So is a search; see {@link VertexFinder}.
 */
public final class GraphReader {
    /** Storage sorts by reading all edges of a vertex once per few hundred results, which is quadratic without a bound. */
    private static final int MAX_STORAGE_SORT_LIMIT = 2048;

    private static final int FIRST_EDGE_PAGE_SIZE = 16;

    private final Snapshot snapshot;
    private final VertexFinder finder;
    private final @Nullable WriteState state;

    /** Null if this reader registers nothing. */
    private final @Nullable ReadSet reads;

    GraphReader(Snapshot snapshot, VertexFinder finder, @Nullable WriteState state, boolean registersReads) {
        this.snapshot = snapshot;
        this.finder = finder;
        this.state = state;
        this.reads = state != null && registersReads ? state.reads() : null;
    }

    public boolean hasSnapshotIsolation() {
        return reads != null && reads.getIsolation() == Isolation.SNAPSHOT;
    }

    /** Returns each vertex, or null if it is absent or does not match. {@code query} must return records. */
    public CompletableFuture<List<@Nullable VertexRecord>> readVertices(List<ElementId> ids, VertexQuery query) {
        if (state == null) {
            return snapshot.readVertices(ids, query);
        }
        registerVertices(ids, query);
        return state.readVertices(ids, query);
    }

    /** Returns whether each vertex exists and matches. {@code query} must not return records. */
    public CompletableFuture<List<Boolean>> testVertices(List<ElementId> ids, VertexQuery query) {
        if (state == null) {
            return snapshot.testVertices(ids, query);
        }
        registerVertices(ids, query);

        if (query.labels().isEmpty()
                && query.filters().isEmpty()
                && state.assumptions().tryAssumeExpected(ids)) {
            return CompletableFuture.completedFuture(Collections.nCopies(ids.size(), true));
        }
        return state.readVertices(ids, query)
                .thenApply(records -> records.stream().map(Objects::nonNull).toList());
    }

    /**
     * Like {@link #readEdges}, for a caller that applies the order and the limit again: with a limit above {@link
     * #MAX_STORAGE_SORT_LIMIT}, it may ignore both.
     */
    public CompletableFuture<List<Page<EdgeRecord>>> readEdgeCandidates(
            List<ElementId> ids, AdjacencyQuery query, EdgeTest laterFilters) {
        return readEdges(ids, removeCostlySort(query), laterFilters);
    }

    /** Returns the first page of edges at each vertex. The output of {@code query} must be {@code EDGES}. */
    public CompletableFuture<List<Page<EdgeRecord>>> readEdges(List<ElementId> ids, AdjacencyQuery query) {
        return readEdges(ids, query, EdgeTest.NONE);
    }

    /** Like the other overload, for a caller that discards the edges that fail {@code laterFilters}. */
    private CompletableFuture<List<Page<EdgeRecord>>> readEdges(
            List<ElementId> ids, AdjacencyQuery query, EdgeTest laterFilters) {
        if (state == null) {
            return snapshot.readEdges(ids, query);
        }
        return new EdgeOverlay(state).readEdges(ids, query).thenApply(pages -> {
            for (int index = 0; reads != null && index < pages.size(); index++) {
                reads.addEdgesRead(ids.get(index), query, laterFilters, pages.get(index));
            }
            return pages;
        });
    }

    /** Returns the first page of neighbors of each vertex. The output of {@code query} must be {@code NEIGHBORS}. */
    public CompletableFuture<List<Page<ElementId>>> readNeighbors(List<ElementId> ids, AdjacencyQuery query) {
        return readNeighbors(ids, query, EdgeTest.NONE);
    }

    /** Like the other overload, for a caller that discards the neighbors whose edges fail {@code laterFilters}. */
    public CompletableFuture<List<Page<ElementId>>> readNeighbors(
            List<ElementId> ids, AdjacencyQuery query, EdgeTest laterFilters) {
        if (state == null) {
            return snapshot.readNeighbors(ids, query);
        }
        Direction otherEnd = query.direction().getOpposite();
        return readEdges(ids, query, laterFilters)
                .thenApply(pages -> pages.stream()
                        .map(page -> page.mapPages(edges -> edges.stream()
                                .map(edge -> edge.key().getVertex(otherEnd))
                                .toList()))
                        .toList());
    }

    /** Returns the number of edges at each vertex. The output of {@code query} must be {@code COUNT}. */
    public CompletableFuture<long[]> countEdges(List<ElementId> ids, AdjacencyQuery query) {
        if (state != null && !state.writes().isEmpty()) {
            return readEdges(ids, query)
                    .thenCompose(pages -> new EdgeCounter(pages.stream()
                                    .map(page -> page.mapPages(edges -> List.of(edges.size())))
                                    .toList())
                            .countEdges());
        }
        CompletableFuture<long[]> result = snapshot.readAdjacency(ids, query, page -> List.of(page.count()))
                .thenCompose(pages -> new EdgeCounter(pages).countEdges());
        ReadSet readSet = reads;
        return readSet == null
                ? result
                : result.thenApply(counts -> {
                    for (int index = 0; index < counts.length; index++) {
                        readSet.addListRead(ids.get(index), query, EdgeTest.NONE, null, counts[index] == 0, List.of());
                    }
                    return counts;
                });
    }

    /** Returns the summary at each vertex of the {@linkplain AdjacencyQuery#getSummarizedKey summarized key} of {@code query}. */
    public CompletableFuture<List<NumberSummary>> summarizeEdges(List<ElementId> ids, AdjacencyQuery query) {
        ReadSet readSet = reads;
        if (readSet == null || !hasSnapshotIsolation()) {
            return readSummaries(ids, query);
        }
        // A summary without values may be the look-up of an upsert, like a count of 0 edges with that key.
        AdjacencyQuery edgesWithKey = new AdjacencyQuery(
                query.direction(),
                query.labels(),
                query.neighbor(),
                Stream.concat(
                                Stream.of(PropertyFilter.of(
                                        Objects.requireNonNull(query.getSummarizedKey()), Operator.EXISTS, true)),
                                query.filters().stream())
                        .toList(),
                null,
                AdjacencyQuery.NO_LIMIT,
                query.output(),
                query.propertyKeys());
        return readSummaries(ids, query).thenApply(summaries -> {
            for (int index = 0; index < ids.size(); index++) {
                if (summaries.get(index).isUniform() && summaries.get(index).getMin() == null) {
                    readSet.addListRead(ids.get(index), edgesWithKey, EdgeTest.NONE, null, true, List.of());
                }
            }
            return summaries;
        });
    }

    private CompletableFuture<List<NumberSummary>> readSummaries(List<ElementId> ids, AdjacencyQuery query) {
        if (state == null || state.writes().isEmpty()) {
            registerAdjacency(ids, query);
            return snapshot.readAdjacency(ids, query, page -> List.of(Objects.requireNonNull(page.summary())))
                    .thenCompose(pages -> summarizePages(pages, NumberSummary::addAll));
        }
        String key = Objects.requireNonNull(query.getSummarizedKey());
        return readEdges(ids, query)
                .thenCompose(pages -> summarizePages(
                        pages,
                        (summary, edge) -> summary.addValue(edge.properties().get(key))));
    }

    private static <T> CompletableFuture<List<NumberSummary>> summarizePages(
            List<Page<T>> firstPages, BiConsumer<NumberSummary, T> accumulator) {
        List<CompletableFuture<NumberSummary>> summaries = new ArrayList<>(firstPages.size());
        for (Page<T> firstPage : firstPages) {
            NumberSummary summary = new NumberSummary();
            summaries.add(firstPage
                    .visitPages(items -> {
                        items.forEach(item -> accumulator.accept(summary, item));
                        return true;
                    })
                    .thenApply(_ -> summary));
        }
        return Futures.collectAll(summaries);
    }

    /** Returns the whole edge, or null, for each of the ids that clients see. */
    public CompletableFuture<List<@Nullable EdgeRecord>> readEdgesById(List<?> clientIds) {
        return findEdgeKeys(clientIds)
                .thenCompose(keys -> snapshot.getCounters()
                        .countAsOneRoundTrip(() -> Futures.collectAll(keys.stream()
                                .map(key -> key == null
                                        ? CompletableFuture.completedFuture(List.<EdgeRecord>of())
                                        : readEdge(key))
                                .toList())))
                .thenApply(results -> {
                    List<@Nullable EdgeRecord> edges = new ArrayList<>(results.size());
                    results.forEach(result -> edges.add(result.isEmpty() ? null : result.getFirst()));
                    return edges;
                });
    }

    /** Chooses indexes or a scan for the edges that have one of {@code labels}, or any label if that is empty, and match {@code filters}. */
    public EdgeSearch planEdgeSearch(List<String> labels, List<PropertyFilter> filters) {
        return EdgeSearch.planSearch(snapshot, labels, filters, null);
    }

    /** Like the other overload, but the search may omit the edges that fail one of {@code disjunctions}. */
    public EdgeSearch planEdgeSearch(
            List<String> labels, List<PropertyFilter> filters, List<Disjunction> disjunctions) {
        return EdgeSearch.planSearch(snapshot, new VertexQuery(labels, filters, true, null), disjunctions);
    }

    /**
     * Like {@link #planEdgeSearch} for a prefix of the results in {@code order}. Returns null in a write transaction, if no index yields that
     * order, and if one of {@code disjunctions} promises fewer candidates.
     */
    public @Nullable EdgeSearch planOrderedEdgeSearch(
            List<String> labels, List<PropertyFilter> filters, PropertyOrder order, List<Disjunction> disjunctions) {
        EdgeSearch search = EdgeSearch.planSearch(snapshot, labels, filters, new SearchOrder(order, false));
        return state == null
                        && search.isOrdered()
                        && !planEdgeSearch(labels, filters, disjunctions).isUnion()
                ? search
                : null;
    }

    /** Returns whether {@code key} is a property of a ready edge index for each of {@code labels}, or for all labels if there are none. */
    public boolean hasEdgeIndex(List<String> labels, String key) {
        return (labels.isEmpty() ? List.of(IndexDefinition.ANY_LABEL) : labels)
                .stream()
                        .allMatch(label -> snapshot.getSchema().indexes().stream()
                                .anyMatch(index -> index.coversEdges()
                                        && index.acceptsLabel(label)
                                        && index.properties().contains(key)
                                        && index.isReadyAt(snapshot.getTimestamp())));
    }

    /** See {@link Snapshot#tryCountEdges}. The result is also null in a write transaction, which must validate what it counts. */
    public CompletableFuture<@Nullable Long> tryCountEdges(List<String> labels) {
        return state == null ? snapshot.tryCountEdges(labels) : CompletableFuture.completedFuture(null);
    }

    /** Plans and runs a search for edges; see {@link #planEdgeSearch}. */
    public CompletableFuture<Page<EdgeRecord>> findEdges(List<String> labels, List<PropertyFilter> filters) {
        registerEdgeSearch(labels, filters);
        return findEdgesWithoutGuard(planEdgeSearch(labels, filters), FIRST_EDGE_PAGE_SIZE);
    }

    /** Runs {@code search}, for a caller that decides whether to {@link #registerEdgeSearch}. {@code expectedCount} sizes the first page from an index. */
    public CompletableFuture<Page<EdgeRecord>> findEdgesWithoutGuard(EdgeSearch search, int expectedCount) {
        if (state == null) {
            return finder.findStoredEdges(search, expectedCount);
        }
        return new EdgeOverlay(state)
                .findEdges(finder, search, expectedCount)
                .thenApply(page -> page.mapPages(edges -> {
                    if (reads != null) {
                        edges.forEach(
                                edge -> reads.addQueryRead(ReadSet.createEdgeCondition(edge.key(), Direction.OUT)));
                    }
                    return edges;
                }));
    }

    /** Chooses a claim, an index or a scan for {@code query}, which must return records. */
    public VertexSearch planSearch(VertexQuery query) {
        return planSearch(query, List.of());
    }

    /** Like the other overload, but the search may omit the vertices that fail one of {@code disjunctions}, and return more keys. */
    public VertexSearch planSearch(VertexQuery query, List<Disjunction> disjunctions) {
        return finder.planSearch(query, disjunctions);
    }

    /**
     * Returns a search that yields {@code order}, or null if the caller should sort the result of {@link #planSearch}.
     *
     * @param isLimited whether the caller needs only a prefix of the results
     */
    public @Nullable VertexSearch planOrderedSearch(VertexQuery query, PropertyOrder order, boolean isLimited) {
        return finder.planAccessPath(query, new SearchOrder(order, false), isLimited);
    }

    /** Like the other overload for a prefix of the results, but returns null too if one of {@code disjunctions} promises fewer candidates. */
    public @Nullable VertexSearch planOrderedSearch(
            VertexQuery query, SearchOrder order, List<Disjunction> disjunctions) {
        boolean prefersUnion = !disjunctions.isEmpty()
                && planSearch(query, disjunctions).getCostRank()
                        < planSearch(query).getCostRank();
        return prefersUnion ? null : finder.planAccessPath(query, order, true);
    }

    /** Returns a superset of the ids of the matches of {@code search}, which must {@linkplain VertexSearch#usesClaims use claims}. */
    public CompletableFuture<Set<ElementId>> findOwnerIds(VertexSearch search) {
        return finder.findOwnerIds(search);
    }

    /** Makes the searches of a write for one of {@code values} of {@code key} need no read of their own. Each must have an equality key. */
    public CompletableFuture<?> prefetchOwners(List<String> labels, String key, Collection<?> values) {
        return finder.prefetchOwners(labels, key, values);
    }

    /** Makes the same searches of a write need no read of their own, if they have few results. None of them may be a scan. */
    public CompletableFuture<?> prefetchResults(List<VertexSearch> searches, List<EdgeSearch> edgeSearches) {
        return finder.prefetchResults(searches, edgeSearches);
    }

    /** Returns whether there are {@code labels}, and storage keeps the edges of each sorted by {@code key}. */
    public boolean hasEdgeOrder(List<String> labels, String key) {
        return !labels.isEmpty()
                && labels.stream()
                        .allMatch(label -> snapshot.getSchema().edgeOrders().contains(new EdgeOrder(label, key)));
    }

    /** Plans {@code g.call('search', parameters)}, whose results are whole records. */
    public VertexSearch planTermSearch(Map<?, ?> parameters) {
        return finder.planTermSearch(parameters);
    }

    /** Returns the vertices that match {@code query}, which must return records, through a claim, an index or a scan. */
    public CompletableFuture<Page<VertexRecord>> findVertices(VertexQuery query, int expectedCount) {
        return findVertices(planSearch(query), expectedCount);
    }

    /** Guards the creation of a vertex that {@code search} could find. A unique claim is its own guard. */
    public void registerVertexSearch(VertexSearch search) {
        if (!search.parts.isEmpty()) {
            search.parts.forEach(this::registerVertexSearch);
        } else if (reads != null && !search.usesClaims()) {
            reads.getUpsertGuard().vertexSearches.addSearch(search.query.labels(), search.query.filters());
        }
    }

    /** Guards the creation of an edge that {@code search} could find. */
    public void registerEdgeSearch(EdgeSearch search) {
        search.listParts().forEach(part -> registerEdgeSearch(part.labels, part.filters));
    }

    /** Guards the creation of an edge that {@link #findEdges} could find with these arguments. */
    public void registerEdgeSearch(List<String> labels, List<PropertyFilter> filters) {
        if (reads != null) {
            reads.getUpsertGuard().edgeSearches.addSearch(labels, filters);
        }
    }

    /** Runs {@code search}. {@code expectedCount} sizes the first page and does not limit the result. */
    public CompletableFuture<Page<VertexRecord>> findVertices(VertexSearch search, int expectedCount) {
        CompletableFuture<Page<VertexRecord>> firstPage = finder.findVertices(search, expectedCount);
        ReadSet readSet = reads;
        if (readSet == null) {
            return firstPage;
        }
        registerVertexSearch(search);
        return firstPage.thenApply(page -> page.mapPages(vertices -> {
            vertices.forEach(vertex -> readSet.addVertexRead(vertex.id(), search.query));
            return vertices;
        }));
    }

    private AdjacencyQuery removeCostlySort(AdjacencyQuery query) {
        PropertyOrder order = query.order();
        if (order == null || query.limit() <= MAX_STORAGE_SORT_LIMIT) {
            return query;
        }
        return hasEdgeOrder(query.labels(), order.key())
                ? query
                : new AdjacencyQuery(
                        query.direction(),
                        query.labels(),
                        query.neighbor(),
                        query.filters(),
                        null,
                        AdjacencyQuery.NO_LIMIT,
                        query.output(),
                        query.propertyKeys());
    }

    /** Returns the key for each of {@code clientIds}, or null if there certainly is no such edge. The claims take one read. */
    private CompletableFuture<List<@Nullable EdgeKey>> findEdgeKeys(List<?> clientIds) {
        List<@Nullable EdgeKey> keys = new ArrayList<>(clientIds.size());
        List<ClaimKey> claims = new ArrayList<>();
        List<Integer> claimedIndexes = new ArrayList<>();
        for (Object clientId : clientIds) {
            EdgeKey generatedKey = EdgeKey.tryParseGeneratedId(clientId);
            ElementId suppliedId = generatedKey == null ? ElementId.tryConvert(clientId) : null;
            EdgeRecord ownEdge =
                    suppliedId == null || state == null ? null : state.writes().findEdgeBySuppliedId(suppliedId);
            if (suppliedId != null && ownEdge == null) {
                claims.add(ClaimKey.forEdgeId(suppliedId));
                claimedIndexes.add(keys.size());
            }
            keys.add(ownEdge == null ? generatedKey : ownEdge.key());
        }
        return (state == null ? snapshot.readClaims(claims) : state.readClaims(claims)).thenApply(owners -> {
            for (int index = 0; index < owners.size(); index++) {
                byte[] owner = owners.get(index);
                keys.set(claimedIndexes.get(index), owner.length == 0 ? null : EdgeKey.CODEC.fromBytes(owner));
            }
            return keys;
        });
    }

    private CompletableFuture<List<EdgeRecord>> readEdge(EdgeKey key) {
        return readEdges(List.of(key.outVertex()), EdgeOverlay.createParallelEdgeQuery(key))
                .thenCompose(pages -> pages.getFirst()
                        .mapPages(edges -> edges.stream()
                                .filter(edge -> edge.key().equals(key))
                                .toList())
                        .collectItems(1));
    }

    private void registerVertices(List<ElementId> ids, VertexQuery query) {
        if (reads != null) {
            for (ElementId id : ids) {
                reads.addVertexRead(id, query);
            }
        }
    }

    private void registerAdjacency(List<ElementId> ids, AdjacencyQuery query) {
        if (reads != null) {
            for (ElementId id : ids) {
                query.forEachReadCondition(id, reads::addQueryRead);
            }
        }
    }
}
