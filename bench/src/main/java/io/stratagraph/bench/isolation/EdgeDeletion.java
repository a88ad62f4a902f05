package io.stratagraph.bench.isolation;

import io.stratagraph.bench.client.RequestFailure;
import io.stratagraph.bench.client.StockSender;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;

/** Deletes all edges of a supernode in batches. Its vertices are not connected to the benchmark's data. */
final class EdgeDeletion implements HeavyClients {
    private static final String LABEL = "benchmark_deletion";
    private static final int SOURCE_COUNT = 2_000;

    private final GraphTraversalSource g = EmptyGraph.instance().traversal();
    private final StockSender sender;
    private final int batchSize;
    private final String supernodeId = LABEL + "/" + UUID.randomUUID();
    private final Object[] sourceIds = IntStream.range(0, SOURCE_COUNT)
            .mapToObj(index -> supernodeId + "/" + index)
            .toArray();
    private volatile boolean hasEdges = true;

    /** Creates the supernode with {@code edgeCount} edges, of which each request deletes {@code batchSize}. */
    EdgeDeletion(StockSender sender, int edgeCount, int batchSize) {
        this.batchSize = batchSize;
        this.sender = sender;
        sender.execute(0, g.addV(LABEL).property(T.id, supernodeId).count());
        sender.execute(
                0,
                g.inject(Arrays.asList(sourceIds))
                        .unfold()
                        .as("id")
                        .addV(LABEL)
                        .property(T.id, __.select("id"))
                        .count());
        for (int remainingCount = edgeCount; remainingCount > 0; remainingCount -= SOURCE_COUNT) {
            Object[] batchIds = Arrays.copyOf(sourceIds, Math.min(remainingCount, SOURCE_COUNT));
            sender.execute(0, g.V(batchIds).addE(LABEL).to(__.V(supernodeId)).count());
        }
    }

    /** Continues after {@code endNanos}, until no edge is left or a batch fails despite its retries. */
    @Override
    public void sendRequests(long endNanos, OutcomeCounter outcomes) {
        try {
            while (hasEdges) {
                sender.executeWithFailover(
                        0, g.V(supernodeId).bothE().limit(batchSize).drop());
                outcomes.recordSuccess();
                hasEdges = !sender.executeWithFailover(
                                0, g.V(supernodeId).bothE().limit(1).id())
                        .isEmpty();
            }
        } catch (RequestFailure failure) {
            outcomes.recordFailure(failure);
        }
    }

    @Override
    public void close() {
        if (!hasEdges) {
            sender.executeWithFailover(0, g.V(sourceIds).drop());
            sender.executeWithFailover(0, g.V(supernodeId).drop());
        }
    }
}
