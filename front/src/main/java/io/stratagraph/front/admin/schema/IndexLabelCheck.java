package io.stratagraph.front.admin.schema;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.read.Page;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Refuses a new index on vertices with a label that only edges have.
 *
 * <p>Storage keeps no list of labels, so the check scans a bounded number of vertices and edges. If it has not seen
 * every vertex, it refuses only an index whose property an edge has too.
 */
final class IndexLabelCheck {
    /** About 1 million elements per scan. */
    private static final int MAX_PAGE_COUNT = 256;

    private IndexLabelCheck() {}

    static CompletableFuture<?> checkLabels(GraphReader reader, List<IndexDefinition> indexes) {
        if (indexes.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Set<String> unseenLabels = new LinkedHashSet<>();
        indexes.forEach(index -> unseenLabels.add(index.label()));
        return reader.findVertices(new VertexQuery(List.copyOf(unseenLabels), List.of(), true, List.of()), 1)
                .thenCompose(page -> visitPages(page, MAX_PAGE_COUNT, vertices -> {
                    vertices.forEach(vertex -> unseenLabels.remove(vertex.label()));
                    return !unseenLabels.isEmpty();
                }))
                .thenCompose(hasSeenAllVertices -> unseenLabels.isEmpty()
                        ? CompletableFuture.completedFuture(true)
                        : checkEdges(
                                reader,
                                indexes.stream()
                                        .filter(index -> unseenLabels.contains(index.label()))
                                        .toList(),
                                hasSeenAllVertices));
    }

    private static CompletableFuture<Boolean> checkEdges(
            GraphReader reader, List<IndexDefinition> indexes, boolean hasSeenAllVertices) {
        return reader.findEdges(
                        indexes.stream().map(IndexDefinition::label).distinct().toList(), List.of())
                .thenCompose(page -> visitPages(page, MAX_PAGE_COUNT, edges -> {
                    edges.forEach(edge -> checkEdge(edge, indexes, hasSeenAllVertices));
                    return true;
                }));
    }

    private static void checkEdge(EdgeRecord edge, List<IndexDefinition> indexes, boolean hasSeenAllVertices) {
        for (IndexDefinition index : indexes) {
            if (edge.key().label().equals(index.label())
                    && (hasSeenAllVertices || edge.properties().keySet().containsAll(index.properties()))) {
                throw StratagraphException.invalidRequest(
                        ("Nothing was changed: index=%s would have no effect, because it covers vertices and only"
                                        + " edges have label=%s. To search those edges, add `element: edge` to its entry; to make them"
                                        + " unique, supply their ids")
                                .formatted(index.getName(), index.label()));
            }
        }
    }

    /** Visits at most {@code pageCount} pages while {@code visitor} returns true. Returns whether it saw the last. */
    private static <T> CompletableFuture<Boolean> visitPages(Page<T> page, int pageCount, Predicate<List<T>> visitor) {
        return visitor.test(page.items()) && page.hasNext() && pageCount > 1
                ? page.readNext().thenCompose(next -> visitPages(next, pageCount - 1, visitor))
                : CompletableFuture.completedFuture(!page.hasNext());
    }
}
