package io.stratagraph.verification.simulator.cluster;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The production classes of all three tiers on the machines of one {@link Simulation}. */
public final class SimulatedCluster {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final Simulation simulation;
    private final SimulatedLayout layout;
    private final SlotTable initialSlots;
    private Map<String, NodeAddress> metadataVoters = new LinkedHashMap<>();
    private final List<ClusterNode> nodes = new ArrayList<>();
    private final Map<String, ClusterNode> nodesEverAdded = new HashMap<>();

    /** Creates and starts the nodes {@code storage1}, {@code index1}, {@code front1} and so on. */
    public SimulatedCluster(Simulation simulation, SimulatedLayout layout) {
        this(simulation, layout, SlotTable.divideEvenly(layout.shape().partitionCount()));
    }

    /** Like the other constructor, with the partitions of {@code initialSlots}. */
    public SimulatedCluster(Simulation simulation, SimulatedLayout layout, SlotTable initialSlots) {
        this.initialSlots = initialSlots;
        this.simulation = simulation;
        this.layout = layout;
        for (int index = 0; index < layout.shape().storageNodeCount(); index++) {
            SimulatedNode machine = addNode(NodeRole.STORAGE).getMachine();
            if (index < layout.shape().replicaCount()) {
                metadataVoters.put(machine.getName(), machine.getAddress());
            }
        }
        IntStream.range(0, layout.shape().indexNodeCount()).forEach(index -> addNode(NodeRole.INDEX));
        IntStream.range(0, layout.frontCount()).forEach(index -> addNode(NodeRole.FRONT));
    }

    /** Adds a node with an empty disk, whose process starts with the next event. */
    public ClusterNode addNode(NodeRole role) {
        long number = 1
                + nodesEverAdded.values().stream()
                        .filter(other -> other.getRole() == role)
                        .count();
        SimulatedNode machine = simulation.addNode(role.toString() + number);
        NodeInfo info = new NodeInfo(
                machine.getName(), role, machine.getAddress(), machine.getAddress(), layout.getZone(number));
        ClusterNode node = new ClusterNode(
                machine,
                new NodeConfig(
                        info,
                        metadataVoters,
                        layout.shape(),
                        layout.cacheBytes(),
                        FeatureVersion.SUPPORTED,
                        initialSlots),
                layout,
                simulation.getRandom());
        nodesEverAdded.put(machine.getName(), node);
        nodes.add(node);
        node.start();
        return node;
    }

    /** Starts a second process of {@code node} on a new machine, which takes over its address. */
    public ClusterNode startReplacement(ClusterNode node) {
        ClusterNode replacement = node.copyTo(simulation.addReplacement(node.getMachine()));
        routeAddress(replacement.getMachine());
        node.getMachine().resetConnections();
        replacement.start();
        return replacement;
    }

    /** Makes new connections to the address of {@code machine} reach it. */
    public void routeAddress(SimulatedNode machine) {
        simulation
                .getNetwork()
                .routeAddress(
                        Stream.concat(nodes.stream().map(ClusterNode::getMachine), Stream.of(machine))
                                .toList(),
                        machine);
    }

    /** Ends the process of a decommissioned node for good. */
    public void removeNode(ClusterNode node) {
        node.retire(SimulatedNode::kill);
        nodes.remove(node);
    }

    /** Starts a removed node again, with an empty disk. */
    public void reinstallNode(ClusterNode node) {
        node.getMachine().wipeDisk();
        ClusterNode reinstalled = node.copyTo(node.getMachine());
        nodesEverAdded.put(node.toString(), reinstalled);
        nodes.add(reinstalled);
        reinstalled.start();
    }

    public boolean isConfiguredVoter(ClusterNode node) {
        return metadataVoters.containsKey(node.toString());
    }

    /** Changes the {@code --metadata} option of every process that starts from now on. */
    public void replaceConfiguredVoter(ClusterNode voter, ClusterNode successor) {
        metadataVoters = new LinkedHashMap<>(metadataVoters);
        metadataVoters.remove(voter.toString());
        metadataVoters.put(successor.toString(), successor.getMachine().getAddress());
        nodes.forEach(node -> node.setMetadataVoters(metadataVoters));
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public SlotTable getInitialSlots() {
        return initialSlots;
    }

    public SimulatedLayout getLayout() {
        return layout;
    }

    public List<ClusterNode> getNodes() {
        return List.copyOf(nodes);
    }

    public List<ClusterNode> getNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.getRole() == role).toList();
    }

    public ClusterNode getNode(String name) {
        return Objects.requireNonNull(nodesEverAdded.get(name), name);
    }

    /** Returns the front servers that a load balancer would send requests to. */
    public List<FrontProcess> getReadyFronts() {
        return getRunningFronts().stream()
                .filter(front -> front.view().isReady())
                .toList();
    }

    /** Also returns the front servers without a cluster map, which an operator may still address. */
    public List<FrontProcess> getRunningFronts() {
        return getNodes(NodeRole.FRONT).stream()
                .map(ClusterNode::findFront)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Runs until every node is ready. */
    public void waitUntilReady(Duration timeout) {
        waitUntilEmpty(
                "these nodes are not ready",
                timeout,
                () -> nodes.stream().filter(node -> !node.isReady()).toList());
    }

    /** Runs until {@code problems} is empty, and throws a {@link Violation} that lists them after {@code timeout}. */
    public void waitUntilEmpty(String description, Duration timeout, Supplier<List<?>> problems) {
        long deadlineNanos = simulation.getNanos() + timeout.toNanos();
        for (List<?> remaining = problems.get(); !remaining.isEmpty(); remaining = problems.get()) {
            if (simulation.getNanos() >= deadlineNanos) {
                throw new Violation("Progress: after timeout=%s, %s: %s".formatted(timeout, description, remaining));
            }
            simulation.runFor(POLL_INTERVAL);
        }
    }
}
