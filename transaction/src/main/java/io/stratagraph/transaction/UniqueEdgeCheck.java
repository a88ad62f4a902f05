package io.stratagraph.transaction;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a new edge that has the label and property of a unique index while no vertex has them. That index was meant for
 * the edges, and would leave them unchecked. A schema change cannot notice this if the index precedes the edges.
 */
final class UniqueEdgeCheck {
    private static final CompletableFuture<Void> PASSED = CompletableFuture.completedFuture(null);

    /** The indexes whose label vertices and edges share. A lane reads once per index to learn that. */
    private final Set<Integer> indexIdsWithVertices = new HashSet<>();

    /** A restore passes, because it writes what a cluster has already held. */
    CompletableFuture<Void> checkNewEdges(GraphTransaction transaction) {
        IndexDefinition index = transaction.options.keepsDuplicates() ? null : findUnverifiedIndex(transaction);
        if (index == null) {
            return PASSED;
        }
        GraphReader reader = new GraphReader(
                transaction.snapshot, transaction.finder.withoutValidation(), transaction.getWriteState(), false);
        return testForVertices(reader, index).thenCompose(hasVertices -> {
            if (!hasVertices) {
                throw StratagraphException.invalidRequest(
                        ("An edge has the label and property of unique index=%s, but no vertex does. Unique indexes cover"
                                        + " only vertices, so it would not make these edges unique: drop it"
                                        + " with `schema apply --allow-drop`, and supply edge ids instead")
                                .formatted(index.getName()));
            }
            indexIdsWithVertices.add(index.id());
            return checkNewEdges(transaction);
        });
    }

    private @Nullable IndexDefinition findUnverifiedIndex(GraphTransaction transaction) {
        for (EdgeChange change : transaction.getWriteState().writes().getEdgeChanges()) {
            EdgeRecord edge = change.current;
            if (edge == null || change.stored != null) {
                continue;
            }
            for (IndexDefinition index : transaction.getSchema().indexes()) {
                if (index.unique()
                        && edge.key().label().equals(index.label())
                        && edge.properties().keySet().containsAll(index.properties())
                        && index.isReadyAt(transaction.getTimestamp())
                        && !indexIdsWithVertices.contains(index.id())) {
                    return index;
                }
            }
        }
        return null;
    }

    /** Tries the first page of a scan before the index, so that a common label needs no index node. */
    private static CompletableFuture<Boolean> testForVertices(GraphReader reader, IndexDefinition index) {
        List<String> labels = List.of(index.label());
        List<PropertyFilter> hasProperty =
                List.of(PropertyFilter.of(index.properties().getFirst(), Operator.EXISTS, true));
        return reader.findVertices(new VertexQuery(labels, List.of(), true, List.of()), 1)
                .thenCompose(page -> page.items().isEmpty()
                        ? reader.findVertices(new VertexQuery(labels, hasProperty, true, List.of()), 1)
                        : CompletableFuture.completedFuture(page))
                .thenCompose(page -> page.collectItems(1))
                .thenApply(vertices -> !vertices.isEmpty());
    }
}
