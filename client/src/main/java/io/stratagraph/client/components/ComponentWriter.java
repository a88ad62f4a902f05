package io.stratagraph.client.components;

import io.stratagraph.client.ParallelTasks;
import io.stratagraph.client.Retries;
import io.stratagraph.client.snapshot.ClusterSnapshot;
import io.stratagraph.client.snapshot.VertexNumbering;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.load.PropertyBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Stores the name of each listed vertex's component in a property, and removes that property from the snapshot's other vertices,
 * where it would name a component of an earlier run.
 */
public record ComponentWriter(Components components, String propertyKey) {
    private static final int BATCH_VERTEX_COUNT = 1_000;
    private static final int DEFAULT_PARALLELISM = 4;
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

    /** Returns the number of vertices from which the property was removed. */
    public int writeProperty(ClusterSnapshot.Connection connection) throws IOException, InterruptedException {
        VertexNumbering vertices = components.getVertices();
        int[] targets = IntStream.range(0, vertices.getVertexCount())
                .filter(vertex -> components.findComponent(vertex) != null || vertices.hasProperties(vertex))
                .toArray();
        int batchCount = Math.ceilDiv(targets.length, BATCH_VERTEX_COUNT);
        ParallelTasks.runTasks(
                batchCount,
                connection.parallelism() > 0 ? connection.parallelism() : DEFAULT_PARALLELISM,
                batchIndex -> {
                    sendBatch(connection, batchIndex, createBatch(targets, batchIndex * BATCH_VERTEX_COUNT));
                    return batchIndex;
                },
                finishedCount -> connection
                        .progressListener()
                        .accept("Writing the property: %d of %d batches finished"
                                .formatted(finishedCount, batchCount)));
        return targets.length - components.getSummary().vertexCount();
    }

    /** Halves a batch that is refused, as one of large vertices is. */
    private void sendBatch(ClusterSnapshot.Connection connection, int affinity, PropertyBatch batch) {
        byte[] request = PropertyBatch.CODEC.toBytes(batch);
        try {
            Retries.callWithRetries(
                    RETRY_TIMEOUT,
                    _ -> {},
                    () -> connection
                            .servers()
                            .callServer(affinity, server -> server.call(PropertyBatch.OPERATION, request)));
        } catch (StratagraphException refusal) {
            int count = batch.assignments().size();
            if (refusal.getCode().isTransient() || count == 1) {
                throw refusal;
            }
            sendBatch(
                    connection,
                    affinity,
                    new PropertyBatch(propertyKey, batch.assignments().subList(0, count / 2)));
            sendBatch(
                    connection,
                    affinity,
                    new PropertyBatch(propertyKey, batch.assignments().subList(count / 2, count)));
        }
    }

    private PropertyBatch createBatch(int[] targets, int start) {
        return new PropertyBatch(
                propertyKey,
                Arrays.stream(targets, start, targets.length)
                        .limit(BATCH_VERTEX_COUNT)
                        .mapToObj(this::createAssignment)
                        .toList());
    }

    private PropertyBatch.Assignment createAssignment(int vertex) {
        ElementId component = components.findComponent(vertex);
        return new PropertyBatch.Assignment(
                components.getVertices().getId(vertex), component == null ? null : component.toValue());
    }
}
