package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A storage node dies amid network faults and never returns, and no operator acts. A second one then restarts. Both times,
 * the cluster must serve again.
 */
public final class PermanentOutage {
    private static final int NETWORK_FAULT_COUNT = 3;
    private static final int MAX_REQUEST_COUNT = 30;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(50);

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Runnable requestSender;
    private final Consumer<String> log;

    public PermanentOutage(SimulatedCluster cluster, Runnable requestSender, Consumer<String> log) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.requestSender = requestSender;
        this.log = log;
    }

    /** Needs a cluster whose nodes are all ready. {@code progressCheck} throws unless the cluster soon serves. */
    public void run(Runnable progressCheck) {
        List<ClusterNode> survivors = new ArrayList<>(cluster.getNodes(NodeRole.STORAGE));
        List<Map.Entry<String, Fault>> faults =
                new ArrayList<>(new TreeMap<>(new NetworkFaults(cluster, random).getFaults()).entrySet());
        Collections.shuffle(faults, random);
        Runnable repair = () -> {};
        for (Map.Entry<String, Fault> fault : faults.subList(0, NETWORK_FAULT_COUNT)) {
            repair.run();
            Collections.shuffle(survivors, random);
            log.accept("fault: " + fault.getKey() + " at " + survivors.getFirst());
            repair = Objects.requireNonNull(fault.getValue().inject(survivors.getFirst()));
            sendRequests();
        }
        ClusterNode lost = survivors.remove(random.nextInt(survivors.size()));
        log.accept("fault: permanent power loss at " + lost);
        lost.retire(SimulatedNode::crash);
        repair.run();
        progressCheck.run();

        sendRequests();
        log.accept("fault: kill at " + survivors.getLast());
        survivors.getLast().getMachine().kill();
        survivors.getLast().start();
        progressCheck.run();
    }

    private void sendRequests() {
        for (int count = random.nextInt(MAX_REQUEST_COUNT); count >= 0; count--) {
            requestSender.run();
            cluster.getSimulation().runFor(Duration.ofNanos(random.nextLong(2 * REQUEST_INTERVAL.toNanos())));
        }
    }
}
