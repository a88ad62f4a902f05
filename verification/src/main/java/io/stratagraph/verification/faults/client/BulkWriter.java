package io.stratagraph.verification.faults.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;

/** Produces index updates quickly, on vertices of its own. Only {@code index verify} checks them. */
public final class BulkWriter {
    private static final GraphTraversalSource G = EmptyGraph.instance().traversal();
    private static final int WRITER_COUNT = 4;
    private static final int BATCH_SIZE = 250;
    private static final int BATCHES_PER_WRITER = 50;
    private static final int MAX_ATTEMPT_COUNT = 20;

    /** A changed value retires one posting and adds another. */
    private static final int UPDATES_PER_BATCH = 2 * BATCH_SIZE;

    private final FrontConnections connections;
    private final String prefix = "bulk" + Long.toString(System.nanoTime(), Character.MAX_RADIX) + "/";
    private int batchesWritten;

    BulkWriter(FrontConnections connections) {
        this.connections = connections;
    }

    /** Returns when at least {@code updateCount} index updates, summed over all shards, are committed. */
    public void writeUpdates(long updateCount) throws InterruptedException, ExecutionException {
        int firstBatch = batchesWritten;
        batchesWritten = Math.max(batchesWritten, BATCHES_PER_WRITER)
                + (int) Math.ceilDiv(updateCount, UPDATES_PER_BATCH * WRITER_COUNT);
        List<Callable<Boolean>> writers = new ArrayList<>();
        for (int i = 0; i < WRITER_COUNT; i++) {
            int writer = i;
            writers.add(() -> {
                for (int batch = firstBatch; batch < batchesWritten; batch++) {
                    writeBatch(writer, batch);
                }
                return true;
            });
        }
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Boolean> writer : executor.invokeAll(writers)) {
                writer.get();
            }
        }
    }

    /** A writer's first batches create its vertices, and the later ones overwrite them in turn. */
    private void writeBatch(int writer, int batch) throws InterruptedException, ExecutionException, TimeoutException {
        Object[] ids = IntStream.range(0, BATCH_SIZE)
                .mapToObj(i -> prefix + writer + "." + batch % BATCHES_PER_WRITER + "." + i)
                .toArray();
        String value = prefix + writer + "." + batch;
        for (int attempt = 1; ; attempt++) {
            try {
                connections.submit(
                        (writer + attempt) % connections.getFrontCount(),
                        batch < BATCHES_PER_WRITER
                                ? G.with("idempotencyKey", value)
                                        .inject(ids)
                                        .as("id")
                                        .addV("fault_item")
                                        .property(T.id, __.select("id"))
                                        .property("color", value)
                                        .discard()
                                : G.V(ids).property("color", value).discard());
                return;
            } catch (ExecutionException | TimeoutException e) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }
}
