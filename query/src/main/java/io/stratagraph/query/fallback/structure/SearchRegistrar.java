package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.VertexSearch;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Vertex;

/**
 * Tells the transaction which searches of a request may be the look-up of an upsert, so that its commit guards them.
 *
 * <p>In a request that writes, every search may be one, because later steps can discard its hits. A request of {@code
 * g.tx()} that only reads is one if a search with some condition finds nothing or asks for several values. Other reads,
 * such as counting a label between two writes, must not make transactions conflict.
 */
final class SearchRegistrar {
    private final TransactionBridge bridge;
    private final boolean isMutating;
    private final Set<Map.Entry<VertexQuery, List<Disjunction>>> vertexQueries = new HashSet<>();
    private final Set<VertexQuery> edgeQueries = new HashSet<>();

    SearchRegistrar(TransactionBridge bridge, boolean isMutating) {
        this.bridge = bridge;
        this.isMutating = isMutating;
    }

    void registerVertexSearch(VertexQuery query, List<Disjunction> disjunctions, Iterator<Vertex> hits) {
        if (mayPrecedeCreation(query, hits) && vertexQueries.add(Map.entry(query, disjunctions))) {
            bridge.enqueue(transaction -> {
                GraphReader reader = transaction.getReader();
                reader.registerVertexSearch(reader.planSearch(query, disjunctions));
            });
        }
    }

    void registerEdgeSearch(VertexQuery conditions, Iterator<Edge> hits) {
        if (mayPrecedeCreation(conditions, hits) && edgeQueries.add(conditions)) {
            bridge.enqueue(transaction ->
                    transaction.getReader().registerEdgeSearch(conditions.labels(), conditions.filters()));
        }
    }

    private boolean mayPrecedeCreation(VertexQuery query, Iterator<?> hits) {
        return !bridge.isReadOnly() && (isMutating || VertexSearch.mayPrecedeCreation(query, hits::hasNext));
    }
}
