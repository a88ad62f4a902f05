package io.stratagraph.bench.contention;

import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.report.Latencies;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;

/**
 * Closed-loop clients pay one new seller. Checking clients read some of its payments in the same transaction, and plain ones don't.
 */
public record CheckedPayments(
        Check check,
        Isolation isolation,
        int checkingClientCount,
        int plainClientCount,
        Duration warmUp,
        Duration duration) {
    private static final String EDGE_LABEL = "paid";
    private static final String TIME_KEY = "created_at";
    private static final String AMOUNT_KEY = "amount";

    /** The ten payments that a checking client reads. */
    public enum Check {
        /** The newest from before the run. */
        PAST,
        NEWEST
    }

    /** The {@code isolation} option of the checking clients. */
    public enum Isolation {
        SERIALIZABLE,
        SNAPSHOT
    }

    public ContentionReport runClients(StockSender sender) {
        ContendedVertex seller = new ContendedVertex(sender, 0);
        Map<String, Latencies> latencies = Map.of("checked", new Latencies(), "plain", new Latencies());
        AtomicLong clock = new AtomicLong();
        long startNanos = System.nanoTime() + warmUp.toNanos();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, checkingClientCount + plainClientCount)
                    .mapToObj(client -> {
                        boolean checks = client < checkingClientCount;
                        Object buyerId = new ContendedVertex(sender, 0).getId();
                        Supplier<CompletableFuture<?>> request = () -> seller.sendWrite(
                                client, createPayment(checks, buyerId, seller.getId(), clock.incrementAndGet()));
                        Latencies recorded = Objects.requireNonNull(latencies.get(checks ? "checked" : "plain"));
                        return CompletableFuture.runAsync(() -> repeatRequest(request, startNanos, recorded), threads);
                    })
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        seller.checkWriteCount(seller.startTraversal().inE(EDGE_LABEL).count());
        Map<String, Latencies.Summary> summaries = new TreeMap<>();
        latencies.forEach((name, recorded) -> summaries.put(name, recorded.summarize()));
        return seller.createReport(summaries);
    }

    private Traversal<?, ?> createPayment(boolean checks, Object buyerId, Object sellerId, long time) {
        GraphTraversalSource g = EmptyGraph.instance().traversal();
        GraphTraversal<Vertex, Vertex> seller = g.V(sellerId);
        if (checks) {
            GraphTraversal<Vertex, Edge> window =
                    check == Check.PAST ? __.inE(EDGE_LABEL).has(TIME_KEY, P.lt(0L)) : __.inE(EDGE_LABEL);
            seller = g.with("isolation", isolation.name().toLowerCase(Locale.ROOT))
                    .V(sellerId)
                    .not(window.order().by(TIME_KEY, Order.desc).limit(10).has(AMOUNT_KEY, P.gt(1_000L)));
        }
        return seller.addE(EDGE_LABEL)
                .from(__.V(buyerId))
                .property(TIME_KEY, time)
                .property(AMOUNT_KEY, 1L)
                .count();
    }

    private void repeatRequest(Supplier<CompletableFuture<?>> request, long startNanos, Latencies latencies) {
        for (long sendNanos = System.nanoTime();
                sendNanos - startNanos < duration.toNanos();
                sendNanos = System.nanoTime()) {
            boolean isFailure = request.get()
                    .orTimeout(PacedStream.TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                    .handle((_, error) -> error != null)
                    .join();
            if (sendNanos - startNanos >= 0) {
                synchronized (latencies) {
                    latencies.record((System.nanoTime() - sendNanos) / 1000, isFailure);
                }
            }
        }
    }
}
