package io.stratagraph.bench;

import static io.stratagraph.bench.OptionRanges.requireWithin;

import io.stratagraph.bench.isolation.HeavyWork;
import io.stratagraph.bench.isolation.IsolationBenchmark;
import io.stratagraph.bench.isolation.IsolationReport;
import io.stratagraph.bench.report.ClusterMonitor;
import io.stratagraph.bench.run.Benchmark;
import io.stratagraph.bench.run.RunSettings;
import io.stratagraph.cli.options.OutputOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "isolation",
        showDefaultValues = true,
        description = "Run the benchmark without and with each kind of heavy work. Exits with 1 if one disturbs it.")
@SuppressWarnings("NullAway.Init")
final class IsolationCommand implements Callable<Integer> {
    @Option(names = "--work", split = ",", paramLabel = "KIND", description = "The kinds of heavy work.")
    private List<HeavyWork> kinds = List.of(HeavyWork.values());

    @Option(
            names = "--deleted-edges",
            paramLabel = "N",
            description = "The edges that edge_deletion creates and deletes.")
    private int deletedEdgeCount = 1_000_000;

    @Option(names = "--deletion-batch", paramLabel = "N", description = "The edges that each of its requests deletes.")
    private int deletionBatchSize = 10_000;

    @Mixin
    private TrafficOptions traffic;

    @Mixin
    private ServerOptions serverOptions;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        requireWithin(command, "--deleted-edges", deletedEdgeCount, 1, 100_000_000);
        requireWithin(command, "--deletion-batch", deletionBatchSize, 1, 100_000);
        RunSettings settings = traffic.toSettings(serverOptions.toServers(), 0, 1, false);
        ClusterMonitor monitor = new ClusterMonitor(serverOptions.createAdminClient());
        List<IsolationReport> reports = new ArrayList<>();
        try (Benchmark benchmark = new Benchmark(settings, monitor, output::printProgress)) {
            IsolationBenchmark isolation = new IsolationBenchmark(
                    benchmark,
                    settings.servers(),
                    monitor,
                    traffic.getRate(),
                    Duration.ofSeconds(settings.durationSeconds()),
                    deletedEdgeCount,
                    deletionBatchSize,
                    traffic::getLatencyLimitMillis);
            for (HeavyWork work : kinds) {
                output.printProgress("Measuring without and with work=" + work);
                reports.add(isolation.measureWork(work));
                output.printProgress(reports.getLast().formatHeadline());
            }
        }
        output.printResult(
                Map.of("runs", reports),
                reports.stream().map(IsolationReport::formatText).collect(Collectors.joining("\n")));
        return reports.stream().allMatch(report -> report.violations().isEmpty()) ? 0 : 1;
    }
}
