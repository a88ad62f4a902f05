package io.stratagraph.bench.load;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadRow;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;

/** Expresses a batch of new elements in Gremlin, for servers without our bulk loader. It is not safe to resend. */
public final class GremlinBatches {
    /** Keeps a traversal short enough for Gremlin Server's recursive evaluation. */
    public static final int BATCH_ROW_COUNT = 22;

    private GremlinBatches() {}

    public static GraphTraversal<?, Long> buildTraversal(GraphTraversalSource g, LoadBatch batch) {
        GraphTraversal<Integer, Integer> traversal = g.inject(0);
        for (LoadRow row : batch.rows()) {
            traversal.sideEffect(
                    switch (row) {
                        case LoadRow.VertexRow vertex -> buildVertex(vertex);
                        case LoadRow.WholeVertexRow _, LoadRow.ExportedEdgeRow _ ->
                            throw new IllegalArgumentException(
                                    "A generated data set has no row of a backup or an export");
                        case LoadRow.EdgeRow(EdgeRecord edge) -> buildEdge(edge);
                    });
        }
        return traversal.count();
    }

    private static GraphTraversal<?, ?> buildVertex(LoadRow.VertexRow vertex) {
        GraphTraversal<?, ?> traversal = __.addV(Objects.requireNonNullElse(vertex.label(), Vertex.DEFAULT_LABEL))
                .property(T.id, vertex.id().toValue());
        vertex.properties()
                .forEach(property ->
                        traversal.property(property.key(), property.values().getFirst()));
        return traversal;
    }

    private static GraphTraversal<?, ?> buildEdge(EdgeRecord edge) {
        GraphTraversal<?, ?> traversal = __.V(edge.key().outVertex().toValue())
                .addE(edge.key().label())
                .to(__.V(edge.key().inVertex().toValue()));
        edge.properties().forEach(traversal::property);
        return traversal;
    }
}
