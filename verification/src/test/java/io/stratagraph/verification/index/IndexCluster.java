package io.stratagraph.verification.index;

import io.stratagraph.index.IndexNode;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.VersionRange;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcHandler;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.transaction.SearchRefreshPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Simulated storage nodes, three by default, and shards of two replicas: {@code index1} and {@code index2} hold shard 0. */
public final class IndexCluster {
    static final int MAX_INTENT_COUNT = 30_000;

    private static final int STORAGE_NODE_COUNT = 3;

    public final Simulation simulation;
    final List<SimulatedNode> storageNodes = new ArrayList<>();
    final List<SimulatedNode> indexNodes = new ArrayList<>();

    private final ClusterShape shape;
    private final Map<String, NodeAddress> metadataVoters = new LinkedHashMap<>();
    private final Map<String, StorageNode> storageProcesses = new LinkedHashMap<>();
    private final Map<String, IndexNode> indexProcesses = new LinkedHashMap<>();
    private final Map<String, NodeRuntime> runtimes = new LinkedHashMap<>();
    private int frontCount;

    /** What the processes that start from now on support. */
    VersionRange featureVersions;

    /** The cache of the processes that start from now on. It also bounds the pulls of an index node. */
    long cacheBytes = 16 << 20;

    /** Messages that were taken off the network. */
    record HeldMessages(List<SimulatedMessage> messages, Cancellable interception) {
        void release() {
            interception.cancel();
            messages.forEach(SimulatedMessage::deliver);
        }
    }

    public IndexCluster(long seed, int partitionCount, int shardCount) {
        this(seed, new ClusterShape(STORAGE_NODE_COUNT, 2 * shardCount, partitionCount, STORAGE_NODE_COUNT, 2));
    }

    IndexCluster(long seed, ClusterShape shape) {
        this(seed, shape, FeatureVersion.SUPPORTED);
    }

    IndexCluster(long seed, ClusterShape shape, VersionRange featureVersions) {
        this.featureVersions = featureVersions;
        this.simulation = new Simulation(seed);
        this.shape = shape;
        for (int i = 1; i <= shape.storageNodeCount(); i++) {
            storageNodes.add(simulation.addNode("storage" + i));
            if (i <= shape.replicaCount()) {
                metadataVoters.put("storage" + i, storageNodes.getLast().getAddress());
            }
        }
        for (int i = 1; i <= shape.indexNodeCount(); i++) {
            indexNodes.add(simulation.addNode("index" + i));
        }
        storageNodes.forEach(this::startStorageNode);
        indexNodes.forEach(this::startIndexNode);
        waitUntilReady();
    }

    /** Returns a cluster whose nodes lack the latest feature version. */
    public static IndexCluster startPreviousRelease() {
        return new IndexCluster(
                1,
                new ClusterShape(STORAGE_NODE_COUNT, 2, 3, STORAGE_NODE_COUNT, 2),
                new VersionRange(1, FeatureVersion.OLDEST_SERVED.getNumber()));
    }

    void startIndexNode(SimulatedNode node) {
        startIndexNode(node, UnaryOperator.identity());
    }

    void startIndexNode(SimulatedNode node, UnaryOperator<NodeRuntime> runtimeDecorator) {
        NodeRuntime runtime = runtimeDecorator.apply(startRuntime(node));
        IndexNode process = new IndexNode(runtime, createConfig(node, NodeRole.INDEX));
        indexProcesses.put(node.getName(), process);
        runtime.getLoop().execute(process::start);
    }

    void waitUntilReady() {
        simulation.runUntil(() -> storageProcesses.values().stream().allMatch(StorageNode::isReady)
                && indexProcesses.values().stream().allMatch(IndexNode::isReady));
    }

    public Front addFront(boolean forwardsIntents) {
        return addFront(forwardsIntents, LoopConditions.DEFAULT);
    }

