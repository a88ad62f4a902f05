package io.stratagraph.verification.faults;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.verification.faults.cluster.ClusterOptions;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.history.HistoryChecker;
import io.stratagraph.verification.faults.history.HistoryFile;
import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.scenario.EventLog;
import io.stratagraph.verification.faults.scenario.NamedScenario;
import io.stratagraph.verification.faults.scenario.PeakFailures;
import io.stratagraph.verification.faults.scenario.RandomFaults;
import io.stratagraph.verification.faults.scenario.RandomFaults.Fault;
import io.stratagraph.verification.faults.scenario.ReleaseUpgrade;
import io.stratagraph.verification.faults.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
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

    @Option(
            names = "--capacity",
            paramLabel = "R",
            description =
                    "The operations per second that `bench capacity` finds. The PEAK scenarios send a share of it.")
    private int capacity;

    @Option(names = "--verify-at-end", description = "Run `index verify` only in the last round, for large graphs.")
    private boolean verifiesOnlyAtEnd;

    @Option(
            names = "--backup-interval",
            paramLabel = "ROUNDS",
            description =
                    "During the random faults of one round in this many, take a backup and restore it into 5 further"
                            + " nodes with 4 GB in all; 0 for none (default: ${DEFAULT-VALUE}).")
    private int backupInterval = 5;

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
        if (capacity != 0 && benchmarkRate != 0) {
            throw new ParameterException(
                    command.commandLine(),
                    "--capacity and --bench-rate exclude each other: a graph takes one run at a time");
        }
        EventLog log = new EventLog(command.commandLine().getOut());
        try (ClusterUnderTest cluster = ClusterUnderTest.start(clusterOptions)) {
            Path outputDirectory =
                    Files.createTempDirectory(cluster.getLauncher().getDirectory(), "fault-run-");
            log.printEvent("seed=%d output_directory=%s".formatted(seed, outputDirectory));
            prepareGraph(cluster, outputDirectory);
            try {
                runWithBenchmark(cluster, log, outputDirectory);
            } catch (TimeoutException | IllegalStateException | IOException | ExecutionException e) {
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

    private void runWithBenchmark(ClusterUnderTest cluster, EventLog log, Path outputDirectory) throws Exception {
        Random random = new Random(seed);
        Random faultRandom = new Random(random.nextLong());
        try (RoundSeries rounds = new RoundSeries(cluster, clientOptions, log, outputDirectory, random)) {
            if (cluster.runsOldRelease()) {
                ReleaseUpgrade restarts = new ReleaseUpgrade(cluster, log, new Random(seed));
                Scenario upgrade = restarts.isRolling() ? rounds.addPhantomCheck(restarts) : restarts;
                rounds.runRound(
                        backupInterval > 0 ? rounds.createBackupCheck().runAround(upgrade) : upgrade,
                        ROUND_DURATION,
                        !verifiesOnlyAtEnd,
                        true);
            }
            Duration benchmarkDuration = BENCHMARK_MARGIN.plusSeconds(durationSeconds);
            try (BackgroundBenchmark benchmark = benchmarkRate == 0
                    ? null
                    : new BackgroundBenchmark(cluster, benchmarkRate, benchmarkDuration, outputDirectory)) {
                runRounds(cluster, rounds, log, faultRandom);
                rounds.checkFinalStates();
                if (benchmark != null) {
                    benchmark.checkAnswers(log);
                }
            }
        }
    }

    private void runRounds(ClusterUnderTest cluster, RoundSeries rounds, EventLog log, Random faultRandom)
            throws Exception {
        Scenario randomFaults = new RandomFaults(cluster, log, faultRandom, faults);
        List<Scenario> steps = new ArrayList<>();
        PeakFailures peak = new PeakFailures(cluster, log, capacity);
        namedScenarios.forEach(named -> steps.addAll(named.createSteps(cluster, log, faultRandom, peak)));
        long endNanos = System.nanoTime() + Duration.ofSeconds(durationSeconds).toNanos();
        boolean isLast = false;
        for (int index = 0; !isLast; index++) {
            Duration remaining = Duration.ofNanos(Math.max(0, endNanos - System.nanoTime()));
            isLast = steps.isEmpty()
                    ? remaining.compareTo(ROUND_DURATION.multipliedBy(2)) < 0
                    : index == steps.size() - 1;
            Scenario scenario = steps.isEmpty() ? randomFaults : steps.get(index);
            if (steps.isEmpty() && backupInterval > 0 && index % backupInterval == 0) {
                scenario = rounds.createBackupCheck().runDuring(scenario);
            }
            if (steps.isEmpty()) {
                scenario = rounds.addPhantomCheck(scenario);
            }
            rounds.runRound(scenario, isLast ? remaining : ROUND_DURATION, isLast || !verifiesOnlyAtEnd, isLast);
        }
    }
}
