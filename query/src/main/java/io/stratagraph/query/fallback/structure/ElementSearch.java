package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.TermFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.VertexSearch;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.search.TermSearchPlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.util.iterator.IteratorUtils;
import org.jspecify.annotations.Nullable;

/** Finds the elements at which a traversal starts: by id, by claim, by index or by scan. Results are paged lazily. */
public final class ElementSearch {
    /** The hits of a search, and whether they come in the order that was asked for. */
    public record Hits(Iterator<Vertex> vertices, boolean ordered) {}

    private record PlannedPage(Page<VertexRecord> page, boolean ordered) {}

    private record SearchKey(
            VertexQuery query,
            List<Disjunction> disjunctions,
            @Nullable PropertyOrder order,
            int expectedCount) {}

    /** The searches that ended within their first page since the last write. A mid-traversal V() repeats its search. */
    private Map<SearchKey, PlannedPage> completeResults = new HashMap<>();

    private final ValueOwnerCache valueOwners = new ValueOwnerCache();
    private final TransactionGraph graph;
    private final TransactionBridge bridge;
    private final ElementCache elements;
    private final SearchRegistrar registrar;
    private final boolean isMutating;

    ElementSearch(TransactionGraph graph, TransactionBridge bridge, ElementCache elements, boolean isMutating) {
        this.graph = graph;
        this.bridge = bridge;
        this.elements = elements;
        this.registrar = new SearchRegistrar(bridge, isMutating);
        this.isMutating = isMutating;
    }

    /** Returns the vertices that exist among {@code clientIds}, which may also be elements, in their order. */
    public Iterator<Vertex> getVertices(List<?> clientIds) {
        List<StoredVertex> candidates = new ArrayList<>(clientIds.size());
        for (Object clientId : clientIds) {
            ElementId id = TransactionGraph.tryConvertId(clientId);
            if (id != null) {
                candidates.add(elements.getVertex(id));
            }
        }
        if (candidates.size() > 1) {
            graph.formPrefetchGroup(candidates);
        }
        return IteratorUtils.map(IteratorUtils.filter(candidates.iterator(), StoredVertex::exists), vertex -> vertex);
    }

    /** Makes the first look-up of any of {@code clientIds} read all of them. */
    public void expectVertices(List<?> clientIds) {
        getVertices(clientIds);
    }

    public Iterator<Edge> getEdges(List<?> clientIds) {
        List<Object> ids = new ArrayList<>(clientIds.size());
        for (Object clientId : clientIds) {
            Object id = clientId instanceof Element element ? element.id() : clientId;
            if (id != null) {
                ids.add(id);
            }
        }
        // The registering reader also covers the absence of a generated id.
        List<@Nullable EdgeRecord> records = bridge.readAndRegister(reader -> reader.readEdgesById(ids));
        return iterateEdges(
                Page.ofLast(records.stream().filter(Objects::nonNull).toList()));
    }

    /** Returns the edges that have the labels and pass the filters of {@code conditions}. */
    public Iterator<Edge> findEdges(VertexQuery conditions) {
        Iterator<Edge> edges =
                iterateEdges(bridge.read(reader -> reader.findEdges(conditions.labels(), conditions.filters())));
        registrar.registerEdgeSearch(conditions, edges);
        return edges;
    }

    /**
     * Returns at least the vertices that match {@code query} and {@code disjunctions}, in {@code order} if an index yields it.
     *
     * @param expectedCount how many the caller will probably take
     */
    public Hits findVertices(
            VertexQuery query, List<Disjunction> disjunctions, @Nullable PropertyOrder order, int expectedCount) {
        Hits hits = readHits(query, disjunctions, order, expectedCount);
        registrar.registerVertexSearch(query, disjunctions, hits.vertices());
        return hits;
    }

    private Hits readHits(
            VertexQuery query, List<Disjunction> disjunctions, @Nullable PropertyOrder order, int expectedCount) {
        valueOwners.readAhead(bridge, query);
        Page<VertexRecord> candidates = valueOwners.findCandidates(query);
        if (candidates != null) {
            return new Hits(iterateVertices(candidates), false);
        }
        SearchKey key = new SearchKey(query, disjunctions, order, expectedCount);
        PlannedPage first = completeResults.get(key);
        if (first == null) {
            first = readFirstPage(query, disjunctions, order, expectedCount);
            if (!first.page().hasNext()) {
                completeResults.put(key, first);
            }
        }
        return new Hits(iterateVertices(first.page()), first.ordered());
    }

    /** Evicts the results that may change because a vertex is dropped or gets {@code writtenProperties}. */
    void handleVertexWrite(Map<String, List<PropertyValue>> writtenProperties) {
        writtenProperties.forEach(valueOwners::evictValues);
        if (!completeResults.isEmpty()) {
            completeResults = new HashMap<>();
        }
    }

