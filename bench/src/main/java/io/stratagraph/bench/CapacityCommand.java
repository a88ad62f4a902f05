package io.stratagraph.bench;

import static io.stratagraph.bench.OptionRanges.requireWithin;

import io.stratagraph.bench.capacity.CapacityBenchmark;
import io.stratagraph.bench.capacity.CapacityReport;
import io.stratagraph.bench.client.Servers;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.cluster.TemporaryCluster;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.load.DatasetLoader;
import io.stratagraph.bench.report.ClusterMonitor;
import io.stratagraph.bench.report.RunResult;
import io.stratagraph.bench.run.Benchmark;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "capacity",
        showDefaultValues = true,
        description =
                "Find the highest rate within the limits on a temporary cluster, and the cost of an operation there."
                        + " Exits with 1 on a wrong answer, or without a result.")
@SuppressWarnings("NullAway.Init")
final class CapacityCommand implements Callable<Integer> {
    private static final int MAX_RATE = 10_000_000;
    private static final int MAX_DEFAULT_START_RATE = 20_000;
    private static final int START_RATE_PER_CORE = 1_250;
    private static final Duration SETTLING_TIMEOUT = Duration.ofMinutes(5);

    @Option(names = "--edges", paramLabel = "N", description = "The number of edges.")
    private long edgeCount = 2_000_000;

