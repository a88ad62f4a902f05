package io.stratagraph.protocol.cluster;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.MetadataProtocol.DecommissionProgress;
import io.stratagraph.protocol.cluster.MetadataProtocol.Heartbeat;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One event loop's connection to the metadata partition: timestamps, the cluster map and heartbeats.
 *
 * <p>A map arrives only with a confirmed timestamp. When {@link #getTimestamp} completes, {@link #getMap} therefore
 * includes every change that was committed before the call, and none that was committed after the timestamp's grant.
 */
public final class ClusterView implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterView.class);
    private static final long HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long STARTING_HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long RECOVERY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int MAX_RECOVERY_POLL_COUNT = 60;
    private static final long MAP_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Longer than an election of the metadata partition, which every node would otherwise report. */
    private static final long MAX_SILENCE_SECONDS = 5;

    private static final long LEADER_CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final NodeRuntime runtime;
    private final NodeConfig config;
    private final TimestampClient timestamps;
    private final TransactionIds transactionIds = new TransactionIds();
    private final PartitionRouter router;
    private final ClusterSelector selector;
    private final DecommissionedNodes decommissionedNodes;
    private final NodeReadiness readiness;
    private final RequestLeases leases;
    private final FirstMapCheck firstMapCheck;
    private final List<Consumer<ClusterMap>> listeners = new ArrayList<>();
    private final NodeAddresses addresses;

    private final Set<String> hintedReplicas = new LinkedHashSet<>();
    private volatile ClusterMap map = ClusterMap.EMPTY;
    /** Whether a placed map has arrived in which no other address holds this node's name. */
    private volatile boolean isReady;

    private long requiredMapVersion;
    private boolean isFetchingMap;
    private long lastHeartbeatNanos;
    private boolean hasLeaderContact;
    private boolean closed;

    public ClusterView(NodeRuntime runtime, NodeConfig config) {
        this.runtime = runtime;
        this.config = config;
        this.addresses = new NodeAddresses(config);
        this.timestamps = new TimestampClient(runtime, this);
        this.router = new PartitionRouter(runtime, this);
        this.selector = new ClusterSelector(runtime, config);
        this.decommissionedNodes = new DecommissionedNodes(runtime, this);
        this.readiness = new NodeReadiness(runtime.getLoop(), config);
        this.leases = new RequestLeases(runtime, this::getMap);
        this.firstMapCheck = new FirstMapCheck(runtime.getRpc(), this);
        runtime.getRpc().getMembership().addRefusalListener(runtime.getLoop(), peer -> {
            if (!isReady()) {
                selector.onPeerRefused(peer);
            }
        });
    }

    /** Registers the node and reports {@code statusSupplier} in heartbeats. One view per process does so. */
    public void start(Supplier<NodeStatus> statusSupplier) {
        startHeartbeats(
                () -> CompletableFuture.completedFuture(Heartbeat.of(config, statusSupplier.get(), map.version())));
    }

    /** Like {@link #start(Supplier)}, for a status that is collected from several loops. */
    public void startHeartbeats(Supplier<CompletableFuture<Heartbeat>> heartbeatSupplier) {
        lastHeartbeatNanos = runtime.getLoop().getNanos();
        runtime.getRpc().register(MetadataProtocol.PROBE_NODE, (_, _) -> {
            readiness.recordProbe();
            return CompletableFuture.completedFuture(config.name());
        });
        runtime.getRpc()
                .registerOneWay(
                        RecoveryMethods.ANNOUNCE_REPLICAS, (_, replicas) -> onReplicasAnnounced(replicas.nodes()));
        decommissionedNodes.registerHandler(config.name());
        collectHeartbeat(heartbeatSupplier);
    }

    /** Returns why a node that sends heartbeats is unhealthy: it is cut off from the cluster, or its replicas are not ready. */
    public Optional<String> findHealthProblem(boolean areReplicasReady) {
        if (runtime.getLoop().getNanos() - lastHeartbeatNanos > TimeUnit.SECONDS.toNanos(MAX_SILENCE_SECONDS)) {
            return Optional.of("no contact with the metadata leader for over %d s; run `cluster status`"
                    .formatted(MAX_SILENCE_SECONDS));
        }
        return readiness.findProblem(map, areReplicasReady);
    }

    /** Returns whether the metadata leader has accepted this node's last heartbeat. */
    public boolean hasLeaderContact() {
        return hasLeaderContact;
    }

    private void collectHeartbeat(Supplier<CompletableFuture<Heartbeat>> heartbeatSupplier) {
        if (!closed) {
            heartbeatSupplier.get().thenAccept(heartbeat -> {
                NodeStatus status = heartbeat.status();
                boolean isNodeReady = readiness.findProblem(map, status.ready()).isEmpty();
                sendHeartbeat(
                        Heartbeat.of(config, status.withReady(isNodeReady), heartbeat.mapVersion()), heartbeatSupplier);
            });
        }
    }

    private void sendHeartbeat(Heartbeat heartbeat, Supplier<CompletableFuture<Heartbeat>> heartbeatSupplier) {
        CompletableFuture<?> leaderKnown =
                timestamps.getLeaderName() == null ? getTimestamp() : CompletableFuture.completedFuture(null);
        leaderKnown
                .thenCompose(ignored -> callKnownLeader(MetadataProtocol.HEARTBEAT, heartbeat, HEARTBEAT_NANOS))
                .whenComplete((mapVersion, error) -> {
                    if (exitIfRefused(error)) {
                        return;
                    }
                    hasLeaderContact = error == null;
                    if (error == null) {
                        lastHeartbeatNanos = runtime.getLoop().getNanos();
                    } else if (!isReady) {
                        checkFeatureVersion();
                    }
                    if (error != null || mapVersion > map.version()) {
                        getTimestamp();
                    }
                    long delayNanos =
                            heartbeat.status().ready() && error == null ? HEARTBEAT_NANOS : STARTING_HEARTBEAT_NANOS;
                    runtime.getLoop().schedule(delayNanos, () -> collectHeartbeat(heartbeatSupplier));
                });
    }

    private boolean exitIfRefused(@Nullable Throwable error) {
        if (error != null
                && Futures.unwrap(error) instanceof StratagraphException refusal
                && refusal.getCode() == ErrorCode.INVALID_REQUEST) {
            runtime.failNode(refusal.getDetail(), null);
            return true;
        }
        return false;
    }

    /** A release that is too old cannot decode the map, so it asks for the version alone in order to exit with the reason. */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    private void checkFeatureVersion() {
        for (NodeAddress voter : config.metadataVoters().values()) {
            runtime.getRpc()
                    .call(voter, MetadataProtocol.GET_FEATURE_VERSION, null, HEARTBEAT_NANOS)
                    .thenAccept(version -> {
                        if (version > config.featureVersions().max()) {
                            FeatureVersionFile.requireSupport(runtime, config, version);
                        }
                    });
        }
    }

    /** Fetches the first placed map without registering the node. Later maps arrive with timestamps. */
    public void start() {
        if (!closed && !isReady()) {
            getTimestamp()
                    .whenComplete(
                            (timestamp, error) -> runtime.getLoop().schedule(STARTING_HEARTBEAT_NANOS, this::start));
        }
    }

    /** Fetches a map that is at least as new as {@code newerMap}, which another loop's view has. An idle view would otherwise miss it. */
    public void followMap(ClusterMap newerMap) {
        requiredMapVersion = newerMap.version();
        if (map.version() < requiredMapVersion) {
            ignoreDecommissionedNodes(newerMap);
            addReplicaHints(newerMap.nodes().stream()
                    .filter(node -> newerMap.metadata().replicas().contains(node.name()))
                    .toList());
            fetchMap();
        }
    }

    /** A view accepts a map only together with a timestamp of its own. */
    private void fetchMap() {
        if (!closed && !isFetchingMap && map.version() < requiredMapVersion) {
            isFetchingMap = true;
            getTimestamp().whenComplete((_, _) -> {
                isFetchingMap = false;
                runtime.getLoop().schedule(MAP_RETRY_NANOS, this::fetchMap);
            });
        }
    }

    /** Returns whether a map with partitions has arrived and no other process holds the name. Thread-safe. */
    public boolean isReady() {
        return isReady;
    }

    /** Returns the newest map, which has no partitions until {@link #isReady}. Thread-safe. */
    public ClusterMap getMap() {
        return map;
    }

    /** Returns whether this node may be about to join an existing cluster, so that it must not found one. */
    public boolean isSelectingCluster() {
        return selector.isDeciding();
    }

    public NodeConfig getConfig() {
        return config;
    }

    public RequestLeases getLeases() {
        return leases;
    }

    public PartitionRouter getRouter() {
        return router;
    }

    /** Calls {@code listener} with each later map that has partitions. Versions may be skipped. */
    public void addListener(Consumer<ClusterMap> listener) {
        listeners.add(listener);
    }

    public @Nullable NodeAddress findAddress(String nodeName) {
        return addresses.find(nodeName);
    }

    /**
     * Returns a timestamp above every timestamp, and every commit timestamp, from before this call. Concurrent callers
     * may share one. Fails as retryable after a few seconds without a metadata leader.
     */
    public CompletableFuture<Long> getTimestamp() {
        return timestamps.getTimestampAbove(0);
    }

    public boolean hasLastTimestampRoundFailed() {
        return timestamps.hasLastRoundFailed();
    }

    /**
     * Like {@link #getTimestamp}, for a client's snapshot. It waits a few seconds for the check after a restart, and fails
     * as retryable during a repair, so no client has a snapshot of an epoch that is not serving yet.
     */
    public CompletableFuture<Long> getSnapshotTimestamp() {
        return waitUntilServing(client -> client.getStableTimestamp(true), MAX_RECOVERY_POLL_COUNT);
    }

    /**
     * Like {@link #getSnapshotTimestamp}, but the snapshot may lack the commits that no client has learned of. Prefer it: the other
     * ends the lag of the {@linkplain StableTimestamps stable timestamp} for the whole cluster.
     */
    public CompletableFuture<Long> getReadTimestamp() {
        return waitUntilServing(client -> client.getStableTimestamp(false), MAX_RECOVERY_POLL_COUNT);
    }

    /** Like {@link #getReadTimestamp}, for a transaction that may write. It shortens the lag only as far as any write of this view does. */
    public CompletableFuture<Long> getTransactionTimestamp() {
        return waitUntilServing(TimestampClient::getRecentStableTimestamp, MAX_RECOVERY_POLL_COUNT);
    }

    /** Like {@link #getUnpublishedSnapshotTimestamp}, for a transaction that is about to commit. */
    public CompletableFuture<Long> getWriteTimestamp() {
        return waitUntilServing(TimestampClient::getWriteTimestamp, MAX_RECOVERY_POLL_COUNT);
    }

    /** Like {@link #getSnapshotTimestamp}, but a client may learn of the snapshot only after {@link #waitUntilStable}. */
    public CompletableFuture<Long> getUnpublishedSnapshotTimestamp() {
        return waitUntilServing(client -> client.getTimestampAbove(0), MAX_RECOVERY_POLL_COUNT);
    }

    /**
     * Returns the latest timestamp if it will probably prove valid as the snapshot of a write that begins now, and else 0. It has proved
     * valid if {@link #getStableTimestamp} is not above it when a later call of {@link #getWriteTimestamp} has returned.
     */
    public long findProvisionalTimestamp() {
        return map.recovery().isServing() && timestamps.mayConfirmLatest() ? getLatestTimestamp() : 0;
    }

    /** Completes with true once every snapshot that is requested from then on includes {@code timestamp}, or with false at {@code deadlineNanos}. */
    public CompletableFuture<Boolean> waitUntilStable(long timestamp, long deadlineNanos) {
        return timestamps.getStableTimestamps().waitUntilStable(timestamp, deadlineNanos);
    }

    /** Notes that a cached read waits for a partition to close its timestamp, which a longer lag would avoid. */
    public void recordSyncWait() {
        timestamps.getStableTimestamps().recordSyncWait();
    }

    /** Like {@link #waitUntilStable}, for a commit of this view that has just been decided. */
    public CompletableFuture<Boolean> publishCommit(long commitTimestamp, long deadlineNanos) {
        timestamps.getStableTimestamps().recordCommit(commitTimestamp);
        return waitUntilStable(commitTimestamp, deadlineNanos);
    }

    /** Returns the highest stable timestamp that this view has obtained, or 0. No later snapshot is below it. */
    public long getStableTimestamp() {
        return timestamps.getStableTimestamps().getStableTimestamp();
    }

    private CompletableFuture<Long> waitUntilServing(
            Function<TimestampClient, CompletableFuture<Long>> request, int remainingPollCount) {
        CompletableFuture<Long> timestamp = request.apply(timestamps);
        return timestamp.thenCompose(_ -> {
            Recovery recovery = map.recovery();
            if (recovery.isServing() || !map.isPlaced()) {
                return timestamp;
            }
            if (remainingPollCount == 0 || recovery.phase() == Recovery.Phase.REPAIRING) {
                throw StratagraphException.retryable(recovery.describePhase());
            }
            return runtime.getLoop()
                    .delay(RECOVERY_POLL_NANOS)
                    .thenCompose(_ -> waitUntilServing(request, remainingPollCount - 1));
        });
    }

    /** Returns the recovery epoch for requests at {@code timestamp}, which this view has obtained: the map's or an ended one. */
    public long getEpoch(long timestamp) {
        return timestamp >= timestamps.getEpochStartTimestamp() ? map.recovery().epoch() : Recovery.FIRST_EPOCH;
    }

    /** Returns an id for an attempt at {@link #getLatestTimestamp}, or nothing until the view has a new timestamp. */
    public OptionalLong allocateTransactionId() {
        return transactionIds.allocateId(getLatestTimestamp());
    }

    /** Like {@link #getTimestamp}, and this and every later timestamp are above {@code floor}. */
    public CompletableFuture<Long> advancePast(long floor) {
        return timestamps.getTimestampAbove(floor);
    }

    /** Returns the highest timestamp that this view has obtained, or 0. */
    public long getLatestTimestamp() {
        return timestamps.getLatestTimestamp();
    }

    /** Finds the metadata leader and calls it once. Every failure to reach it is retryable, so be idempotent. */
    public <Q, R> CompletableFuture<R> callMetadataLeader(RpcMethod<Q, R> method, Q request) {
        return getTimestamp().thenCompose(ignored -> callKnownLeader(method, request, LEADER_CALL_TIMEOUT_NANOS));
    }

    /** Like {@link #callMetadataLeader}, for a destructive request; see {@link RequestLeases#callWithLease}. */
    public <Q, R> CompletableFuture<R> callMetadataLeader(
            RpcMethod<Q, R> method, Q request, Runnable cancellationCheck) {
        return getTimestamp().thenCompose(_ -> callKnownLeaderWithLease(method, request, cancellationCheck));
    }

    /** Like {@link #callMetadataLeader}, and repeats a failed call if another node has become the leader meanwhile. */
    public <Q, R> CompletableFuture<R> callAcrossLeaders(RpcMethod<Q, R> method, Q request) {
        return repeatAcrossLeaders(() -> callKnownLeader(method, request, LEADER_CALL_TIMEOUT_NANOS));
    }

    /** Like the other {@code callAcrossLeaders}, for a destructive request; see {@link RequestLeases#callWithLease}. */
    public <Q, R> CompletableFuture<R> callAcrossLeaders(
            RpcMethod<Q, R> method, Q request, Runnable cancellationCheck) {
        return repeatAcrossLeaders(() -> callKnownLeaderWithLease(method, request, cancellationCheck));
    }

    private <R> CompletableFuture<R> repeatAcrossLeaders(Supplier<CompletableFuture<R>> call) {
        return getTimestamp().thenCompose(_ -> {
            String leaderName = timestamps.getLeaderName();
            return call.get()
                    .exceptionallyCompose(error -> getTimestamp()
                            .thenCompose(_ -> Objects.equals(leaderName, timestamps.getLeaderName())
                                    ? CompletableFuture.failedFuture(error)
                                    : repeatAcrossLeaders(call)));
        });
    }

    /**
     * Starts or continues to decommission {@code nodeName}. For a node that is down, it fails as retryable until {@link
     * MajorityRecovery} has resumed all of its partitions.
     */
    public CompletableFuture<DecommissionProgress> decommissionNode(String nodeName) {
        return decommissionNode(nodeName, () -> {});
    }

    /** Runs {@code cancellationCheck}, which may throw, before the request is sent. */
    public CompletableFuture<DecommissionProgress> decommissionNode(String nodeName, Runnable cancellationCheck) {
        return callMetadataLeader(MetadataProtocol.DECOMMISSION, nodeName, cancellationCheck);
    }

    public MajorityRecovery createMajorityRecovery() {
        return new MajorityRecovery(runtime.getRpc(), this);
    }

    @Override
    public void close() {
        closed = true;
        listeners.clear();
    }

    private <Q, R> CompletableFuture<R> callKnownLeader(RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        return convertLinkFailure(method, timestamps.callLeader(method, request, timeoutNanos));
    }

    private <Q, R> CompletableFuture<R> callKnownLeaderWithLease(
            RpcMethod<Q, R> method, Q request, Runnable cancellationCheck) {
        RequestLeases.Channel channel = new RequestLeases.Channel() {
            @Override
            public <A, B> CompletableFuture<B> call(RpcMethod<A, B> calledMethod, A body) {
                return timestamps.callLeader(calledMethod, body, LEADER_CALL_TIMEOUT_NANOS);
            }
        };
        return convertLinkFailure(method, leases.callWithLease(channel, method, request, cancellationCheck));
    }

    private <R> CompletableFuture<R> convertLinkFailure(RpcMethod<?, R> method, CompletableFuture<R> call) {
        String leaderName = timestamps.getLeaderName();
        return call.exceptionallyCompose(error -> CompletableFuture.failedFuture(
                Futures.unwrap(error) instanceof RpcException failure
                        ? StratagraphException.retryable("Metadata leader=%s did not respond to method=%s: %s"
                                .formatted(leaderName, method, failure.getMessage()))
                        : error));
    }

    private void onReplicasAnnounced(List<NodeInfo> nodes) {
        if (nodes.stream().anyMatch(node -> isDecommissioned(node.name()))) {
            decommissionedNodes.notifyDecommissioned(nodes.stream()
                    .map(node -> new DecommissionedNodes.Target(node.name(), node.address()))
                    .toList());
        }
        addReplicaHints(nodes);
    }

    /** Until the next map arrives, ignores the nodes that {@code knownMap} lists as lost or removed. */
    public void ignoreDecommissionedNodes(ClusterMap knownMap) {
        decommissionedNodes.update(knownMap);
    }

    void ignoreDecommissionedNodes(DecommissionedNodes.NameList list) {
        decommissionedNodes.update(list);
    }

    boolean isDecommissioned(String nodeName) {
        return decommissionedNodes.contains(nodeName);
    }

    /** Returns a sentence for an error message if no running voter has confirmed that configured voters are decommissioned. */
    String describeIgnoredVoters() {
        List<String> names = config.metadataVoters().keySet().stream()
                .filter(this::isDecommissioned)
                .toList();
        return names.isEmpty()
                        || (map.isPlaced() && !decommissionedNodes.hasDispute())
                        || config.node().role() == NodeRole.STORAGE
                ? ""
                : " Node=%s ignores the decommissioned nodes=%s. Only if all storage disks were restored from copies older than that decommission: stop it, delete %sfiles/expelled-nodes in its data directory, and start it."
                        .formatted(config.name(), names, config.node().role() == NodeRole.FRONT ? "front/" : "");
    }

    /** A decommissioned node may lead a metadata partition that has lost the decommission, and so keep this view from a leader. */
    void notifyDecommissionedNodes() {
        List<DecommissionedNodes.Target> targets = new ArrayList<>();
        addresses.forEach((name, address) -> targets.add(new DecommissionedNodes.Target(name, address)));
        decommissionedNodes.notifyDecommissioned(targets);
    }

    void onLeaderConfirmed() {
        decommissionedNodes.clearDispute();
    }

    /** Adds nodes that are said to hold the metadata partition to those that are asked for a timestamp. */
    public void addReplicaHints(List<NodeInfo> nodes) {
        for (NodeInfo node : nodes) {
            hintedReplicas.add(node.name());
            addresses.addHint(node, map);
        }
        if (!isReady && hasLastTimestampRoundFailed()) {
            checkNameConflict(nodes);
        }
    }

    /** A process with the name of a running voter may never get a confirmed leader, so it asks all {@code voters} whether it must exit. */
    private void checkNameConflict(List<NodeInfo> voters) {
        if (voters.stream()
                .anyMatch(voter ->
                        voter.name().equals(config.name()) && !voter.address().equals(config.address()))) {
            Heartbeat heartbeat = Heartbeat.of(config, NodeStatus.of(false), 0);
            for (NodeInfo voter : voters) {
                runtime.getRpc()
                        .call(voter.address(), MetadataProtocol.HEARTBEAT, heartbeat, HEARTBEAT_NANOS)
                        .whenComplete((_, error) -> exitIfRefused(error));
            }
        }
    }

    void reportUnreached(String nodeName, NodeAddress address) {
        addresses.reportFailure(nodeName, address);
    }

    /** Returns the nodes that may hold the metadata partition. */
    Set<String> getMetadataCandidates() {
        Set<String> candidates = new LinkedHashSet<>(config.metadataVoters().keySet());
        candidates.addAll(map.metadata().replicas());
        candidates.addAll(hintedReplicas);
        candidates.removeIf(this::isDecommissioned);
        return candidates;
    }

    /** Returns whether {@code newMap} may be installed now. If not, the node records its feature version or exits. */
    boolean admitsFormat(@Nullable ClusterMap newMap) {
        if (newMap == null || !newMap.isPlaced()) {
            return true;
        }
        int version = newMap.featureVersion().getNumber();
        if (!newMap.featureVersion().includes(FeatureVersion.OLDEST_SERVED)) {
            runtime.failNode(
                    "The cluster runs under featureVersion=%d, but the release of node=%s serves only from featureVersion=%d on. Start the node with release 0.3.0 again, run `cluster upgrade finalize`, and then upgrade."
                            .formatted(version, config.name(), FeatureVersion.OLDEST_SERVED.getNumber()),
                    null);
            return false;
        }
        return FeatureVersionFile.requireSupport(runtime, config, version)
                && runtime.getRpc().getMembership().getFormatGate().tryAdmit(version);
    }

    /** Returns false while a front server without a map checks {@code newMap}; see {@link FirstMapCheck}. */
    boolean admitsHistory(@Nullable ClusterMap newMap) {
        return newMap == null
                || map.isPlaced()
                || !newMap.isPlaced()
                || config.node().role() != NodeRole.FRONT
                || firstMapCheck.pollCheck(newMap);
    }

    /** Takes the addresses of unknown nodes from a map that is not confirmed, to reach the voters that can confirm it. */
    void learnAddresses(@Nullable ClusterMap unconfirmedMap) {
        if (unconfirmedMap != null) {
            unconfirmedMap.nodes().stream()
                    .filter(node -> map.findNode(node.name()) == null)
                    .forEach(addresses::addAlternative);
        }
    }

    /**
     * Makes {@code newMap} current. The nodes of {@code reachedAddresses} have just responded there. */
    void install(ClusterMap newMap, Map<String, NodeAddress> reachedAddresses) {
        if (newMap.version() <= map.version() || (newMap.isPlaced() && !selector.requireCluster(newMap.clusterId()))) {
            return;
        }
        LOG.debug("Installing cluster map version={}", newMap.version());
        addresses.update(map, newMap, reachedAddresses);
        map = newMap;
        ignoreDecommissionedNodes(newMap);
        hintedReplicas.clear();
        if (newMap.isPlaced()) {
            router.update(newMap);
            NodeInfo holder = newMap.findNode(config.name());
            if (holder == null || holder.address().equals(config.address())) {
                isReady = true;
            }
        }
        if (isReady) {
            try {
                List.copyOf(listeners).forEach(listener -> listener.accept(newMap));
            } catch (RuntimeException e) {
                runtime.failNode(
                        "Cannot apply cluster map version=%d: %s".formatted(newMap.version(), e.getMessage()), e);
            }
        }
    }
}
