package io.stratagraph.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.bench.client.Servers;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.cluster.TemporaryCluster;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.bench.load.DatasetLoader;
import io.stratagraph.bench.report.ClusterMonitor;
import io.stratagraph.bench.report.ReportFormatter;
import io.stratagraph.bench.report.RunReport;
import io.stratagraph.bench.run.Benchmark;
import io.stratagraph.bench.run.RunSettings;
import io.stratagraph.bench.traffic.Category;
import io.stratagraph.bench.traffic.StartKeys;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.load.BulkLoader;
import io.stratagraph.model.CommandException;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "demo", description = "Start a small cluster, load a fraud graph, query it, run a short load and stop.")
@SuppressWarnings("NullAway.Init")
final class DemoCommand implements Callable<Integer> {
    private static final DatasetSpec SPEC = new DatasetSpec(100_000, 1, IdFormat.INTEGER);
    private static final int RATE = 500;
    /** The first account of every block of 1,000 belongs to a ring. */
    private static final int RING_MEMBER = 1000;

    record DemoReport(BulkLoader.Summary load, JsonNode flaggedCards, JsonNode ring, RunReport run) {}

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Use the first free ports from here (default: ${DEFAULT-VALUE}).")
    private int basePort = 18182;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    private final Dataset dataset = new Dataset(SPEC);

    @Override
    public Integer call() throws IOException, InterruptedException {
        printLine("1. Starting 2 front servers, 3 storage nodes and 2 index nodes, one process each");
        DemoReport report;
        try (TemporaryCluster cluster = TemporaryCluster.startSmall(basePort)) {
            List<NodeAddress> endpoints = cluster.getEndpoints();
            AdminClient first = new AdminClient(endpoints.get(0));
            AdminClient second = new AdminClient(endpoints.get(1));
            report = new DemoReport(
                    loadGraph(endpoints), flagAndFindCard(first, second), findRing(second), runTraffic(endpoints));
            printLine("\n6. Stopping the cluster and deleting its data");
        }
        output.printResult(report, "\nFor a cluster that stays: bin/stratagraph cluster start --directory DIRECTORY");
        return report.run().wrongAnswerCount() == 0 ? 0 : 1;
    }

    private BulkLoader.Summary loadGraph(List<NodeAddress> endpoints) throws IOException, InterruptedException {
        printLine("\n2. Loading accounts, cards, devices, addresses and payments");
        try (StockSender gremlin = new StockSender(new Servers(endpoints), 1)) {
            BulkLoader.Summary summary = new DatasetLoader(
                            gremlin, SPEC, 4, command.commandLine().getErr())
                    .loadInBulk(new AdminClient(endpoints.getFirst()), DatasetLoader.DEFAULT_BATCH_ROW_COUNT);
            printLine("   " + BenchLoadCommand.formatSummary(summary));
            return summary;
        }
    }

    private JsonNode flagAndFindCard(AdminClient writer, AdminClient reader) {
        printLine("\n3. Flagging a card on one front server, and searching for it on the other");
        int card = dataset.getFirstVertex(VertexKind.CARD);
        String fingerprint = dataset.getFingerprint(card);
        runQuery(
                writer,
                "g.V().has('card','fingerprint','%s').property('status','flagged').id()".formatted(fingerprint));
        JsonNode cards = runQuery(reader, "g.V().has('card','status','flagged').values('fingerprint')");
        if (cards.size() != 1 || !cards.get(0).asText().equals(fingerprint)) {
            throw new CommandException("The search returned %s, expected fingerprint=%s".formatted(cards, fingerprint));
        }
        // The checker of step 5 expects the generated data.
        writer.runQuery("g.V(%s).property('status','%s')".formatted(dataset.getId(card), Dataset.INITIAL_STATUS));
        return cards;
    }

    private JsonNode findRing(AdminClient client) {
        printLine("\n4. Finding a ring: accounts that share three or more identifiers with a flagged account");
        return runQuery(
                client,
                ("g.V().has('account','email','%s').out('uses_card','uses_device','ships_to').in().groupCount()"
                                + ".unfold().where(select(values).is(gte(3))).select(keys).values('email').order()")
                        .formatted(dataset.getEmail(RING_MEMBER)));
    }

    private RunReport runTraffic(List<NodeAddress> endpoints) throws InterruptedException {
        printLine("\n5. Sending %d payments, traversals and searches per second, and checking every answer"
                .formatted(RATE));
        RunSettings settings = new RunSettings(
                new Servers(endpoints),
                RunSettings.Driver.LEAN,
                1,
                5,
                5,
                0,
                1,
                1,
                2,
                Duration.ofSeconds(10),
                3,
                1_000,
                false,
                StartKeys.ZIPF,
                0,
                0,
                0);
        ClusterMonitor monitor = new ClusterMonitor(new AdminClient(endpoints.getFirst()));
        try (Benchmark benchmark = new Benchmark(settings, monitor, line -> printLine("   " + line))) {
            RunReport report = RunReport.create(benchmark.run(RATE), false, Category::getLatencyLimitMillis);
            printLine("\n" + ReportFormatter.formatReport(report).indent(3).stripTrailing());
            printLine(
                    "   These servers started seconds ago; docs/performance.md has figures for warm ones at full load.");
            return report;
        }
    }

    private JsonNode runQuery(AdminClient client, String script) {
        printLine("   " + client.getEndpoint() + "> " + script);
        JsonNode results = client.runQuery(script);
        results.forEach(result -> printLine("   ==> " + result.asText()));
        return results;
    }

    /** The narration is the demo's result, unless JSON is asked for. */
    private void printLine(String line) {
        PrintWriter writer = output.isJson()
                ? command.commandLine().getErr()
                : command.commandLine().getOut();
        writer.println(line);
    }
}
