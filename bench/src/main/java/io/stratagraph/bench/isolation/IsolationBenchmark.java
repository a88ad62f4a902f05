package io.stratagraph.bench.isolation;

import io.stratagraph.bench.client.Query;
import io.stratagraph.bench.client.Servers;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.PropertyKeys;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.bench.isolation.IsolationReport.Comparison;
import io.stratagraph.bench.isolation.IsolationReport.Outcomes;
import io.stratagraph.bench.report.ResourceMonitor;
import io.stratagraph.bench.report.ResourceMonitor.Sample;
import io.stratagraph.bench.report.ResourceUsage;
import io.stratagraph.bench.report.RunReport;
import io.stratagraph.bench.run.Benchmark;
import io.stratagraph.bench.traffic.Category;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;

/** Compares a run of {@code benchmark} with one whose measured interval, of length {@code duration}, has heavy work. */
public record IsolationBenchmark(
        Benchmark benchmark,
        Servers servers,
        ResourceMonitor monitor,
        int rate,
        Duration duration,
        int deletedEdgeCount,
        int deletionBatchSize,
        ToIntFunction<Category> latencyLimitMillis) {
    private static final int ANALYST_COUNT = 20;
    private static final int WITHIN_VALUE_COUNT = 100_000;
    private static final int BUYER_LIMIT = 500;
    private static final int UNREAD_EDGE_LIMIT = 40_000;
    private static final String PAID = VertexKind.ACCOUNT.getIncomingEdgeLabel();

    public IsolationReport measureWork(HeavyWork work) throws InterruptedException, ExecutionException {
        try (StockSender sender = new StockSender(
                        servers, Math.ceilDiv(ANALYST_COUNT, servers.endpoints().size()));
                HeavyClients clients = createClients(work, sender)) {
            sender.openConnections();
            RunReport before = RunReport.create(benchmark.run(rate), false, latencyLimitMillis);
            FutureTask<Outcomes> heavyRun = new FutureTask<>(() -> runClients(clients));
            Sample start = monitor.takeSample();
            RunReport during = RunReport.create(
                    benchmark.run(rate, () -> Thread.ofPlatform().daemon().start(heavyRun)), false, latencyLimitMillis);
            Outcomes outcomes = heavyRun.get();
            Sample end = monitor.takeSample();
            List<String> unmeasuredNodes =
                    ResourceUsage.between(monitor.getProcessNames(), start, end).unmeasuredProcesses();
            return IsolationReport.create(
                    work,
                    Stream.of(Category.values())
                            .map(category -> compareRuns(category, before, during))
                            .toList(),
                    before.wrongAnswerCount() + during.wrongAnswerCount(),
                    end.countElections(unmeasuredNodes) - start.countElections(unmeasuredNodes),
                    unmeasuredNodes,
                    outcomes);
        }
    }

    private HeavyClients createClients(HeavyWork work, StockSender sender) {
        GraphTraversalSource g = EmptyGraph.instance().traversal();
        Dataset dataset = benchmark.getDataset();
        Object seller = dataset.getId(dataset.getPayments().getSellers().getVertex(0));
        return switch (work) {
            case SUPERNODE_READ ->
                new RepeatedReads(
                        sender,
                        1,
                        g.V(seller)
                                .in(PAID)
                                .limit(BUYER_LIMIT)
                                .out(PAID)
                                .inE(PAID)
                                .count());
            case SCANS -> new RepeatedReads(sender, ANALYST_COUNT, g.V().count());
            case REPEATS ->
                new RepeatedReads(
                        sender, ANALYST_COUNT, g.V(seller).repeat(__.both()).count());
            case WITHIN -> {
                List<Long> amounts =
                        LongStream.range(0, WITHIN_VALUE_COUNT).boxed().toList();
                yield new RepeatedReads(
                        sender,
                        1,
                        g.V(seller)
                                .inE(PAID)
                                .has(PropertyKeys.AMOUNT, P.within(amounts))
                                .count());
            }
            case EDGE_DELETION -> new EdgeDeletion(sender, deletedEdgeCount, deletionBatchSize);
            case UNREAD_RESULTS ->
                new UnreadResults(
                        servers,
                        new Query((source, _) -> source.V(seller)
                                .inE(PAID)
                                .limit(UNREAD_EDGE_LIMIT)
                                .elementMap()));
        };
    }

    private Outcomes runClients(HeavyClients clients) throws InterruptedException {
        OutcomeCounter counter = new OutcomeCounter();
        clients.sendRequests(System.nanoTime() + duration.toNanos(), counter);
        return counter.getOutcomes();
    }

    private Comparison compareRuns(Category category, RunReport before, RunReport during) {
        String name = category.name().toLowerCase(Locale.ROOT);
        return new Comparison(
                name,
                latencyLimitMillis.applyAsInt(category),
                Objects.requireNonNull(before.categories().get(name)),
                Objects.requireNonNull(during.categories().get(name)));
    }
}