    Front addFront(boolean forwardsIntents, LoopConditions conditions) {
        return addFront(forwardsIntents, conditions, SearchRefreshPolicy.OFF);
    }

    Front addFront(boolean forwardsIntents, LoopConditions conditions, SearchRefreshPolicy refreshPolicy) {
        SimulatedNode node = simulation.addNode("front" + ++frontCount);
        node.setLoopConditions(conditions);
        return new Front(simulation, node, createConfig(node, NodeRole.FRONT), forwardsIntents, refreshPolicy);
    }

    public SimulatedNode getLeader(int partitionId) {
        Predicate<SimulatedNode> leads = node -> {
            RaftGroup group = storageProcesses.get(node.getName()).getRaftHost().getGroup(partitionId);
            return group != null && group.isLeaderReady();
        };
        simulation.runUntil(() -> storageNodes.stream().anyMatch(leads));
        return storageNodes.stream().filter(leads).findFirst().orElseThrow();
    }

    void transferLeadership(int partitionId, SimulatedNode nextLeader) {
        storageProcesses
                .get(getLeader(partitionId).getName())
                .getRaftHost()
                .getGroup(partitionId)
                .transferLeadership(nextLeader.getName());
        RaftGroup group =
                storageProcesses.get(nextLeader.getName()).getRaftHost().getGroup(partitionId);
        simulation.runUntil(group::isLeaderReady);
    }

    IndexNode getIndexProcess(SimulatedNode node) {
        return indexProcesses.get(node.getName());
    }

    NodeRuntime getRuntime(String nodeName) {
        return runtimes.get(nodeName);
    }

    /** Returns the counter {@code stratagraph.index.NAME} of the node's current process. */
    long getCount(SimulatedNode node, String name) {
        return (long) runtimes.get(node.getName())
                .getMeterRegistry()
                .counter("stratagraph.index." + name)
                .count();
    }

    <Q, R> void replaceHandler(SimulatedNode node, RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        runtimes.get(node.getName()).getRpc().register(method, handler);
    }

    HeldMessages hold(RpcMethod<?, ?> method, Predicate<SimulatedMessage> filter) {
        return hold(message -> message.getMethod().id() == method.id() && filter.test(message));
    }

    /** Like {@link #hold}, for both methods that grant timestamps. */
    HeldMessages holdTimestamps(Predicate<SimulatedMessage> filter) {
        Set<Integer> methodIds =
                Set.of(MetadataProtocol.GET_TIMESTAMP.id(), MetadataProtocol.GET_STABLE_TIMESTAMP.id());
        return hold(message -> methodIds.contains(message.getMethod().id()) && filter.test(message));
    }

    private HeldMessages hold(Predicate<SimulatedMessage> filter) {
        List<SimulatedMessage> messages = new ArrayList<>();
        return new HeldMessages(
                messages,
                simulation.getNetwork().addInterceptor(message -> filter.test(message) && messages.add(message)));
    }

    void runForSeconds(long seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    void startStorageNode(SimulatedNode node) {
        NodeRuntime runtime = startRuntime(node);
        StorageNode process = new StorageNode(
                runtime,
                createConfig(node, NodeRole.STORAGE),
                RaftOptions.DEFAULT,
                new PartitionOptions(Duration.ofSeconds(15), Duration.ofSeconds(60), MAX_INTENT_COUNT));
        storageProcesses.put(node.getName(), process);
        runtime.getLoop().execute(process::start);
    }

    private NodeRuntime startRuntime(SimulatedNode node) {
        NodeRuntime runtime = node.start();
        runtimes.put(node.getName(), runtime);
        return runtime;
    }

    private NodeConfig createConfig(SimulatedNode node, NodeRole role) {
        return new NodeConfig(
                new NodeInfo(node.getName(), role, node.getAddress(), node.getAddress(), ""),
                metadataVoters,
                shape,
                cacheBytes,
                featureVersions);
    }
}
