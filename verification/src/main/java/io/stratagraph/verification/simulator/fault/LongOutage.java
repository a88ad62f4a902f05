package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A storage node is absent until the others have deactivated its replicas. One of those then reboots, loses its disk or is
 * replaced by a second process, and the cluster must serve again without the absent one.
 */
public final class LongOutage {
    private static final List<String> ABSENCES = List.of("kill", "pause", "power loss");
    private static final List<String> SECOND_FAULTS = List.of("empty disk", "old disk", "power loss", "second process");

    /** Each change of leader starts the delay of the deactivation again. */
    private static final Duration ABSENCE = Duration.ofMinutes(1);

    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(3);
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(15);
    private static final int REQUEST_COUNT = 15;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Runnable requestSender;
    private final Consumer<String> log;
    private final Map<String, Fault> faults = new TreeMap<>();

    /** Needs a cluster whose nodes are all ready. */
    public LongOutage(SimulatedCluster cluster, Runnable requestSender, Consumer<String> log) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.requestSender = requestSender;
        this.log = log;
        LossBudget budget = new LossBudget(cluster, 1);
        DiskFaults diskFaults = new DiskFaults(cluster, random, budget);
        diskFaults.captureDisks();
        faults.putAll(diskFaults.getFaults());
        faults.putAll(new ProcessFaults(cluster, random).getFaults());
        faults.put("second process", SecondProcess.createFault(cluster, budget));
    }

    /** Returns what brings the absent node back. {@code progressCheck} throws unless the cluster soon serves. */
    public Runnable run(Runnable progressCheck) {
        List<ClusterNode> survivors = new ArrayList<>(cluster.getNodes(NodeRole.STORAGE));
        // Otherwise a repair may begin, and a group has no pair elections while it has four voters.
        int faultCount = survivors.size() == cluster.getLayout().shape().replicaCount() ? random.nextInt(1, 4) : 1;
        Runnable endAbsence = injectFault(ABSENCES, survivors.remove(random.nextInt(survivors.size())));
        sendRequestsFor(ABSENCE);
        for (int count = 0; count < faultCount; count++) {
            Runnable repair = injectFault(SECOND_FAULTS, survivors.get(random.nextInt(survivors.size())));
            sendRequestsFor(Duration.ofNanos(random.nextLong(1, MAX_FAULT_DURATION.toNanos())));
            repair.run();
            progressCheck.run();
            cluster.waitUntilEmpty(
                    "these nodes are not ready",
                    READY_TIMEOUT,
                    () -> survivors.stream().filter(node -> !node.isReady()).toList());
        }
        return endAbsence;
    }

    private Runnable injectFault(List<String> kinds, ClusterNode victim) {
        String kind = kinds.get(random.nextInt(kinds.size()));
        log.accept("fault: " + kind + " at " + victim);
        return Objects.requireNonNull(Objects.requireNonNull(faults.get(kind)).inject(victim));
    }

    /** Ends with a burst, so that the next fault meets commits in progress. */
    private void sendRequestsFor(Duration period) {
        for (int count = 0; count < REQUEST_COUNT; count++) {
            simulation.schedule(period.toNanos() - (random.nextLong(period.toNanos()) >> count), requestSender);
        }
        simulation.runFor(period);
    }
}
