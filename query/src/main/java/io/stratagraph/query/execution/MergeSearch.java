package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.language.CanonicalPredicate;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.ElementFilter.KeyTest;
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
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/** Finds vertices by a map: the matches of {@code mergeV}, or an endpoint of {@code mergeE}. */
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

    private static ElementFilter createFilter(Map<?, ?> search) {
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
