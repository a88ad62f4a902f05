package io.stratagraph.storage.partition;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.partition.state.PartitionOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Three simulated storage nodes with three partitions, and clients that speak the storage protocol. */
final class StorageCluster {
    static final int PARTITION_COUNT = 3;
    static final String INDEX_NODE_NAME = "index1";
    static final PartitionOptions OPTIONS = new PartitionOptions(Duration.ofSeconds(3), Duration.ofSeconds(6), 2_000);

    private record RunningNode(NodeRuntime runtime, StorageNode node) {}

    final Simulation simulation;
    final List<SimulatedNode> nodes = new ArrayList<>();
    private final Map<String, NodeAddress> metadataVoters = new LinkedHashMap<>();
    private final Map<String, RunningNode> processes = new LinkedHashMap<>();
    private int clientCount;
    private long nextVertexId = 1;

    StorageCluster(long seed) {
        simulation = new Simulation(seed);
        for (int i = 1; i <= 3; i++) {
            SimulatedNode node = simulation.addNode("storage" + i);
            nodes.add(node);
            metadataVoters.put(node.getName(), node.getAddress());
        }
        nodes.forEach(this::start);
        StorageClient indexNode = new StorageClient(this, simulation.addNode(INDEX_NODE_NAME), NodeRole.INDEX);
        indexNode.runtime.getLoop().execute(() -> indexNode.view.start(() -> NodeStatus.of(true)));
        waitUntilReady();
    }

    NodeConfig createConfig(SimulatedNode node, NodeRole role) {
        return new NodeConfig(
                new NodeInfo(node.getName(), role, node.getAddress(), node.getAddress(), ""),
                metadataVoters,
                new ClusterShape(3, 1, PARTITION_COUNT, 3, 1),
                16 << 20);
    }

    void start(SimulatedNode node) {
        NodeRuntime runtime = node.start();
        StorageNode storageNode =
                new StorageNode(runtime, createConfig(node, NodeRole.STORAGE), RaftOptions.MINIMAL, OPTIONS);
        runtime.getLoop().execute(storageNode::start);
        processes.put(node.getName(), new RunningNode(runtime, storageNode));
    }

    void waitUntilReady() {
        simulation.runUntil(() -> processes.values().stream().allMatch(process -> process.node.isReady()));
    }

    void flushStore(SimulatedNode node) {
        await(getStore(node).flush());
    }

    KeyValueStore getStore(SimulatedNode node) {
        return getRuntime(node).openStore("state");
    }

    NodeRuntime getRuntime(SimulatedNode node) {
        return processes.get(node.getName()).runtime;
    }

    StorageClient addClient() {
        StorageClient client = new StorageClient(this, simulation.addNode("front" + ++clientCount), NodeRole.FRONT);
        client.getTimestamp();
        return client;
    }

    /** Returns an unused vertex id that belongs to {@code partition}. */
    ElementId allocateVertexId(int partition) {
        while (true) {
            ElementId id = ElementId.of(nextVertexId++);
            if (getPartition(id) == partition) {
                return id;
            }
        }
    }

    static int getPartition(ElementId id) {
        return Slots.getPartition(id.getSlot(), PARTITION_COUNT);
    }

    /** Waits until a running node leads {@code partition}, and returns the one with the highest term. */
    SimulatedNode getLeader(int partition) {
        simulation.runUntil(() -> findLeader(partition).isPresent());
        return findLeader(partition).orElseThrow();
    }

    private Optional<SimulatedNode> findLeader(int partition) {
        return nodes.stream()
                .filter(node -> node.isRunning() && getGroup(node, partition) != null)
                .filter(node -> getGroup(node, partition).isLeaderReady())
                .max(Comparator.comparingLong(node -> getGroup(node, partition).getTerm()));
    }

    RaftGroup getGroup(SimulatedNode node, int partition) {
        return processes.get(node.getName()).node.getRaftHost().getGroup(partition);
    }

    List<SimulatedNode> getOtherNodes(SimulatedNode node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }

    /** Moves the leadership of {@code partition} to another node. */
    void changeLeader(int partition) {
        moveLeader(partition, getOtherNodes(getLeader(partition)).getFirst());
    }

    void moveLeader(int partition, SimulatedNode target) {
        SimulatedNode leader = getLeader(partition);
        if (leader.equals(target)) {
            return;
        }
        simulation.await(Futures.callOnLoop(
                processes.get(leader.getName()).runtime.getLoop(),
                () -> getGroup(leader, partition).transferLeadership(target.getName())));
        getLeader(partition);
    }

    /** Sums a gauge or counter over the storage nodes. */
    double sumMetric(String name) {
        return processes.values().stream()
                .flatMap(process -> process.runtime.getMeterRegistry().find(name).meters().stream())
                .mapToDouble(meter -> meter.measure().iterator().next().getValue())
                .sum();
    }

    long sumBlockingReadCounts() {
        return processes.values().stream()
                .mapToLong(process -> Simulation.getBlockingReadCount(process.runtime))
                .sum();
    }

    /** Sums what the requests on the storage nodes have reserved. */
    long sumReservedBytes() {
        return processes.values().stream()
                .mapToLong(process -> process.runtime.getMemoryPool().getReservedBytes())
                .sum();
    }

    /** Messages that were taken off the network. */
    record HeldMessages(List<SimulatedMessage> messages, Cancellable interception) {
        void release() {
            interception.cancel();
            messages.forEach(SimulatedMessage::deliver);
        }
    }

    HeldMessages hold(RpcMethod<?, ?> method, Predicate<SimulatedMessage> filter) {
        return holdMessages(message -> message.getMethod().id() == method.id() && filter.test(message));
    }

    HeldMessages holdRaftMessages(SimulatedNode source, List<SimulatedNode> targets) {
        return holdMessages(message -> message.getMethod().name().startsWith("raft.")
                && message.getSource().equals(source)
                && targets.contains(message.getTarget()));
    }

    private HeldMessages holdMessages(Predicate<SimulatedMessage> filter) {
        List<SimulatedMessage> messages = new ArrayList<>();
        return new HeldMessages(
                messages,
                simulation.getNetwork().addInterceptor(message -> filter.test(message) && messages.add(message)));
    }

    /** Refills the killed {@code node} from a snapshot, cuts the power of all nodes, and makes it the leader of {@code partition}. */
    void rebuildAsLeader(int partition, SimulatedNode node) {
        node.wipeDisk();
        start(node);
        waitUntilReady();
        nodes.forEach(SimulatedNode::crash);
        nodes.forEach(this::start);
        waitUntilReady();
        moveLeader(partition, node);
    }

    <T> T await(CompletableFuture<T> future) {
        return simulation.await(future);
    }

    void runForMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }
}
