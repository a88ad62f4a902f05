package io.stratagraph.bench.run;

import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.V;
import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.constant;
import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.in;
import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.union;
import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.values;

import io.stratagraph.bench.client.RequestFailure;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.report.Latencies;
import io.stratagraph.model.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop load on a single vertex, through the stock driver and all endpoints. Latency counts from the intended send
 * time. Each run adds its own vertices, with the label {@link #LABEL}, and leaves them in the graph.
 */
public final class HotKeyBenchmark {
    private static final String LABEL = "hot_key_benchmark";
    private static final int PAYER_COUNT = 200;
    private static final int TIMEOUT_SECONDS = 60;

    /** The latencies of one kind of request. */
    public record Row(String operation, int rate, Latencies.Summary latencies) {}

    /** {@code wrongAnswers} is empty if the stored data matches the acknowledged writes. */
    public record Report(List<Row> rows, List<String> wrongAnswers) {}

    private final GraphTraversalSource g = new GraphTraversalSource(EmptyGraph.instance());
    private final StockSender sender;
    private final Duration warmUp;
    private final Duration duration;
    private final Report report = new Report(new ArrayList<>(), new ArrayList<>());

    public HotKeyBenchmark(StockSender sender, Duration warmUp, Duration duration) {
        this.sender = sender;
        this.warmUp = warmUp;
        this.duration = duration;
    }

    public Report getReport() {
        return report;
    }

    /** Each write adds an edge to the vertex and overwrites one of its properties; each read needs both. */
    public void runBlindWrites(int writeRate, int readRate) {
        Object vertex = addVertex();
        List<Object> payers =
                IntStream.range(0, PAYER_COUNT).mapToObj(_ -> addVertex()).toList();
        RequestStream writes = new RequestStream(
                "vertex write",
                writeRate,
                sequence -> g.V(vertex)
                        .property("count", sequence)
                        .addE(LABEL)
                        .from(V(payers.get((int) (sequence % PAYER_COUNT))))
                        .discard());
        RequestStream reads = new RequestStream(
                "vertex read",
                readRate,
                _ -> g.V(vertex).has("count").local(in(LABEL).limit(10)).id());
        runStreams(List.of(writes, reads));
        checkCount("edgeCount", sender.execute(0, g.V(vertex).inE(LABEL).count()), writes);
    }

    /** Each request reads the counter, writes the next value and returns it. */
    public void runIncrements(int rate) {
        Object vertex = addVertex();
        RequestStream increments = new RequestStream(
                "counter increment",
                rate,
                _ -> g.V(vertex)
                        .property("count", union(values("count"), constant(1L)).sum())
                        .values("count"));
        runStreams(List.of(increments));
        checkCount("counter", sender.execute(0, g.V(vertex).values("count")), increments);
        if (increments.distinctResults.size() != increments.successCount) {
            report.wrongAnswers.add("acknowledgedIncrements=%d returned distinctValues=%d"
                    .formatted(increments.successCount, increments.distinctResults.size()));
        }
    }

    private Object addVertex() {
        return sender.execute(0, g.addV(LABEL).property("count", 0L).id()).getFirst();
    }

    private void checkCount(String name, List<Object> stored, RequestStream writes) {
        long count = (Long) stored.getFirst();
        if (count < writes.successCount || count > writes.successCount + writes.unknownCount) {
            report.wrongAnswers.add("%s=%d after acknowledgedWrites=%d and unknownOutcomes=%d"
                    .formatted(name, count, writes.successCount, writes.unknownCount));
        }
    }

    private void runStreams(List<RequestStream> streams) {
        long startNanos = System.nanoTime();
        long totalNanos = warmUp.plus(duration).toNanos();
        for (long elapsedNanos = 0; elapsedNanos < totalNanos; elapsedNanos = System.nanoTime() - startNanos) {
            for (RequestStream stream : streams) {
                stream.sendDueRequests(startNanos, elapsedNanos);
            }
            LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(200));
        }
        for (RequestStream stream : streams) {
            stream.responses.forEach(CompletableFuture::join);
            report.rows.add(new Row(stream.name, stream.rate, stream.latencies.summarize()));
        }
    }

    /** Requests of one kind at a fixed rate. */
    private final class RequestStream {
        final String name;
        final int rate;
        final Latencies latencies = new Latencies();
        final List<CompletableFuture<?>> responses = new ArrayList<>();
        final Set<Object> distinctResults = new HashSet<>();
        long successCount;
        long unknownCount;
        private final LongFunction<Traversal<?, ?>> requestFactory;

        RequestStream(String name, int rate, LongFunction<Traversal<?, ?>> requestFactory) {
            this.name = name;
            this.rate = rate;
            this.requestFactory = requestFactory;
        }

        void sendDueRequests(long startNanos, long elapsedNanos) {
            for (int sequence = responses.size(); getDueNanos(sequence) <= elapsedNanos; sequence++) {
                long dueNanos = getDueNanos(sequence);
                responses.add(sender.send(
                                sequence,
                                requestFactory.apply(sequence).asAdmin().getBytecode())
                        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .handle((results, error) -> {
                            long latencyNanos = System.nanoTime() - startNanos - dueNanos;
                            recordResponse(dueNanos >= warmUp.toNanos(), latencyNanos, results, error);
                            return results;
                        }));
            }
        }

        private long getDueNanos(long sequence) {
            return sequence * TimeUnit.SECONDS.toNanos(1) / rate;
        }

        private synchronized void recordResponse(
                boolean isMeasured, long latencyNanos, List<Object> results, @Nullable Throwable error) {
            if (error == null) {
                successCount++;
                distinctResults.addAll(results);
            } else if (!(error instanceof RequestFailure failure) || failure.getCode() == ErrorCode.UNKNOWN_OUTCOME) {
                unknownCount++;
            }
            if (isMeasured) {
                latencies.record(TimeUnit.NANOSECONDS.toMicros(latencyNanos), error != null);
            }
        }
    }
}
