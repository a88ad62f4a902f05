package io.stratagraph.verification.simulator;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.OperatorClient;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.fault.FaultInjector;
import io.stratagraph.verification.simulator.fault.MajorityLoss;
import io.stratagraph.verification.simulator.history.Baseline;
import io.stratagraph.verification.simulator.history.CommitObserver;
import io.stratagraph.verification.simulator.history.Violation;
import io.stratagraph.verification.simulator.workload.Clients;
import io.stratagraph.verification.simulator.workload.SchemaOperator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Loses a majority of replicas under load, and recovers it while other faults strike.
 *
 * <p>Clients keep sending throughout. An attempt that obtains a snapshot in a new recovery epoch waits until the {@link
 * Baseline} has been read, so the history is checked from the very first snapshot after the loss.
 */
final class MajorityLossPhase {
    private static final Duration RECOVERY_FAULT_PERIOD = Duration.ofSeconds(3);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_RECOVERY_FAULT_COUNT = 4;
    private static final int REQUESTS_PER_PERIOD = 80;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Clients clients;
    private final OperatorClient operator;
    private final CommitObserver commits;
    private final SchemaOperator schemaOperator;
    private final Runnable requestSender;
    private final Consumer<String> log;

    MajorityLossPhase(
            SimulatedCluster cluster,
            Clients clients,
            CommitObserver commits,
            SchemaOperator schemaOperator,
            Runnable requestSender,
            Consumer<String> log) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.clients = clients;
        this.operator = new OperatorClient(cluster);
        this.commits = commits;
        this.schemaOperator = schemaOperator;
        this.requestSender = requestSender;
        this.log = line -> log.accept("fault: " + line);
    }

    /** Returns the graph that the recovery has left, once the cluster is healthy again. */
    Baseline run() {
        commits.ignoreEpochsBefore(Long.MAX_VALUE);
        sendRequestsFor(Duration.ofMillis(random.nextInt(100, 1500)));
        MajorityLoss loss = new MajorityLoss(cluster, log);
        loss.beginLostInterval();
        if (random.nextInt(3) == 0) {
            schemaOperator.changeSchema();
        }
        if (random.nextInt(4) == 0) {
            cluster.addNode(NodeRole.STORAGE);
        }
        sendRequestsFor(Duration.ofMillis(random.nextInt(100, 5000)));

        long lostEpoch = cluster.getReadyFronts().stream()
                .mapToLong(front -> front.view().getMap().recovery().epoch())
                .max()
                .orElseThrow();
        loss.endLostInterval();
        CompletableFuture<?> recovery = operator.acceptDataLoss(loss::getLostNodes, loss::followAdvice);
        CompletableFuture<Baseline> baseline = operator.callWithRetries(front -> readBaseline(front, lostEpoch));
        clients.holdAttemptsAfter(lostEpoch, baseline.thenAccept(graph -> commits.ignoreEpochsBefore(graph.epoch())));
        CompletableFuture<Void> recovered = new CompletableFuture<>();
        operator.acceptRebootsOfSoleVoters(loss::getLostNodes, recovered::isDone);
        FaultInjector faults = new FaultInjector(cluster, false, log);
        faults.scheduleFaults(random.nextInt(MAX_RECOVERY_FAULT_COUNT + 1), RECOVERY_FAULT_PERIOD);
        sendRequestsFor(RECOVERY_FAULT_PERIOD);
        faults.stop();

        waitUntilDone("the operator's recovery", recovery);
        waitUntilDone("the first read after the loss", baseline);
        recovered.complete(null);
        cluster.waitUntilEmpty("these requests have not ended", RECOVERY_TIMEOUT, clients::getRunningRequests);
        cluster.waitUntilEmpty("these nodes are not removed", RECOVERY_TIMEOUT, faults::getLeavingNodes);
        cluster.waitUntilReady(RECOVERY_TIMEOUT);
        GraphChecker.requireNoDifference(cluster);
        if (baseline.join().hasLostSchema() && !loss.mayHaveDestroyedAllReplicas()) {
            throw new Violation("P1: the schema is lost, although a replica of every partition has kept its disk");
        }
        return baseline.join();
    }

    private static CompletableFuture<Baseline> readBaseline(FrontProcess front, long lostEpoch) {
        return front.transactions().runRead(front.getDeadlineNanos(Clients.REQUEST_TIMEOUT), transaction -> {
            long epoch = front.view().getEpoch(transaction.getTimestamp());
            return Baseline.readGraph(transaction, epoch).thenApply(baseline -> {
                if (epoch <= lostEpoch) {
                    throw new Violation(
                            "P6: every partition served epoch=%d after a majority was lost".formatted(epoch));
                }
                return baseline;
            });
        });
    }

    private void sendRequestsFor(Duration period) {
        for (int count = 0; count < REQUESTS_PER_PERIOD; count++) {
            simulation.schedule(random.nextLong(period.toNanos()), requestSender);
        }
        simulation.runFor(period);
    }

    private void waitUntilDone(String description, CompletableFuture<?> operation) {
        cluster.waitUntilEmpty(
                "still running",
                RECOVERY_TIMEOUT,
                () -> operation.isDone()
                        ? List.of()
                        : List.of(description, "lastRefusal=" + operator.getLastRefusal()));
    }
}
