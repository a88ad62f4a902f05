package io.stratagraph.bench;

import io.stratagraph.bench.report.ClusterMonitor;
import io.stratagraph.bench.report.RestartReport;
import io.stratagraph.bench.report.RunReport;
import io.stratagraph.bench.report.RunResult;
import io.stratagraph.bench.run.Benchmark;
import io.stratagraph.bench.run.RunSettings;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.model.CommandException;
import io.stratagraph.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restart",
        showDefaultValues = true,
        description =
                "Run the benchmark while each node of a local cluster restarts in turn. Exits with 1 if that disturbs it.")
@SuppressWarnings("NullAway.Init")
final class RestartCommand implements Callable<Integer> {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(1);

    @Option(names = "--directory", required = true, paramLabel = "D", description = "The cluster's directory.")
    private Path directory;

    @Option(names = "--nodes", split = ",", paramLabel = "NAME", description = "The nodes to restart, if not all.")
    private List<String> nodeNames = List.of();

    @Mixin
    private TrafficOptions traffic;

    @Mixin
    private ServerOptions serverOptions;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(directory);
        List<LocalNode> nodes = nodeNames.isEmpty()
                ? cluster.getNodes()
                : nodeNames.stream().map(cluster::getNode).toList();
        serverOptions.setDefaultEndpoints(cluster.getEndpoints());
        RunSettings settings = traffic.toSettings(serverOptions.toServers(), 0, 1, true);
        List<RestartReport.Restart> restarts = new CopyOnWriteArrayList<>();
        Thread operator = Thread.ofPlatform().daemon().unstarted(() -> restartNodes(cluster, nodes, restarts::add));
        RunResult result;
        try (Benchmark benchmark =
                new Benchmark(settings, new ClusterMonitor(serverOptions.createAdminClient()), output::printProgress)) {
            result = benchmark.run(traffic.getRate(), operator::start);
        }
        operator.join();
        RestartReport report = RestartReport.create(
                RunReport.create(result, false, traffic::getLatencyLimitMillis),
                restarts,
                nodes.size(),
                traffic::getLatencyLimitMillis);
        output.printResult(report, report.formatText());
        return report.violations().isEmpty() ? 0 : 1;
    }

    /** Follows the procedure of docs/operations.md, and stops at the first node that does not return. */
    private void restartNodes(LocalCluster cluster, List<LocalNode> nodes, Consumer<RestartReport.Restart> listener) {
        long startNanos = System.nanoTime();
        DoubleSupplier clock = () -> (System.nanoTime() - startNanos) / 1e9;
        try {
            for (LocalNode node : nodes) {
                Thread.sleep(SETTLE_TIME);
                output.printProgress("Restarting " + node.name());
                double stopSeconds = clock.getAsDouble();
                cluster.stopNode(node.name());
                cluster.startNode(node.name());
                listener.accept(new RestartReport.Restart(node.name(), stopSeconds, clock.getAsDouble()));
            }
        } catch (IOException | InterruptedException | CommandException e) {
            output.printProgress("The restart failed: " + e.getMessage());
        }
    }
}
