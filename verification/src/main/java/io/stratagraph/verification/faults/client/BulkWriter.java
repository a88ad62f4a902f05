package io.stratagraph.verification.faults.client;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;

/** Produces index updates or log entries quickly, on vertices of its own. Only {@code index verify} checks them. */
public final class BulkWriter {
    private static final GraphTraversalSource G = EmptyGraph.instance().traversal();
    private static final int WRITER_COUNT = 4;
    private static final int BATCH_SIZE = 250;
    private static final int BATCHES_PER_WRITER = 50;
    private static final int MAX_ATTEMPT_COUNT = 20;

    /** A changed value retires one posting and adds another. */
    private static final int UPDATES_PER_BATCH = 2 * BATCH_SIZE;

    private static final int LARGE_VALUE_BYTES = 100_000;
    private static final int LARGE_VERTICES_PER_WRITER = 400;

    private interface Writer {
        void write(int writer) throws InterruptedException, ExecutionException, TimeoutException;
    }

    private final FrontConnections connections;
    private final AtomicInteger retryCount = new AtomicInteger();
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
        runWriters(writer -> {
            for (int batch = firstBatch; batch < batchesWritten; batch++) {
                writeBatch(writer, batch);
            }
        });
    }

    /** Returns when at least {@code byteCount} bytes of values that are not indexed have been written to 160 MB of vertices. */
    public void writeLargeValues(long byteCount) throws InterruptedException, ExecutionException {
        runWriters(writer -> {
            Random random = new Random();
            byte[] bytes = new byte[LARGE_VALUE_BYTES * 3 / 4];
            for (long index = 0; index * WRITER_COUNT * LARGE_VALUE_BYTES < byteCount; index++) {
                random.nextBytes(bytes);
                String value = Base64.getEncoder().encodeToString(bytes);
                String id = "large" + writer + "." + index % LARGE_VERTICES_PER_WRITER;
                submitWithRetries(
                        writer,
                        G.mergeV(Map.of(T.id, id, T.label, "fault_large"))
                                .property(Cardinality.single, "value", value)
                                .discard());
            }
        });
    }

    public int getRetryCount() {
        return retryCount.get();
    }

    private static void runWriters(Writer task) throws InterruptedException, ExecutionException {
        List<Callable<Boolean>> writers = new ArrayList<>();
        for (int i = 0; i < WRITER_COUNT; i++) {
            int writer = i;
            writers.add(() -> {
                task.write(writer);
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
        submitWithRetries(
                writer,
                batch < BATCHES_PER_WRITER
                        ? G.with("idempotencyKey", value)
                                .inject(ids)
                                .as("id")
                                .addV("fault_item")
                                .property(T.id, __.select("id"))
                                .property("color", value)
                                .discard()
                        : G.V(ids).property("color", value).discard());
    }

    private void submitWithRetries(int writer, Traversal<?, ?> traversal)
            throws InterruptedException, ExecutionException, TimeoutException {
        for (int attempt = 1; ; attempt++) {
            try {
                connections.submit((writer + attempt) % connections.getFrontCount(), traversal);
                return;
            } catch (ExecutionException | TimeoutException e) {
                retryCount.incrementAndGet();
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }
}
