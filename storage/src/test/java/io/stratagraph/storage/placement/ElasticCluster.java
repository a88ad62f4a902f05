package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.VersionRange;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.DecommissionedNodesFile;
import io.stratagraph.protocol.cluster.MajorityRecovery;
import io.stratagraph.protocol.cluster.MajorityRecovery.Progress;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.transaction.CommitCoordinator;
import io.stratagraph.protocol.transaction.CommitRequest;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.ResultDecoder;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.partition.state.PartitionOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Simulated storage nodes that come and go while a client commits pairs of vertices. */
final class ElasticCluster {
    static final Duration REBUILD_DELAY = Duration.ofSeconds(12);
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    final Simulation simulation;
    final Map<String, SimulatedNode> machines = new LinkedHashMap<>();
    final Map<String, StorageNode> storageNodes = new LinkedHashMap<>();

    /** The first front server and the index nodes. */
    final List<SimulatedNode> clientMachines = new ArrayList<>();

    private final Map<String, NodeAddress> metadataVoters = new LinkedHashMap<>();
    private final ClusterShape shape;
    private final VersionRange featureVersions;
    private final List<ElementId> acknowledgedIds = new ArrayList<>();
    private final NodeRuntime clientRuntime;
    final ClusterView view;
    private final CommitCoordinator coordinator;
    private long nextVertexId;
    private long lastCommitNanos;
    private long longestCommitGapNanos;

    ElasticCluster(long seed, int storageCount, int replicaCount) {
        this(seed, storageCount, replicaCount, FeatureVersion.LATEST);
    }

    ElasticCluster(long seed, int storageCount, int replicaCount, FeatureVersion featureVersion) {
        featureVersions = new VersionRange(FeatureVersion.SUPPORTED.min(), featureVersion.getNumber());
        simulation = new Simulation(seed);
        shape = ClusterShape.of(storageCount, 1, replicaCount);
        List<SimulatedNode> initial =
                Stream.generate(this::addMachine).limit(storageCount).toList();
        initial.subList(0, Math.max(3, replicaCount))
                .forEach(node -> metadataVoters.put(node.getName(), node.getAddress()));
        initial.forEach(node -> startNode(node.getName()));
        addIndexNode("index1");
        SimulatedNode front = simulation.addNode("front1");
        clientMachines.add(front);
        clientRuntime = front.start();
        view = new ClusterView(clientRuntime, createConfig(front, NodeRole.FRONT));
        coordinator = new CommitCoordinator(clientRuntime, view);
        view.start(() -> NodeStatus.of(true));
        waitUntilSettled();
        lastCommitNanos = simulation.getNanos();
        commitRepeatedly();
    }

    ClusterMap getMap() {
        return view.getMap();
    }

    String addNode() {
        String name = addMachine().getName();
        startNode(name);
        simulation.runUntil(() -> getMap().findNode(name) != null);
        return name;
    }

    void addIndexNode(String name) {
        SimulatedNode index = simulation.addNode(name);
        clientMachines.add(index);
        new ClusterView(index.start(), createConfig(index, NodeRole.INDEX)).start(() -> NodeStatus.of(true));
    }

    void startNode(String name) {
        SimulatedNode machine = machines.get(name);
        StorageNode node = new StorageNode(
                machine.start(),
                createConfig(name, machine, NodeRole.STORAGE),
                RaftOptions.MINIMAL,
                PartitionOptions.DEFAULT,
                REBUILD_DELAY);
        storageNodes.put(name, node);
        node.start();
    }

    /** Starts the node as release 0.3.0 does, whose metadata replica is active by its restart record alone. */
    void startNodeWithoutDeferredResume(String name) {
        startNode(name);
        RaftGroup group = storageNodes.get(name).getRaftHost().getGroup(ClusterMap.METADATA_PARTITION);
        group.resumeBesideVoter(name, group.getTerm());
    }

    /** Kills, decommissions and replaces the nodes, whose disks and restart records stay intact. */
    void replaceKilledMajority(List<String> names) {
        names.forEach(name -> machines.get(name).kill());
        simulation.runFor(Duration.ofSeconds(5));
        acceptDataLoss(names.toArray(String[]::new));
        names.forEach(_ -> addNode());
        decommission(names.toArray(String[]::new));
        waitUntilSettled();
    }

