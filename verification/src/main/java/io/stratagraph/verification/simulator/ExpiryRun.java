package io.stratagraph.verification.simulator;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.cluster.SimulatedLayout;
import io.stratagraph.verification.simulator.cluster.SlotTables;
import io.stratagraph.verification.simulator.fault.FaultInjector;
import io.stratagraph.verification.simulator.workload.Clients;
import io.stratagraph.verification.simulator.workload.ExpiryChecker;
import io.stratagraph.verification.simulator.workload.ExpiryWorkload;
import io.stratagraph.verification.simulator.workload.SchemaOperator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of the simulator with an {@link ExpiryWorkload}, under the faults of a {@link SeedRun} and jumps of the wall clocks. When
 * the faults end, everything that is expired must be removed, and the claims, halves, postings and counts must match the rest.
 */
public final class ExpiryRun {
    private static final int REQUEST_COUNT = 600;
    private static final int CLOCK_JUMP_COUNT = 12;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(15);

    private final Simulation simulation;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final SimulatedCluster cluster;
    private final ExpiryWorkload workload;

    /** @param trace receives a line for each fault; null for no trace */
    public ExpiryRun(long seed, @Nullable Consumer<String> trace) {
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        log = SeedRun.startTrace(simulation, trace);
        SimulatedLayout layout = SimulatedLayout.draw(random);
        cluster = new SimulatedCluster(
                simulation, layout, SlotTables.drawTable(layout.shape().partitionCount(), random));
        workload = new ExpiryWorkload(cluster);
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    public SeedRun.Result run() {
        cluster.waitUntilReady(RECOVERY_TIMEOUT);
        SchemaOperator schemaOperator = new SchemaOperator(cluster);
        simulation.await(schemaOperator.applySchema(workload.drawSchema()));
        simulation.await(workload.createAccounts());

        Duration period = Duration.ofMillis(random.nextInt(3000, 8000));
        FaultInjector faults = new FaultInjector(cluster, true, line -> log.accept("fault: " + line));
        faults.scheduleFaults(random.nextInt(3, 10), period);
        List<ClusterNode> storageNodes = cluster.getNodes(NodeRole.STORAGE);
        ClusterNode fastNode = storageNodes.get(random.nextInt(storageNodes.size()));
        scheduleRandomly(CLOCK_JUMP_COUNT, period, () -> moveWallClocks(fastNode));
        scheduleRandomly(REQUEST_COUNT, period, workload::sendRandomRequest);
        List<CompletableFuture<?>> commands = new ArrayList<>();
        scheduleRandomly(2, period, () -> commands.add(workload.dropAndRecreateHub()));
        scheduleRandomly(1, period, () -> commands.add(schemaOperator.applySchema(workload.drawSchema())));
        SplitScenario splits = new SplitScenario(cluster, workload::sendRandomRequest, false);
        splits.scheduleSplits(period, faults);
        simulation.runFor(period);
        faults.stop();
        cluster.getNodes().forEach(node -> node.getMachine().setWallClockError(Duration.ZERO));

        log.accept("phase: recovery");
        cluster.waitUntilEmpty(
                "these nodes are not removed", RECOVERY_TIMEOUT.multipliedBy(2), faults::getLeavingNodes);
        cluster.waitUntilReady(RECOVERY_TIMEOUT);
        cluster.waitUntilEmpty(
                "these commands have not ended",
                RECOVERY_TIMEOUT,
                () -> commands.stream().filter(command -> !command.isDone()).toList());
        commands.forEach(CompletableFuture::join);
        splits.finishSplits();
        simulation.runFor(Clients.REQUEST_TIMEOUT);
        cluster.waitUntilEmpty(
                "these elements were not removed",
                RECOVERY_TIMEOUT,
                () -> workload.readGraph().listTemporaryElements());
        checkFinalState(workload.readGraph());
        return new SeedRun.Result(
                REQUEST_COUNT,
                workload.getSuccessCount(),
                faults.getFaultCount(),
                simulation.getEventCount(),
                simulation.getDigest());
    }

    private void scheduleRandomly(int count, Duration period, Runnable task) {
        for (int index = 0; index < count; index++) {
            simulation.schedule(random.nextLong(period.toNanos()), task);
        }
    }

    /** Any clock may be behind. Of the storage nodes, only {@code fastNode} may be ahead, which stays a minority as nodes leave. */
    private void moveWallClocks(ClusterNode fastNode) {
        for (ClusterNode node : cluster.getNodes()) {
            boolean mayBeAhead = node.equals(fastNode) || node.getRole() != NodeRole.STORAGE;
            Duration error = Duration.ofMillis(1L << random.nextInt(8, 42));
            node.getMachine()
                    .setWallClockError(random.nextInt(8) == 0 ? error.negated() : mayBeAhead ? error : Duration.ZERO);
        }
    }

    private void checkFinalState(ExpiryChecker.Graph graph) {
        IndexChecker indexChecker = new IndexChecker(cluster);
        indexChecker.waitUntilExact();
        indexChecker.comparePostings(graph.vertices(), graph.edges());
        GraphChecker.requireNoDifference(cluster);
    }
}
