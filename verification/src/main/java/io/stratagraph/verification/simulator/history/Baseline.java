package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.GraphTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The graph from which a history is checked. Attempts with a snapshot from before {@code epoch} are not checked, because
 * a lost majority may have lost any part of them.
 *
 * @param hasLostSchema whether the recovery has left no schema, so that a term search may lack its index
 */
public record Baseline(
        long epoch, long timestamp, List<VertexRecord> vertices, List<EdgeRecord> edges, boolean hasLostSchema) {
    public static final Baseline EMPTY = new Baseline(Recovery.FIRST_EPOCH, 0, List.of(), List.of(), false);

    /** Reads the vertices and their outgoing halves from a snapshot of {@code epoch}. */
    public static CompletableFuture<Baseline> readGraph(GraphTransaction transaction, long epoch) {
        GraphReader reader = transaction.getReader();
        AdjacencyQuery query =
                AdjacencyQuery.of(Direction.OUT, List.of(), AdjacencyQuery.NO_LIMIT, AdjacencyQuery.Output.EDGES);
        return reader.findVertices(VertexQuery.WHOLE, Integer.MAX_VALUE)
                .thenCompose(page -> page.collectItems(Integer.MAX_VALUE))
                .thenApply(all -> all.stream()
                        .filter(vertex -> !vertex.label().equals(Attempt.RECEIPT_LABEL))
                        .toList())
                .thenCompose(vertices -> reader.readEdges(
                                vertices.stream().map(VertexRecord::id).toList(), query)
                        .thenCompose(pages -> Futures.collectAll(pages.stream()
                                .map(page -> page.collectItems(query.limit()))
                                .toList()))
                        .thenApply(edges -> new Baseline(
                                epoch,
                                transaction.getTimestamp(),
                                vertices,
                                edges.stream().flatMap(List::stream).toList(),
                                transaction.getSchema().version() == 0)));
    }

    GraphModel toModel() {
        GraphModel model = new GraphModel(hasLostSchema);
        vertices.forEach(model::addVertex);
        edges.forEach(model::addEdge);
        if (model.getRejection() != null) {
            throw new Violation("P5: an edge lacks a vertex or shares its id in " + this);
        }
        return model;
    }
}
