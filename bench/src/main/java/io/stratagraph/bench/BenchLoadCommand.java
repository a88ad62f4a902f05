package io.stratagraph.bench;

import io.stratagraph.bench.client.Servers;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.load.DatasetLoader;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.load.BulkLoader;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "load", description = "Apply the benchmark's schema and load a generated fraud graph. Resumable.")
@SuppressWarnings("NullAway.Init")
final class BenchLoadCommand implements Callable<Integer> {
    @Option(names = "--edges", required = true, paramLabel = "N", description = "The number of edges.")
    private long edgeCount;

    @Option(names = "--seed", description = "The seed of the data (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Option(
            names = "--through-gremlin",
            description = "Load with Gremlin requests alone, into a server that already has the schema.")
    private boolean usesGremlin;

    @Option(names = "--batch-rows", paramLabel = "N", description = "Rows per transaction (default: ${DEFAULT-VALUE}).")
    private int batchRowCount = DatasetLoader.DEFAULT_BATCH_ROW_COUNT;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "The most batches in flight (default: 8 per front server).")
    private int concurrency;

    @Mixin
    private DatasetOptions datasetOptions;

    @Mixin
    private ServerOptions serverOptions;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        OptionRanges.requireWithin(
                command, "--edges", edgeCount, DatasetSpec.MIN_EDGE_COUNT, DatasetSpec.MAX_EDGE_COUNT);
        OptionRanges.requireWithin(command, "--batch-rows", batchRowCount, 100, 50_000);
        OptionRanges.requireWithin(command, "--concurrency", concurrency, 0, 10_000);
        Servers servers = serverOptions.toServers();
        BulkLoader.Summary summary;
        try (StockSender gremlin = new StockSender(servers, usesGremlin ? 4 : 1)) {
            DatasetLoader loader = new DatasetLoader(
                    gremlin,
                    datasetOptions.toSpec(edgeCount, seed),
                    concurrency,
                    command.commandLine().getErr());
            summary = usesGremlin
                    ? loader.loadThroughGremlin(servers.endpoints().size())
                    : loader.loadInBulk(serverOptions.createAdminClient(), batchRowCount);
        }
        output.printResult(summary, formatSummary(summary));
        return 0;
    }

    static String formatSummary(BulkLoader.Summary summary) {
        return String.format(
                Locale.ROOT,
                "Loaded %,d vertices and %,d edges in %.1f s: %,.0f edges/s, %d batches resent.",
                summary.vertexRowCount(),
                summary.edgeRowCount(),
                summary.seconds(),
                summary.edgeRowCount() / summary.seconds(),
                summary.resendCount());
    }
}
