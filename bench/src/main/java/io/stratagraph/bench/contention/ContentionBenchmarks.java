package io.stratagraph.bench.contention;

import static io.stratagraph.bench.contention.ContendedVertex.VALUE_KEY;
import static org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality.single;

import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.report.Latencies.Summary;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;

/** The hot-key and counter benchmarks. Each creates its own vertices, sends through the stock driver and checks. */
public final class ContentionBenchmarks {
    private static final String EDGE_LABEL = "benchmark_write";

    private ContentionBenchmarks() {}

    /**
     * Each write overwrites a property of one vertex with its own number and adds an edge to that vertex. A read must
     * not return a write that was acknowledged before a later, acknowledged write was sent.
     */
    public static ContentionReport runHotKey(StockSender sender, PacedStream writes, PacedStream reads) {
        ContendedVertex vertex = new ContendedVertex(sender, 0);
        Object sourceId = sender.execute(
                        0, vertex.startTraversal().addV("benchmark_hot_key").id())
                .getFirst();
        AtomicLong clock = new AtomicLong(1);
        // Element n is when the write of value n was acknowledged, or 0; value 0 is the initial one.
        AtomicLongArray acknowledgedSequences = new AtomicLongArray(writes.getRequestCount() + 1);
        acknowledgedSequences.set(0, 1);
        AtomicLong latestAcknowledgedSendSequence = new AtomicLong();
        CompletableFuture<Summary> writeSummary = writes.start(index -> {
            long sendSequence = clock.incrementAndGet();
            return vertex.sendWrite(
                            index,
                            vertex.startTraversal()
                                    .property(single, VALUE_KEY, index + 1L)
                                    .addE(EDGE_LABEL)
                                    .from(__.V(sourceId))
                                    .count())
                    .thenRun(() -> {
                        acknowledgedSequences.set(index + 1, clock.incrementAndGet());
                        latestAcknowledgedSendSequence.accumulateAndGet(sendSequence, Math::max);
                    });
        });
        CompletableFuture<Summary> readSummary = reads.start(index -> {
            long overwrittenBeforeSequence = latestAcknowledgedSendSequence.get();
            return vertex.sendRead(index, vertex.startTraversal().values(VALUE_KEY))
                    .thenAccept(value -> {
                        long sequence = value >= 0 && value < acknowledgedSequences.length()
                                ? acknowledgedSequences.get(value.intValue())
                                : -1;
                        if (sequence != 0 && sequence < overwrittenBeforeSequence) {
                            vertex.reportWrongAnswer("a read returned the stale or unwritten value " + value);
                        }
                    });
        });
        Map<String, Summary> summaries =
                new TreeMap<>(Map.of("write", writeSummary.join(), "read", readSummary.join()));
        vertex.checkWriteCount(vertex.startTraversal().inE(EDGE_LABEL).count());
        return vertex.createReport(summaries);
    }

    /** Each request increments one property and returns the new value, which no other request may return. */
    public static ContentionReport runCounter(StockSender sender, PacedStream increments) {
        ContendedVertex vertex = new ContendedVertex(sender, 0);
        Set<Long> returnedValues = ConcurrentHashMap.newKeySet();
        Summary summary = increments
                .start(index -> vertex.sendWrite(
                                index,
                                vertex.startTraversal()
                                        .property(
                                                single,
                                                VALUE_KEY,
                                                __.union(__.values(VALUE_KEY), __.constant(1L))
                                                        .sum())
                                        .values(VALUE_KEY))
                        .thenAccept(value -> {
                            if (!returnedValues.add(value)) {
                                vertex.reportWrongAnswer("two increments returned " + value);
                            }
                        }))
                .join();
        vertex.checkWriteCount(vertex.startTraversal().values(VALUE_KEY));
        return vertex.createReport(Map.of("increment", summary));
    }
}
