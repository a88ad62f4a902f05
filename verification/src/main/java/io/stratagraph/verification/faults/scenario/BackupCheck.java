package io.stratagraph.verification.faults.scenario;

import io.stratagraph.model.CommandException;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.FrontConnections;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.Commands;
import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.scenario.RandomFaults.Fault;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/**
 * Takes a backup while clients write and nodes fail, and restores it into a second cluster whose nodes fail too. The
 * restored vertices of the current round enter its history as one more reader, and those of earlier rounds must be unchanged.
 */
public final class BackupCheck {
    private record Backup(Path directory, long startNanos, long endNanos) {}

    /** Faults can fail a command for as long as they last, so this is well above the length of a round. */
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int MAX_FAULT_DELAY_MILLIS = 4000;
    private static final int MAX_RESTORE_FAULT_COUNT = 3;
    private static final int TARGET_STORAGE_COUNT = 3;
    private static final List<Fault> RESTORE_FAULTS = List.of(
            Fault.KILL_FRONT,
            Fault.KILL_STORAGE_MINORITY,
            Fault.KILL_ALL,
            Fault.PAUSE_STORAGE_MINORITY,
            Fault.EMPTY_STORAGE_DISKS);

    private final ClusterUnderTest cluster;
    private final EventLog log;
    private final Random random;
    private final Map<String, Long> stateHashes;

    /** {@code stateHashes} has the hash of the final state of each earlier round, by its key prefix. */
    public BackupCheck(ClusterUnderTest cluster, EventLog log, Random random, Map<String, Long> stateHashes) {
        this.cluster = cluster;
        this.log = log;
        this.random = random;
        this.stateHashes = stateHashes;
    }

    /**
     * Returns a scenario that runs {@code faults} and, beside them, the backup and its restore. After the round's duration,
     * the faults pause until a backup has succeeded, and then continue until the restore is checked.
     */
    public Scenario runDuring(Scenario faults) {
        return (clients, duration) -> {
            try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
                Future<Backup> backup = executor.submit(() -> {
                    Thread.sleep(random.nextLong(1 + duration.toMillis() / 2));
                    return createBackup();
                });
                Future<?> check = executor.submit(() -> {
                    checkRestore(backup.get(), clients);
                    return null;
                });
                faults.injectFaults(clients, duration);
                backup.get();
                while (!check.isDone()) {
                    faults.injectFaults(clients, Duration.ZERO);
                }
                check.get();
            }
        };
    }

    /** Returns a scenario that takes the backup, runs {@code faults}, and then restores. */
    public Scenario runAround(Scenario faults) {
        return (clients, duration) -> {
            Thread.sleep(duration.dividedBy(2));
            Backup backup = createBackup();
            faults.injectFaults(clients, duration.dividedBy(2));
            checkRestore(backup, clients);
        };
    }

    private Backup createBackup() throws IOException, InterruptedException, TimeoutException {
        Path directory = Files.createTempDirectory(cluster.getLauncher().getDirectory(), "restore-")
                .resolve("backup");
        long firstStartNanos = System.nanoTime();
        while (true) {
            long startNanos = System.nanoTime();
            Commands.Result result = runCommand(cluster, "backup", "create", directory.toString());
            long endNanos = System.nanoTime();
            log.printEvent("`backup create`: " + result.output());
            if (result.exitStatus() == 0) {
                log.addCount("backups", 1);
                return new Backup(directory, startNanos, endNanos);
            }
            log.addCount("backups that a fault interrupted", 1);
            if (Commands.runStratagraph("backup", "verify", directory.toString())
                            .exitStatus()
                    == 0) {
                log.reportViolation(Promise.BACKUP, "`backup verify` accepts the failed backup=" + directory);
            }
            Commands.runTool("rm", "-rf", directory.toString());
            waitForRetry(firstStartNanos, result);
        }
    }

    private void checkRestore(Backup backup, Clients clients) throws Exception {
        Path directory = backup.directory().resolveSibling("cluster");
        int violationCount = log.getViolationCount();
        try (ClusterUnderTest target = cluster.startEmptyCluster(directory, TARGET_STORAGE_COUNT)) {
            restoreDuringFaults(backup, target, clients);
            try (FrontConnections connections = new FrontConnections(target)) {
                clients.recordRestoredState(connections, backup.startNanos(), backup.endNanos());
                for (String keyPrefix : Clients.findChangedRounds(connections, stateHashes)) {
                    log.reportViolation(
                            Promise.BACKUP,
                            "The vertices with prefix=%s differ after the restore of backup=%s"
                                    .formatted(keyPrefix, backup.directory()));
                }
            }
            for (String subject : List.of("graph", "index")) {
                Commands.Result audit = target.runCommand(subject, "verify");
                if (audit.exitStatus() != 0) {
                    log.reportViolation(
                            Promise.BACKUP,
                            "After the restore of backup=%s: %s".formatted(backup.directory(), audit.output()));
                }
            }
        }
        log.addCount("backups restored and checked", 1);
        if (log.getViolationCount() == violationCount) {
            Commands.runTool("rm", "-rf", directory.toString());
        }
    }

    private void restoreDuringFaults(Backup backup, ClusterUnderTest target, Clients clients) throws Exception {
        Path logFile = target.getLauncher().getDirectory().resolve("faults.log");
        try (PrintWriter output = new PrintWriter(logFile.toFile(), StandardCharsets.UTF_8);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Scenario faults = new RandomFaults(target, new EventLog(output), random, RESTORE_FAULTS);
            Future<?> restore = executor.submit(() -> {
                restoreWithRetries(backup, target);
                return null;
            });
            for (int faultCount = 0; faultCount < MAX_RESTORE_FAULT_COUNT && !restore.isDone(); faultCount++) {
                faults.injectFaults(clients, Duration.ZERO);
                log.addCount("faults during a restore", 1);
                Thread.sleep(random.nextInt(MAX_FAULT_DELAY_MILLIS));
            }
            restore.get();
        }
    }

    private void restoreWithRetries(Backup backup, ClusterUnderTest target)
            throws IOException, InterruptedException, TimeoutException {
        long firstFailureNanos = 0;
        for (int attempt = 0; ; attempt++) {
            Commands.Result result = runCommand(
                    target, "backup", "restore", "--resume", backup.directory().toString());
            log.printEvent("`backup restore`: " + result.output());
            // The previous attempt may have finished the restore and lost the response.
            if (result.exitStatus() == 0 || (attempt > 0 && result.output().contains("has no unfinished restore"))) {
                return;
            }
            log.addCount("restores that a fault interrupted", 1);
            firstFailureNanos = attempt == 0 ? System.nanoTime() : firstFailureNanos;
            waitForRetry(firstFailureNanos, result);
        }
    }

    /** A cluster without a running front server fails the command. */
    private static Commands.Result runCommand(ClusterUnderTest cluster, String... arguments)
            throws IOException, InterruptedException {
        try {
            return cluster.runCommand(arguments);
        } catch (CommandException e) {
            return new Commands.Result(1, String.valueOf(e.getMessage()));
        }
    }

    private static void waitForRetry(long startNanos, Commands.Result failure)
            throws InterruptedException, TimeoutException {
        if (System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
            throw new TimeoutException(
                    "A backup command still fails after timeout=%s: %s".formatted(RETRY_TIMEOUT, failure.output()));
        }
        Thread.sleep(RETRY_DELAY);
    }
}
