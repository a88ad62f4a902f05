package io.stratagraph.verification.faults;

import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.Requests;
import io.stratagraph.verification.faults.cluster.Commands;
import io.stratagraph.verification.faults.cluster.Deployment;
import io.stratagraph.verification.faults.history.HistoryChecker;
import io.stratagraph.verification.faults.history.HistoryFile;
import io.stratagraph.verification.faults.history.Operation;
import io.stratagraph.verification.faults.history.Operation.Transport;
import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.scenario.EventLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One period of faults with its own vertices and its own history, so that memory does not grow with the length of a run.
 * After the faults every front server must serve again. Then the writes stop, the index must be exact in time, and a
 * final read of everything completes the history.
 */
sealed class Round permits FaultRound {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** P4's 10 s, less the 3 s that {@code index verify} gives a replica to catch up. */
    private static final double LAST_VERIFY_START_SECONDS = 7;

    private final Deployment deployment;
    final Clients clients;
    private final EventLog log;

    Round(Deployment deployment, Clients clients, EventLog log) {
        this.deployment = deployment;
        this.clients = clients;
        this.log = log;
    }

    /** Returns a prefix for keys that no earlier run on the same cluster has used. */
    static String createRunId() {
        return Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    }

    /** Adds the indexes that the clients of every round search. */
    static void applySchema(Deployment deployment, Path outputDirectory) throws IOException, InterruptedException {
        Path schemaFile = Files.writeString(outputDirectory.resolve("schema.yaml"), Requests.SCHEMA);
        deployment
                .runCommand("schema", "apply", "--keep-existing", schemaFile.toString())
                .requireSuccess();
    }

    /** Expects running clients, and faults that something else injects and undoes within {@code duration}. */
    void observe(Duration duration) throws Exception {
        try {
            Thread.sleep(duration);
            checkProgress();
        } finally {
            clients.requestStop();
        }
        checkIndexConvergence();
        clients.stop();
        clients.readFinalState();
    }

    /** Saves the history, and checks it. */
    void checkHistory(Path historyFile) throws IOException {
        List<Operation> history = clients.copyHistory(0);
        HistoryFile.write(historyFile, history);
        HistoryChecker.findViolations(history).forEach(log::reportViolation);
        for (Operation operation : history) {
            log.addCount("%s %s".formatted(operation.kind().isWrite() ? "writes" : "reads", operation.outcome()), 1);
            log.addCount("successful requests by " + operation.transport(), operation.isOk() ? 1 : 0);
        }
        log.printEvent("checked %d operations, %d of them successful; %d violations so far"
                .formatted(
                        history.size(), history.stream().filter(Operation::isOk).count(), log.getViolationCount()));
    }

    /** Every front server must complete a write and a search that were sent after the faults, and every transport a request. */
    void checkProgress() throws InterruptedException {
        long startNanos = System.nanoTime();
        Set<String> withoutWrite = new HashSet<>(deployment.getFrontAddresses().keySet());
        Set<String> withoutSearch = new HashSet<>(withoutWrite);
        Set<Transport> withoutSuccess = EnumSet.copyOf(Clients.SINGLE_REQUEST_TRANSPORTS);
        int seenCount = 0;
        while (!withoutWrite.isEmpty() || !withoutSearch.isEmpty() || !withoutSuccess.isEmpty()) {
            if (System.nanoTime() - startNanos > PROGRESS_TIMEOUT.toNanos()) {
                log.reportViolation(
                        Promise.PROGRESS,
                        "After timeout=%s, fronts=%s have completed no write, fronts=%s no search, and transports=%s no request"
                                .formatted(PROGRESS_TIMEOUT, withoutWrite, withoutSearch, withoutSuccess));
                return;
            }
            Thread.sleep(POLL_INTERVAL);
            for (Operation operation : clients.copyHistory(seenCount)) {
                seenCount++;
                if (operation.isOk() && operation.startNanos() > startNanos) {
                    withoutSuccess.remove(operation.transport());
                    if (operation.kind().isWrite()) {
                        withoutWrite.remove(operation.front());
                    } else if (operation.kind().isSearch() && operation.kind() != Operation.Kind.READ_OWNERS) {
                        withoutSearch.remove(operation.front());
                    }
                }
            }
        }
    }

    /** {@code index verify} compares as of its start, so the first clean run must start within the limit. */
    void checkIndexConvergence() throws IOException, InterruptedException {
        long stopNanos = System.nanoTime();
        Commands.Result result;
        do {
            double startSeconds = EventLog.getSecondsSince(stopNanos);
            result = deployment.runCommand("index", "verify");
            if (result.exitStatus() == 0) {
                log.addFigure("seconds from last write to start of clean `index verify`", startSeconds);
                log.addFigure(
                        "seconds from last write to end of clean `index verify`", EventLog.getSecondsSince(stopNanos));
                return;
            }
            log.printEvent("`index verify` is not clean yet: " + result.output());
        } while (EventLog.getSecondsSince(stopNanos) < LAST_VERIFY_START_SECONDS);
        log.reportViolation(Promise.INDEX_CONVERGENCE, result.output());
    }
}
