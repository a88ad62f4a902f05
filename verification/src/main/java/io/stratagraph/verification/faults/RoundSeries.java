package io.stratagraph.verification.faults;

import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.FrontConnections;
import io.stratagraph.verification.faults.client.PhantomRaces;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.scenario.BackupCheck;
import io.stratagraph.verification.faults.scenario.EventLog;
import io.stratagraph.verification.faults.scenario.Scenario;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeoutException;

/** The rounds of one run. Of each finished round, only the hash of its final state remains. */
final class RoundSeries implements AutoCloseable {
    private final ClusterUnderTest cluster;
    private final FrontConnections connections;
    private final ClientOptions clientOptions;
    private final EventLog log;
    private final Path outputDirectory;
    private final Random random;
    private final String runId = Round.createRunId();
    private final Map<String, Long> stateHashes = new LinkedHashMap<>();
    private int roundNumber;

    RoundSeries(
            ClusterUnderTest cluster, ClientOptions clientOptions, EventLog log, Path outputDirectory, Random random) {
        this.cluster = cluster;
        this.connections = new FrontConnections(cluster);
        this.clientOptions = clientOptions;
        this.log = log;
        this.outputDirectory = outputDirectory;
        this.random = random;
    }

    /** Returns a check for the next round. */
    BackupCheck createBackupCheck() {
        return new BackupCheck(cluster, log, new Random(random.nextLong()), Map.copyOf(stateHashes));
    }

    /** Returns {@code faults} for the next round, with {@link PhantomRaces} beside them. */
    Scenario addPhantomCheck(Scenario faults) {
        return (clients, duration) -> {
            PhantomRaces races =
                    new PhantomRaces(connections, runId + "." + roundNumber + "/race", new Random(roundNumber));
            try (races) {
                faults.injectFaults(clients, duration);
            }
            Map<String, Long> winnerCounts = races.countWinners();
            log.addCount("races of searching writes with a winner", winnerCounts.size());
            winnerCounts.forEach((race, count) -> {
                if (count > 1) {
                    log.reportViolation(
                            Promise.ISOLATION, "Both writes of race=%s missed the other's vertex".formatted(race));
                }
            });
        };
    }

    /** The round's history file stays if {@code keepsHistory} or after a violation. */
    void runRound(Scenario scenario, Duration duration, boolean verifiesIndex, boolean keepsHistory) throws Exception {
        roundNumber++;
        String keyPrefix = runId + "." + roundNumber;
        log.printEvent("round " + roundNumber);
        Clients clients = clientOptions.startClients(connections, keyPrefix, scenario.getMix(), random.nextLong());
        FaultRound round = new FaultRound(cluster, clients, log);
        if (scenario.losesData()) {
            round.runWithDataLoss(scenario);
            stateHashes.clear();
            return;
        }
        Path historyFile = outputDirectory.resolve("history-" + roundNumber + ".jsonl.gz");
        int violationCount = log.getViolationCount();
        try {
            stateHashes.put(keyPrefix, round.run(scenario, duration, verifiesIndex));
        } finally {
            clients.stop();
            round.checkHistory(historyFile);
        }
        if (!keepsHistory && log.getViolationCount() == violationCount) {
            Files.delete(historyFile);
        }
    }

    /** The vertices of every round must be as that round left them. */
    void checkFinalStates() throws InterruptedException, TimeoutException {
        for (String keyPrefix : Clients.findChangedRounds(connections, stateHashes)) {
            log.reportViolation(
                    Promise.DURABILITY, "The vertices with prefix=%s changed after their round".formatted(keyPrefix));
        }
        log.addCount("rounds", stateHashes.size());
    }

    @Override
    public void close() {
        connections.close();
    }
}
