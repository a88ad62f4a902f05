package io.stratagraph.query.execution;

import static io.stratagraph.model.graph.Direction.IN;
import static io.stratagraph.model.graph.Direction.OUT;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.language.CanonicalPredicate;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.ElementFilter.KeyTest;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.query.plan.value.MergeEndpoints;
import io.stratagraph.query.plan.value.VertexValue;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/** Finds elements by a map: the matches of a merge, or an endpoint of {@code mergeE}. */
final class MergeSearch {
    private MergeSearch() {}

    /** Returns the vertices that pass {@code filter} and, unless it is null, have {@code id}. */
    static CompletableFuture<Page<Object>> findVertices(
            GraphReader reader, @Nullable ElementId id, ElementFilter filter) {
        List<String> testedKeys = filter.keyTests().stream().map(KeyTest::key).toList();
        VertexQuery query = new VertexQuery(filter.labels(), filter.filters(), true, testedKeys);
        CompletableFuture<Page<VertexRecord>> records = id == null
                ? reader.findVertices(query, 1)
                : reader.readVertices(List.of(id), query)
                        .thenApply(found -> Page.ofLast(
                                found.stream().filter(Objects::nonNull).toList()));
        return records.thenApply(page -> page.mapPages(vertices -> vertices.stream()
                .filter(filter::testKeys)
                .<Object>map(vertex -> new VertexValue(vertex.id()))
                .toList()));
    }

    /** Returns the first vertex that matches {@code endpoint} if that is a map, or null without a match. Returns any other value as it is. */
    static CompletableFuture<@Nullable Object> resolveEndpoint(GraphReader reader, @Nullable Object endpoint) {
        if (!(endpoint instanceof Map<?, ?> map)) {
            return CompletableFuture.completedFuture(endpoint);
        }
        Map<?, ?> search = MergeEndpoints.createSearch(map);
        return findVertices(reader, MergeEndpoints.findId(search), createFilter(search))
                .thenCompose(page -> page.collectItems(1))
                .thenApply(matches -> matches.isEmpty() ? null : matches.getFirst());
    }

    /** Returns the matches of the legal map of a {@code mergeV}. */
    static CompletableFuture<Page<Object>> findVertices(GraphReader reader, Map<?, ?> search) {
        ElementId id = MergeEndpoints.findId(search);
        return id == null && search.containsKey(T.id)
                ? CompletableFuture.completedFuture(Page.ofLast(List.of()))
                : findVertices(reader, id, createFilter(search));
    }

    /** Returns the matches of the legal map of a {@code mergeE} whose endpoints are vertices or ids. */
    static CompletableFuture<Page<Object>> findEdges(GraphReader reader, Map<?, ?> search) {
        ElementFilter filter = createFilter(search);
        ElementId source = findEndpoint(search, Direction.OUT);
        ElementId target = findEndpoint(search, Direction.IN);
        CompletableFuture<Page<EdgeRecord>> edges;
        if ((source == null && search.containsKey(Direction.OUT))
                || (target == null && search.containsKey(Direction.IN))) {
            edges = CompletableFuture.completedFuture(Page.ofLast(List.of()));
        } else if (search.containsKey(T.id)) {
            edges = reader.readEdgesById(List.of(getEdgeId(search)))
                    .thenApply(found ->
                            Page.ofLast(found.stream().filter(Objects::nonNull).toList()));
        } else if (source == null && target == null) {
            edges = reader.findEdges(filter.labels(), filter.filters());
        } else {
            AdjacencyQuery query = new AdjacencyQuery(
                    source == null ? IN : OUT,
                    filter.labels(),
                    source == null ? null : target,
                    filter.filters(),
                    null,
                    AdjacencyQuery.NO_LIMIT,
                    AdjacencyQuery.Output.EDGES,
                    null);
            edges = reader.readEdges(List.of(Objects.requireNonNull(source == null ? target : source)), query)
                    .thenApply(List::getFirst);
        }
        return edges.thenApply(page -> page.mapPages(records -> records.stream()
                .filter(edge -> filter.testEdge(edge)
                        && (source == null || source.equals(edge.key().outVertex()))
                        && (target == null || target.equals(edge.key().inVertex())))
                .<Object>map(edge -> new EdgeValue(edge, IN))
                .toList()));
    }

    static Object getEdgeId(Map<?, ?> search) {
        Object id = Objects.requireNonNull(search.get(T.id));
        return id instanceof Element element ? element.id() : id;
    }

    /** Returns the id of the vertex at {@code end}, or null if {@code entries} has none. */
    static @Nullable ElementId findEndpoint(Map<?, ?> entries, Direction end) {
        Object endpoint = entries.get(end);
        return endpoint instanceof VertexValue vertex ? vertex.getId() : ElementId.tryConvert(endpoint);
    }

    static ElementFilter createFilter(Map<?, ?> search) {
        List<PropertyFilter> filters = new ArrayList<>();
        List<KeyTest> keyTests = new ArrayList<>();
        search.forEach((key, value) -> {
            if (key instanceof String name) {
                PropertyFilter filter = PropertyFilters.tryTranslate(name, value);
                if (filter == null) {
                    keyTests.add(new KeyTest(name, CanonicalPredicate.convert(P.eq(value))));
                } else {
                    filters.add(filter);
                }
            }
        });
        List<String> labels = search.get(T.label) instanceof String label ? List.of(label) : List.of();
        return new ElementFilter(labels, filters, null, List.of(), keyTests);
    }
}