    /** Starts a process with an empty disk and the name of a running node, and returns its machine. */
    SimulatedNode startDuplicate(String name) {
        SimulatedNode holder = machines.get(name);
        StorageNode holderProcess = storageNodes.get(name);
        SimulatedNode duplicate = simulation.addNode(name + "-duplicate");
        machines.put(name, duplicate);
        startNode(name);
        machines.put(name, holder);
        storageNodes.put(name, holderProcess);
        return duplicate;
    }

    /** Stops the node, and starts it under the same name on a machine with another address. */
    void moveNode(String name, boolean keepsDisk) {
        SimulatedNode previous = machines.get(name);
        previous.kill();
        SimulatedNode machine = simulation.addNode(previous.getName() + "-moved");
        if (keepsDisk) {
            machine.restoreDisk(previous.captureDisk());
        }
        machines.put(name, machine);
        startNode(name);
    }

    /** Returns a view that knows only the configured metadata voters. */
    ClusterView createView(String name) {
        SimulatedNode machine = simulation.addNode(name);
        return new ClusterView(machine.start(), createConfig(machine, NodeRole.FRONT));
    }

    /** Starts the view of a front server that has a data directory on {@code machine}. */
    ClusterView startFront(SimulatedNode machine) {
        NodeRuntime runtime = machine.start();
        ClusterView frontView = new ClusterView(runtime, createConfig(machine, NodeRole.FRONT));
        DecommissionedNodesFile.loadInto(runtime, frontView).startRecording();
        frontView.start(() -> NodeStatus.of(true));
        return frontView;
    }

    /** Does what one poll of {@code node decommission} does, and returns whether the node is removed. */
    boolean requestDecommission(String name) {
        machines.get(name).expectFailure();
        simulation.await(view.createMajorityRecovery().poll(new MajorityRecovery.Request(List.of(name), List.of(), 0)));
        try {
            return simulation.await(view.decommissionNode(name)).state() == Decommission.State.REMOVED;
        } catch (StratagraphException e) {
            if (e.getCode() != ErrorCode.RETRYABLE) {
                throw e;
            }
            return false;
        }
    }

    /** Polls once, and lets a second pass. */
    Progress pollRecovery(List<String> lostNodes, List<Integer> acceptedPartitions) {
        Progress progress = simulation.await(
                view.createMajorityRecovery().poll(new MajorityRecovery.Request(lostNodes, acceptedPartitions, 0)));
        simulation.runFor(Duration.ofSeconds(1));
        return progress;
    }

    void acceptDataLoss(String... lostNodes) {
        Progress progress = pollRecovery(List.of(lostNodes), List.of());
        for (int attempt = 0; !progress.outages().isEmpty(); attempt++) {
            assertThat(attempt).as("%s", progress).isLessThan(20);
            progress = pollRecovery(List.of(lostNodes), progress.listLostPartitions());
        }
    }

    void decommission(String... names) {
        for (int attempt = 0;
                !Stream.of(names).map(this::requestDecommission).reduce(true, Boolean::logicalAnd);
                attempt++) {
            assertThat(attempt).as(this::describeState).isLessThan(200);
            simulation.runFor(Duration.ofMillis(500));
        }
    }

    /** Waits until, for two seconds, the map is constant and every group has its placement on running nodes. */
    void waitUntilSettled() {
        long deadlineNanos = simulation.getNanos() + TIMEOUT.toNanos();
        long version;
        do {
            assertThat(simulation.getNanos()).as(this::describeState).isLessThan(deadlineNanos);
            version = getMap().version();
            simulation.runFor(Duration.ofSeconds(2));
        } while (version != getMap().version()
                || !getMap().isPlaced()
                || !IntStream.range(ClusterMap.METADATA_PARTITION, shape.partitionCount())
                        .allMatch(partition -> isSettled(getMap().getPlacement(partition))));
    }

    void waitUntilReady(String name) {
        assertThat(simulation.tryRunUntil(storageNodes.get(name)::isReady, TIMEOUT))
                .as(() -> name + " is ready: " + describeState())
                .isTrue();
    }

