package io.stratagraph.verification.faults;

import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.FrontConnections;
import io.stratagraph.verification.faults.cluster.RemoteCluster;
import io.stratagraph.verification.faults.history.Operation;
import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.scenario.EventLog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Checks the promises on a cluster whose faults come from outside, such as power loss, packet filters and clock changes.
 * The whole run is one history, so no fault can fall between two rounds.
 */
@Command(
        name = "observe",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        description = "Record and check a history on a running cluster, while you inject the faults.")
@SuppressWarnings("NullAway.Init")
final class ObserveCommand implements Callable<Integer> {
    private static final Duration MIN_REPORTED_OUTAGE = Duration.ofMillis(300);

    @Mixin
    private RemoteCluster cluster;

    @Mixin
    private ClientOptions clientOptions;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Every fault must be undone by then (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 120;

    @Option(
            names = "--index-updates",
            paramLabel = "N",
            description =
                    "Before --duration starts, commit this many index updates: a backlog for a paused index node.")
    private long indexUpdateCount;

    @Option(names = "--seed", description = "Chooses the requests (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Option(names = "--output-directory", required = true, paramLabel = "D", description = "Receives the history.")
    private Path outputDirectory;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws Exception {
        EventLog log = new EventLog(command.commandLine().getOut());
        Round.applySchema(cluster, Files.createDirectories(outputDirectory));
        try (FrontConnections connections = new FrontConnections(cluster)) {
            String runId = Round.createRunId();
            Clients clients = clientOptions.startClients(connections, runId, Clients.Mix.ALL, seed);
            if (indexUpdateCount > 0) {
                clients.createBulkWriter().writeUpdates(indexUpdateCount);
            }
            log.printEvent("recording for %d s".formatted(durationSeconds));
            long startNanos = System.nanoTime();
            Round round = new Round(cluster, clients, log);
            try {
                round.observe(Duration.ofSeconds(durationSeconds));
            } catch (TimeoutException e) {
                log.reportViolation(Promise.PROGRESS, e.toString());
            } finally {
                clients.stop();
                printOutages(clients.copyHistory(0), startNanos, log);
                round.checkHistory(outputDirectory.resolve("history-" + runId + ".jsonl.gz"));
            }
        }
        log.printReport();
        return log.getViolationCount() == 0 ? 0 : 1;
    }

    /** The intervals without an acknowledged write show that the faults took effect, and what they cost. */
    private static void printOutages(List<Operation> history, long startNanos, EventLog log) {
        long[] endNanos = history.stream()
                .filter(operation -> operation.isOk() && operation.kind().isWrite())
                .mapToLong(Operation::endNanos)
                .sorted()
                .toArray();
        for (int i = 1; i < endNanos.length; i++) {
            long gapNanos = endNanos[i] - endNanos[i - 1];
            if (gapNanos >= MIN_REPORTED_OUTAGE.toNanos()) {
                log.printEvent("no write was acknowledged for %.2f s from second %.1f"
                        .formatted(gapNanos / 1e9, (endNanos[i - 1] - startNanos) / 1e9));
            }
        }
    }
}
