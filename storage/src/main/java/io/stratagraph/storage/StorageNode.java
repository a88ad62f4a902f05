package io.stratagraph.storage;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol.Inventory;
import io.stratagraph.protocol.cluster.IdentityFile;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.MetadataProtocol.Heartbeat;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.PeerMonitor;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.stream.StreamMethods;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.raft.wal.LogAssignment;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.storage.metadata.MetadataService;
import io.stratagraph.storage.metadata.SplitCoordinator;
import io.stratagraph.storage.partition.state.PartitionKeys;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.storage.placement.SplitPolicy;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node of the storage tier: the replicas of data partitions that the cluster map assigns to it and, on some nodes, a
 * replica of the metadata partition. Each event loop of the runtime is a {@link StorageLoop}, and all share one state
 * store. The first loop also runs metadata and placement, and represents the node to the cluster. Every method but
 * {@link #isReady} runs on that loop.
 */
public final class StorageNode implements AutoCloseable {
    /** Long enough for a restart or a pause, which then moves no data. */
    public static final Duration DEFAULT_REBUILD_DELAY = Duration.ofSeconds(45);

    private final NodeConfig config;
    private final LoopAssignment assignment;
    private final List<LoopHandle> loops;
    private final StorageLoop firstLoop;
    private final MetadataService metadata;
    private final SplitCoordinator splits;
    private final PeerMonitor peerMonitor;

    private boolean isFirstMap = true;
    private boolean hasFixedLoops;

    private boolean isClosed;
    private boolean hasRejoined;
    private volatile boolean isWarm = true;
    private volatile boolean isCompiling;
    private volatile List<String> startProblems = List.of();

    /** As of the last heartbeat. */
    private volatile boolean isReady;

    public StorageNode(
            NodeRuntime runtime, NodeConfig config, RaftOptions raftOptions, PartitionOptions partitionOptions) {
        this(runtime, config, raftOptions, partitionOptions, DEFAULT_REBUILD_DELAY);
    }

    /** Like {@link #open}, for a directory that is empty or was last used with the same number of loops. */
    public StorageNode(
            NodeRuntime runtime,
            NodeConfig config,
            RaftOptions raftOptions,
            PartitionOptions partitionOptions,
            Duration rebuildDelay) {
        IdentityFile identity = new IdentityFile(runtime, config);
        int loopCount = runtime.getLoopRuntimes().size();
        this.config = config;
        LogAssignment stored = LogAssignment.read(runtime);
        this.assignment = new LoopAssignment(config.name(), loopCount, stored.loopIndexes());
        if (!assignment.isValid()) {
            throw new IllegalStateException("The stored loopIndexes=%s do not fit loopCount=%d"
                    .formatted(assignment.getLoopIndexes(), loopCount));
        }
        this.loops = runtime.getLoopRuntimes().stream()
                .map(loopRuntime -> new LoopHandle(
                        runtime.getLoop(),
                        loopRuntime,
                        config,
                        () -> new StorageLoop(loopRuntime, config, raftOptions, partitionOptions)))
                .toList();
        this.firstLoop = loops.getFirst().findServices().orElseThrow();
        UnnamedDirectoryCheck.bindDirectory(runtime, firstLoop.view, identity, stored.nonEmptyGroupIds());
        firstLoop.view.addListener(this::distributeMap);
        this.metadata = new MetadataService(
                runtime,
                firstLoop.view,
                firstLoop.raftHost,
                firstLoop.store,
                PartitionKeys.getMetadataPrefix(),
                identity.existedAtStart(),
                rebuildDelay);
        this.splits = new SplitCoordinator(runtime, firstLoop.view, metadata);
        this.peerMonitor = new PeerMonitor(runtime, firstLoop.view);
        registerHandlers(runtime.getRpc());
    }

    /**
     * Opens the state store, divides the write-ahead logs among the runtime's loops, and recovers them.
     *
     * @param rebuildDelay while this node leads the metadata partition, how long another may be silent before its
     *     replicas are rebuilt elsewhere
     */
    public static CompletableFuture<StorageNode> open(
            NodeRuntime runtime,
            NodeConfig config,
            RaftOptions raftOptions,
            PartitionOptions partitionOptions,
            Duration rebuildDelay) {
        // Refuses another node's directory before anything in it changes.
        IdentityFile _ = new IdentityFile(runtime, config);
        LogAssignment stored = LogAssignment.read(runtime);
        LoopAssignment target =
                new LoopAssignment(config.name(), runtime.getLoopRuntimes().size(), stored.loopIndexes());
        target.rebalance(MetadataService.readStoredMap(
                StorageLoop.openStore(runtime), PartitionKeys.getMetadataPrefix(), config.name()));
        return stored.moveGroups(runtime, target.getLoopIndexes(), raftOptions)
                .thenApply(_ -> new StorageNode(runtime, config, raftOptions, partitionOptions, rebuildDelay));
    }

    /** Joins the cluster. Data partitions open when the first cluster map arrives. */
    public void start() {
        metadata.runAfterOriginCheck(() -> firstLoop.view.startHeartbeats(this::collectHeartbeat));
    }

    /** Sets when the node splits partitions by itself while it leads the metadata partition. Until then it does not. Thread-safe. */
    public void setSplitPolicy(SplitPolicy policy) {
        splits.setPolicy(policy);
    }

    /** A node that is not warm replicates, votes and fills its cache. It is not ready, and leads only if no other can. Thread-safe. */
    public void setWarm(boolean isWarm) {
        this.isWarm = isWarm;
        firstLoop.loop.execute(() -> loops.forEach(handle -> handle.execute(loop -> loop.setWarm(isWarm))));
    }

    /** While {@code isCompiling}, the node may be ready and win elections, but no placement transfers a leadership to it. Thread-safe. */
    public void setCompiling(boolean isCompiling) {
        this.isCompiling = isCompiling;
    }

    /** Sets sentences about the start of the process for {@code cluster status}. Thread-safe. */
    public void setStartProblems(List<String> startProblems) {
        this.startProblems = startProblems;
    }

    /** Gives this node's leaderships to other replicas, so that a {@link #close} that follows interrupts nothing. */
    public CompletableFuture<Void> handOffLeadership() {
        return callLoops(loop -> loop.placement.handOffLeadership()).thenRun(() -> {});
    }

    /** Returns whether every replica that the map assigns to the node has rejoined its group. Thread-safe. */
    public boolean isReady() {
        return isReady;
    }

    /** Returns whether every replica has rejoined its group and replayed its log, whether or not the node is warm. */
    public CompletableFuture<Boolean> checkCaughtUp() {
        return hasRejoined
                ? callLoops(loop -> CompletableFuture.completedFuture(loop.hasReplayedLogs()))
                        .thenApply(verdicts -> !verdicts.contains(false))
                : CompletableFuture.completedFuture(false);
    }

    /** Returns what this node's replica has applied about a transaction, or null. Reads all loops, so only for simulation. */
    public @Nullable TransactionStatus findAppliedStatus(int partition, TransactionKey key) {
        return findOwner(partition)
                .map(loop -> loop.partitions.findAppliedStatus(partition, key))
                .orElse(null);
    }

    /** Commits {@code change} of the cluster map if this node leads the metadata partition. Only for simulation. */
    public CompletableFuture<ClusterMap> updateMap(UnaryOperator<ClusterMap> change) {
        return metadata.updateMap(change);
    }

    /** Returns the Raft groups of all loops, so it is only for simulation. */
    public List<RaftGroup> listGroups() {
        return loops.stream()
                .flatMap(loop -> loop.findServices().stream())
                .flatMap(loop -> loop.raftHost.getGroups().stream())
                .toList();
    }

    /** Returns the reason why {@code /health} must fail, if there is one. */
    public Optional<String> findHealthProblem() {
        return firstLoop.view.findHealthProblem(isReady);
    }

    /** Returns the host of the first loop. */
    public RaftHost getRaftHost() {
        return firstLoop.raftHost;
    }

    @Override
    public void close() {
        isClosed = true;
        isReady = false;
        peerMonitor.close();
        splits.close();
        metadata.close();
        loops.forEach(loop -> loop.execute(StorageLoop::close));
    }

    private Optional<StorageLoop> findOwner(int partition) {
        return loops.get(assignment.getLoopIndexes().getOrDefault(partition, 0)).findServices();
    }

    /** Serves the requests that concern all loops. */
    private void registerHandlers(Rpc rpc) {
        StreamServer streams = new StreamServer(assignment, loops);
        rpc.register(StreamMethods.SYNC, (_, request) -> streams.sync(request));
        rpc.register(ElectionConsentProtocol.GET_INVENTORY, (_, _) -> collectInventory());
        rpc.register(
                MetadataProtocol.GET_FEATURE_VERSION,
                (_, _) -> CompletableFuture.completedFuture(
                        rpc.getMembership().getFormatGate().getAdmittedVersion()));
        rpc.register(
                MetadataProtocol.PROBE_NEXT_LEADER,
                (_, _) -> callLoops(loop -> CompletableFuture.completedFuture(loop.acceptsLeadership()))
                        .thenApply(verdicts -> {
                            if (!isWarm || isCompiling || verdicts.contains(false)) {
                                throw StratagraphException.retryable("The node is warming up or overloaded");
                            }
                            return config.name();
                        }));
        for (RpcMethod<Long, Void> method : List.of(IndexMethods.CLOSE_SCAN, BackupMethods.UNPIN)) {
            rpc.registerOneWay(
                    method,
                    (_, scanId) -> loops.forEach(handle -> handle.execute(loop -> loop.partitions.closeScan(scanId))));
        }
    }

    private void distributeMap(ClusterMap map) {
        // A crash may have interrupted the removal of a replica, whose partition the map need not have any more.
        Set<Integer> heldPartitions =
                new TreeSet<>(isFirstMap ? PartitionKeys.listStoredPartitions(firstLoop.store) : List.of());
        map.partitions().stream()
                .filter(placement -> placement.replicas().contains(config.name()))
                .map(PartitionPlacement::id)
                .forEach(heldPartitions::add);
        // The first replica fixes each loop's share of the cache.
        if (!hasFixedLoops && !heldPartitions.isEmpty()) {
            hasFixedLoops = true;
            assignment.dropIdleLoops(map);
        }
        assignment.addPartitions(map, List.copyOf(heldPartitions));
        isFirstMap = false;
        long cacheBytes = config.cacheBytes() / assignment.getDataLoopCount();
        for (int index = 0; index < loops.size(); index++) {
            List<Integer> partitions = assignment.listPartitions(index);
            loops.get(index).execute(loop -> loop.followMap(map, partitions, cacheBytes));
        }
    }

    private CompletableFuture<Inventory> collectInventory() {
        return callLoops(loop -> CompletableFuture.completedFuture(loop.consents.createInventory()))
                .thenApply(parts -> new Inventory(
                        config.name(),
                        parts.stream().flatMap(part -> part.replicas().stream()).toList(),
                        parts.stream()
                                .flatMap(part -> part.storedPartitions().stream())
                                .sorted()
                                .toList()));
    }

    private CompletableFuture<Heartbeat> collectHeartbeat() {
        return Futures.collectAll(
                        loops.stream().map(LoopHandle::collectHeartbeat).toList())
                .thenApply(parts -> Heartbeat.of(
                        config,
                        combineStatuses(parts.stream().map(Heartbeat::status).toList()),
                        parts.stream().mapToLong(Heartbeat::mapVersion).min().orElseThrow()));
    }

    private NodeStatus combineStatuses(List<NodeStatus> parts) {
        List<NodeStatus.Replica> replicas = parts.stream()
                .flatMap(part -> part.replicas().stream())
                .sorted(Comparator.comparingInt(NodeStatus.Replica::partition))
                .toList();
        hasRejoined = metadata.isReady() && parts.stream().allMatch(NodeStatus::ready) && coversPlacements(replicas);
        isReady = !isClosed && isWarm && hasRejoined;
        return new NodeStatus(
                isReady,
                replicas,
                0,
                Stream.of(
                                metadata.findProblem().stream(),
                                splits.findNotice().stream(),
                                assignment.findNotice(firstLoop.view.getMap()).stream(),
                                parts.stream().flatMap(part -> part.problems().stream()),
                                startProblems.stream())
                        .flatMap(problems -> problems)
                        .distinct()
                        .toList(),
                parts.stream().mapToLong(NodeStatus::syncMillis).max().orElse(0),
                parts.stream().mapToLong(NodeStatus::queueMillis).max().orElse(0),
                peerMonitor.getLinks());
    }

    /** A loop is ready without any replica until the node's name is admitted and it is given its partitions. */
    private boolean coversPlacements(List<NodeStatus.Replica> replicas) {
        Set<Integer> activePartitions = replicas.stream()
                .filter(NodeStatus.Replica::active)
                .map(NodeStatus.Replica::partition)
                .collect(Collectors.toSet());
        ClusterMap map = firstLoop.view.getMap();
        return map.findPlacements(config.name()).stream()
                .allMatch(placement -> activePartitions.contains(placement.id())
                        || map.slots().hasState(placement.id(), SlotTable.State.INCOMING));
    }

    private <T> CompletableFuture<List<T>> callLoops(Function<StorageLoop, CompletableFuture<T>> operation) {
        return Futures.collectAll(
                loops.stream().map(loop -> loop.call(operation)).toList());
    }
}