    /** Returns the longest time between two acknowledged commits since the last call. */
    Duration takeLongestCommitGap() {
        Duration gap = Duration.ofNanos(Math.max(longestCommitGapNanos, simulation.getNanos() - lastCommitNanos));
        longestCommitGapNanos = 0;
        return gap;
    }

    void assertAcknowledgedVerticesExist() {
        assertThat(acknowledgedIds).isNotEmpty();
        Map<Integer, List<ElementId>> idsByPartition = acknowledgedIds.stream()
                .collect(Collectors.groupingBy(id -> getMap().getPartitionOfSlot(id.getSlot())));
        long timestamp = simulation.await(view.getSnapshotTimestamp());
        idsByPartition.forEach((partition, ids) -> {
            ReadRequest request = new ReadRequest(
                    partition, view.getEpoch(timestamp), timestamp, new ReadOperation.Vertices(VertexQuery.WHOLE, ids));
            ReadResult result = simulation.await(ResultDecoder.readFromLeader(view, request, getDeadlineNanos()));
            assertThat(ResultDecoder.decodeVertices(result, ids)).hasSameSizeAs(ids);
        });
    }

    private boolean isSettled(PartitionPlacement placement) {
        return placement.retiring().isEmpty()
                && placement.replicas().stream().allMatch(name -> {
                    RaftGroup group = storageNodes.get(name).getRaftHost().getGroup(placement.id());
                    return machines.get(name).isRunning()
                            && group != null
                            && group.isActive()
                            && placement.replicas().getFirst().equals(group.getLeaderName())
                            && group.getConfiguration().getMembers().size()
                                    == placement.replicas().size()
                            && group.getConfiguration().voters().containsAll(placement.replicas());
                });
    }

    private String describeState() {
        return "seed=%d %s %s %s%n%s"
                .formatted(
                        simulation.getSeed(),
                        getMap().decommissions(),
                        getMap().metadata(),
                        getMap().partitions(),
                        storageNodes.entrySet().stream()
                                .filter(node -> machines.get(node.getKey()).isRunning())
                                .flatMap(node -> node.getValue().getRaftHost().getGroups().stream()
                                        .map(group -> node.getKey() + " " + group.getStatus()))
                                .collect(Collectors.joining("\n")));
    }

    private void commitRepeatedly() {
        List<ElementId> ids = List.of(ElementId.of(++nextVertexId), ElementId.of(++nextVertexId));
        List<Mutation> mutations = ids.stream()
                .<Mutation>map(id -> new Mutation.CreateVertex(new VertexRecord(id, "account", Map.of())))
                .toList();
        view.getSnapshotTimestamp()
                .thenCompose(timestamp -> coordinator.commit(new CommitRequest(
                        timestamp, getMap().schema().version(), mutations, List.of(), getDeadlineNanos())))
                .whenComplete((result, error) -> {
                    if (result instanceof CommitResult.Committed) {
                        acknowledgedIds.addAll(ids);
                        longestCommitGapNanos =
                                Math.max(longestCommitGapNanos, simulation.getNanos() - lastCommitNanos);
                        lastCommitNanos = simulation.getNanos();
                    }
                    clientRuntime.getLoop().schedule(TimeUnit.MILLISECONDS.toNanos(10), this::commitRepeatedly);
                });
    }

    private long getDeadlineNanos() {
        return clientRuntime.getLoop().getNanos() + REQUEST_TIMEOUT_NANOS;
    }

    SimulatedNode addMachine() {
        SimulatedNode machine = simulation.addNode("storage" + (machines.size() + 1));
        machines.put(machine.getName(), machine);
        return machine;
    }

    private NodeConfig createConfig(SimulatedNode node, NodeRole role) {
        return createConfig(node.getName(), node, role);
    }

    private NodeConfig createConfig(String name, SimulatedNode node, NodeRole role) {
        NodeInfo info = new NodeInfo(name, role, node.getAddress(), node.getAddress(), "");
        return new NodeConfig(info, metadataVoters, shape, 16 << 20, featureVersions);
    }
}
