package io.stratagraph.verification.faults;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.FrontConnections;
import io.stratagraph.verification.faults.cluster.ClusterOptions;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.history.HistoryChecker;
import io.stratagraph.verification.faults.history.HistoryFile;
import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.scenario.EventLog;
import io.stratagraph.verification.faults.scenario.NamedScenario;
import io.stratagraph.verification.faults.scenario.RandomFaults;
import io.stratagraph.verification.faults.scenario.RandomFaults.Fault;
import io.stratagraph.verification.faults.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs rounds of faults against real processes, and checks what stock clients saw against every promise. */
@Command(
        name = "fault-run",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        subcommands = ObserveCommand.class,
        description =
                "Fail the nodes of a local cluster under load and check the promises. Exits with 1 on a violation.")
@SuppressWarnings("NullAway.Init")
public final class FaultRunCommand implements Callable<Integer> {
    private static final Duration ROUND_DURATION = Duration.ofSeconds(40);

    /** The benchmark outlasts the last round, so that its final checks run without faults. */
    private static final Duration BENCHMARK_MARGIN = Duration.ofSeconds(45);

    @Mixin
    private ClusterOptions clusterOptions;

    @Option(
            names = "--seed",
            description = "Chooses faults and requests; timing still varies (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    private int durationSeconds = 120;

    @Option(
            names = "--scenario",
            split = ",",
            paramLabel = "NAME",
            description = "Run these instead of random faults: ${COMPLETION-CANDIDATES}. The background benchmark"
                    + " runs for --duration, which should cover them.")
    private List<NamedScenario> namedScenarios = List.of();

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description = "Default: all of ${COMPLETION-CANDIDATES}.")
    private List<Fault> faults = List.of(Fault.values());

    @Mixin
    private ClientOptions clientOptions;

    @Option(names = "--bench-edges", paramLabel = "N", description = "Run `bench load` with this many edges first.")
    private long benchmarkEdgeCount;

    @Option(names = "--bench-rate", paramLabel = "R", description = "Run `bench run` at this rate in the background.")
    private int benchmarkRate;

    @Option(names = "--verify-at-end", description = "Run `index verify` only in the last round, for large graphs.")
    private boolean verifiesOnlyAtEnd;

    @Spec
    private CommandSpec command;

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        // The driver logs a stack trace for every failed connection; the history has those errors.
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.tinkerpop", "off");
        return new CommandLine(new FaultRunCommand())
                .registerConverter(NodeAddress.class, NodeAddress::parse)
                .setCaseInsensitiveEnumValuesAllowed(true);
    }

    @Override
    public Integer call() throws Exception {
        EventLog log = new EventLog(command.commandLine().getOut());
        try (ClusterUnderTest cluster = ClusterUnderTest.start(clusterOptions);
                FrontConnections connections = new FrontConnections(cluster)) {
            Path outputDirectory =
                    Files.createTempDirectory(cluster.getLauncher().getDirectory(), "fault-run-");
            log.printEvent("seed=%d output_directory=%s".formatted(seed, outputDirectory));
            prepareGraph(cluster, outputDirectory);
            Duration benchmarkDuration = BENCHMARK_MARGIN.plusSeconds(durationSeconds);
            try (BackgroundBenchmark benchmark = benchmarkRate == 0
                    ? null
                    : new BackgroundBenchmark(cluster, benchmarkRate, benchmarkDuration, outputDirectory)) {
                runRounds(cluster, connections, log, outputDirectory);
                if (benchmark != null) {
                    benchmark.checkAnswers(log);
                }
            } catch (TimeoutException | IllegalStateException | IOException e) {
                log.reportViolation(Promise.PROGRESS, e.toString());
                cluster.sendSignal("CONT", cluster.getAllNames());
                cluster.launchNodes(cluster.getNames(NodeRole.FRONT));
                log.printEvent(cluster.runCommand("cluster", "status").output());
            }
        }
        log.printReport();
        return log.getViolationCount() == 0 ? 0 : 1;
    }

    @Command(name = "check", description = "Check a saved history again.")
    int checkHistoryFile(@Parameters(paramLabel = "FILE") Path file) throws IOException {
        EventLog log = new EventLog(command.commandLine().getOut());
        HistoryChecker.findViolations(HistoryFile.read(file)).forEach(log::reportViolation);
        log.printReport();
        return log.getViolationCount() == 0 ? 0 : 1;
    }

    private void prepareGraph(ClusterUnderTest cluster, Path outputDirectory) throws IOException, InterruptedException {
        if (benchmarkEdgeCount > 0) {
            cluster.runCommand("bench", "load", "--edges=" + benchmarkEdgeCount).requireSuccess();
        }
        Round.applySchema(cluster, outputDirectory);
    }

    private void runRounds(ClusterUnderTest cluster, FrontConnections connections, EventLog log, Path outputDirectory)
            throws Exception {
        Random random = new Random(seed);
        Random faultRandom = new Random(random.nextLong());
        Scenario randomFaults = new RandomFaults(cluster, log, faultRandom, faults);
        List<Scenario> steps = new ArrayList<>();
        namedScenarios.forEach(named -> steps.addAll(named.createSteps(cluster, log, faultRandom)));
        String runId = Round.createRunId();
        Map<String, Long> stateHashes = new LinkedHashMap<>();
        long endNanos = System.nanoTime() + Duration.ofSeconds(durationSeconds).toNanos();
        boolean isLast = false;
        for (int number = 1; !isLast; number++) {
            Duration remaining = Duration.ofNanos(endNanos - System.nanoTime());
            isLast = steps.isEmpty() ? remaining.compareTo(ROUND_DURATION.multipliedBy(2)) < 0 : number == steps.size();
            Scenario scenario = steps.isEmpty() ? randomFaults : steps.get(number - 1);
            String keyPrefix = runId + "." + number;
            log.printEvent("round " + number);
            Clients clients = clientOptions.startClients(connections, keyPrefix, scenario.getMix(), random.nextLong());
            FaultRound round = new FaultRound(cluster, clients, log);
            if (scenario.losesData()) {
                round.runWithDataLoss(scenario);
                stateHashes.clear();
                continue;
            }
            Path historyFile = outputDirectory.resolve("history-" + number + ".jsonl.gz");
            int violationCount = log.getViolationCount();
            try {
                stateHashes.put(
                        keyPrefix,
                        round.run(scenario, isLast ? remaining : ROUND_DURATION, isLast || !verifiesOnlyAtEnd));
            } finally {
                clients.stop();
                round.checkHistory(historyFile);
            }
            if (!isLast && log.getViolationCount() == violationCount) {
                Files.delete(historyFile);
            }
        }
        for (Map.Entry<String, Long> round : stateHashes.entrySet()) {
            if (new Clients(connections, round.getKey()).readFinalState(0) != round.getValue()) {
                log.reportViolation(
                        Promise.DURABILITY,
                        "The vertices with prefix=%s changed after their round".formatted(round.getKey()));
            }
        }
        log.addCount("rounds", stateHashes.size());
    }
}