    @Option(
            names = "--start-rate",
            paramLabel = "R",
            description = "The rate of the warm-up and of the first trial; 0 is 1,250 per server core, at most 20,000.")
    private int startRate;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "Traffic before the first trial (default: 15, or 45 with --rates).")
    private @Nullable Integer warmUpSeconds;

    @Option(names = "--trials", paramLabel = "N", description = "The measured trials of a search.")
    private int trialCount = 18;

    @Option(
            names = "--trial-operations",
            paramLabel = "N",
            description = "The measured operations of each trial of a search.")
    private int trialOperationCount = 120_000;

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "R",
            showDefaultValue = Visibility.NEVER,
            description = "Measure these rates instead of searching.")
    private List<Integer> rates = List.of();

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured time at each of --rates.")
    private int durationSeconds = 16;

    @Option(
            names = "--max-stolen-percent",
            paramLabel = "PERCENT",
            description = "Discard a trial in which a hypervisor withholds more of the host's CPU time.")
    private double maxStolenPercent = 2;

    @Option(
            names = "--loaded-directory",
            paramLabel = "D",
            description =
                    "Start from a copy of the loaded cluster in D. If D is absent, first load a cluster and keep it there.")
    private @Nullable Path loadedDirectory;

    @Mixin
    private DatasetOptions datasetOptions;

    @Mixin
    private TemporaryClusterOptions clusterOptions;

    @Mixin
    private GeneratorOptions generator;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        validateOptions();
        CapacityBenchmark.Settings settings = new CapacityBenchmark.Settings(
                edgeCount,
                generator.getWritePercent(),
                startRate > 0
                        ? startRate
                        : Math.min(MAX_DEFAULT_START_RATE, START_RATE_PER_CORE * clusterOptions.getServerCoreCount()),
                getWarmUpSeconds(),
                generator.getFinalCheckCount(),
                maxStolenPercent,
                generator::getLatencyLimitMillis);
        if (loadedDirectory != null && !Files.exists(loadedDirectory)) {
            try (TemporaryCluster cluster = clusterOptions.createCluster()) {
                startLoadedCluster(cluster);
                cluster.saveCluster(loadedDirectory);
            }
        }
        CapacityReport report;
        try (TemporaryCluster cluster = clusterOptions.createCluster()) {
            if (loadedDirectory != null) {
                cluster.restoreCluster(loadedDirectory);
            }
            report = measureCluster(cluster, startLoadedCluster(cluster), settings);
        }
        output.printResult(report, report.formatText());
        return (rates.isEmpty() ? report.capacity() != null : report.rates().size() == rates.size()) ? 0 : 1;
    }

    /** The cost of an operation falls for about 40 s of traffic. A search spends most of that time on its approach. */
    private int getWarmUpSeconds() {
        return Objects.requireNonNullElse(warmUpSeconds, rates.isEmpty() ? 15 : 45);
    }

    private void validateOptions() throws IOException {
        requireWithin(command, "--edges", edgeCount, DatasetSpec.MIN_EDGE_COUNT, DatasetSpec.MAX_EDGE_COUNT);
        requireWithin(command, "--start-rate", startRate, 0, MAX_RATE);
        requireWithin(command, "--warm-up", getWarmUpSeconds(), 0, 3600);
        requireWithin(command, "--trials", trialCount, 2, 1000);
        requireWithin(command, "--trial-operations", trialOperationCount, 100, 100_000_000);
        requireWithin(command, "--duration", durationSeconds, 1, 3600);
        requireWithin(command, "--max-stolen-percent", (long) Math.floor(maxStolenPercent), 0, 100);
        rates.forEach(rate -> requireWithin(command, "--rates", rate, 1, MAX_RATE));
        if (Set.copyOf(rates).size() < rates.size()) {
            throw new ParameterException(command.commandLine(), "--rates=%s names a rate twice".formatted(rates));
        }
        for (String option : rates.isEmpty() ? List.of("--duration") : List.of("--trials", "--trial-operations")) {
            if (command.commandLine().getParseResult().hasMatchedOption(option)) {
                throw new ParameterException(
                        command.commandLine(),
                        "%s has no effect %s --rates".formatted(option, rates.isEmpty() ? "without" : "with"));
            }
        }
        if (loadedDirectory != null && Files.exists(loadedDirectory) && !LocalCluster.exists(loadedDirectory)) {
            throw new ParameterException(
                    command.commandLine(),
                    "--loaded-directory=%s must be absent or hold a cluster".formatted(loadedDirectory));
        }
        generator.validateRanges();
        clusterOptions.validateOptions();
    }

    /** For a restored cluster, the load only checks that it holds the same graph. */
    private ClusterMonitor startLoadedCluster(TemporaryCluster cluster) throws IOException, InterruptedException {
        clusterOptions.startNodes(cluster, output::printProgress);
        Servers servers = new Servers(cluster.getEndpoints());
        AdminClient client = new AdminClient(servers.endpoints().getFirst());
        try (StockSender gremlin = new StockSender(servers, 1)) {
            DatasetLoader loader = new DatasetLoader(
                    gremlin,
                    datasetOptions.toSpec(edgeCount, 1),
                    0,
                    command.commandLine().getErr());
            output.printProgress(
                    BenchLoadCommand.formatSummary(loader.loadInBulk(client, DatasetLoader.DEFAULT_BATCH_ROW_COUNT)));
        }
        ClusterMonitor monitor = new ClusterMonitor(client);
        monitor.waitUntilCompacted(SETTLING_TIMEOUT);
        return monitor;
    }

    private CapacityReport measureCluster(
            TemporaryCluster cluster, ClusterMonitor monitor, CapacityBenchmark.Settings settings)
            throws IOException, InterruptedException {
        monitor.waitUntilCachesAreFilled(SETTLING_TIMEOUT);
        clusterOptions.pinGenerator();
        Servers servers = new Servers(cluster.getEndpoints());
        try (Benchmark benchmark = new Benchmark(generator.toSettings(servers), monitor, _ -> {})) {
            CapacityBenchmark series = new CapacityBenchmark(
                    settings,
                    plan -> {
                        RunResult result = benchmark.run(plan);
                        cluster.requireAllNodesRunning();
                        return result;
                    },
                    output::printProgress);
            return rates.isEmpty()
                    ? series.findCapacity(trialCount, trialOperationCount)
                    : series.measureRates(rates, durationSeconds);
        }
    }
}