    /** Reads, in one batch, what those of {@code queries} that test a unique value will find. */
    public void loadClaims(List<VertexQuery> queries) {
        valueOwners.loadOwners(bridge, queries);
    }

    /** Announces that searches may test one property for each of {@code values} in turn. */
    public void expectValues(List<Object> values) {
        valueOwners.expectValues(values);
    }

    private PlannedPage readFirstPage(
            VertexQuery query, List<Disjunction> disjunctions, @Nullable PropertyOrder order, int expectedCount) {
        return bridge.read(reader -> {
            VertexSearch ordered = planOrderedSearch(reader, query, order);
            CompletableFuture<Page<VertexRecord>> page = ordered != null
                    ? reader.findVertices(ordered, expectedCount)
                    : reader.findVertices(
                            reader.planSearch(query, disjunctions), order == null ? expectedCount : Integer.MAX_VALUE);
            return page.thenApply(hits -> new PlannedPage(hits, ordered != null));
        });
    }

    /** Returns null unless an index has the order of a sort, also among equal values, so that the search can stop at a limit. */
    private static @Nullable VertexSearch planOrderedSearch(
            GraphReader reader, VertexQuery query, @Nullable PropertyOrder order) {
        VertexSearch search = order == null ? null : reader.planOrderedSearch(query, order, true);
        return search != null
                        && Objects.requireNonNull(search.findOrder()).tieKeys().isEmpty()
                ? search
                : null;
    }

    /** Names the access path that {@link #findVertices} takes. */
    public String describeSearch(VertexQuery query, List<Disjunction> disjunctions, @Nullable PropertyOrder order) {
        return bridge.callOnLoop(reader -> {
            VertexSearch ordered = planOrderedSearch(reader, query, order);
            VertexSearch search = ordered != null ? ordered : reader.planSearch(query, disjunctions);
            return CompletableFuture.completedFuture(search.getDescription());
        });
    }

    /** Names the access path that {@link #findEdges} takes. */
    public String describeEdgeSearch(VertexQuery conditions) {
        return bridge.callOnLoop(reader -> CompletableFuture.completedFuture(
                reader.planEdgeSearch(conditions.labels(), conditions.filters()).getDescription()));
    }

    /** Runs {@code g.call('search', parameters)}. */
    Iterator<Vertex> searchTerms(Map<?, ?> parameters, int expectedCount) {
        Function<GraphReader, CompletableFuture<Page<VertexRecord>>> search =
                reader -> reader.findVertices(reader.planTermSearch(parameters), expectedCount);
        Iterator<Vertex> hits = iterateVertices(bridge.readAndRegister(search));
        if (!isMutating) {
            return hits;
        }
        // The write for an earlier hit may have changed the searched property.
        TermFilter filter = TermSearchPlanner.parseFilter(parameters);
        return IteratorUtils.filter(
                hits, hit -> IteratorUtils.anyMatch(hit.values(filter.getKey()), filter::testValue));
    }

    private Iterator<Vertex> iterateVertices(Page<VertexRecord> first) {
        Iterator<StoredVertex> vertices = CachedPage.create(
                        graph, first, (prefetchGroup, hit) -> prefetchGroup.add(hit.id()))
                .iterate(
                        (record, prefetchGroup, index) -> {
                            StoredVertex vertex = elements.addHit(record).joinPrefetchGroup(prefetchGroup, index);
                            vertex.registerExistence();
                            return vertex;
                        },
                        elements::recordLoad);
        return IteratorUtils.map(IteratorUtils.filter(vertices, vertex -> !vertex.isRemoved()), vertex -> vertex);
    }

    private static void addEndpoints(PrefetchGroup prefetchGroup, EdgeRecord edge) {
        prefetchGroup.add(edge.key().outVertex());
        prefetchGroup.add(edge.key().inVertex());
    }

    private Iterator<Edge> iterateEdges(Page<EdgeRecord> first) {
        Iterator<StoredEdge> edges = CachedPage.create(graph, first, ElementSearch::addEndpoints)
                .iterate((record, prefetchGroup, index) -> {
                    StoredEdge edge = elements.getEdge(record);
                    edge.setEndpoints(
                            Direction.OUT,
                            elements.getVertex(record.key().outVertex()).joinPrefetchGroup(prefetchGroup, index),
                            elements.getVertex(record.key().inVertex()).joinPrefetchGroup(prefetchGroup, index));
                    edge.registerRead();
                    return edge;
                });
        return IteratorUtils.map(IteratorUtils.filter(edges, edge -> !edge.isRemoved()), edge -> edge);
    }
}
