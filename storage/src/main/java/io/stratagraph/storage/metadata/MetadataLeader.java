package io.stratagraph.storage.metadata;

import io.stratagraph.model.ClusterId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.ClusterStatus.NodeReport;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.MetadataProtocol.DecommissionProgress;
import io.stratagraph.protocol.cluster.MetadataProtocol.Grant;
import io.stratagraph.protocol.cluster.MetadataProtocol.Heartbeat;
import io.stratagraph.protocol.cluster.MetadataProtocol.StableRequest;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampRequest;
import io.stratagraph.protocol.cluster.MetadataProtocol.Voter;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.raft.ListedIncarnation;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.storage.placement.Decommissions;
import io.stratagraph.storage.placement.InitialPlacement;
import io.stratagraph.storage.placement.PlacementController;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the leader of the metadata partition does during one term: timestamps, heartbeats and changes of the map. */
final class MetadataLeader {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataLeader.class);
    private static final long GATE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long ANNOUNCEMENT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record MapUpdate(UnaryOperator<ClusterMap> function, CompletableFuture<ClusterMap> result) {}

    private final EventLoop loop;
    private final Rpc rpc;
    private final StoredMap storedMap;
    private final ClusterMembership membership;
    private final NodeConfig config;
    private final RaftGroup group;
    private final Supplier<MetadataState> stateSupplier;
    private final TimestampOracle oracle;
    private final HistoryRecorder historyRecorder;
    private final PlacementController placement;
    private final RecoveryCoordinator recovery;
    private final Cancellable placementTimer;
    private final Cancellable announcementTimer;
    private final NameConflicts nameConflicts = new NameConflicts();

    /** Updates that wait for the one log entry in flight; they all go into the next entry. */
    private final List<MapUpdate> queuedUpdates = new ArrayList<>();

    /** By node name; each completes at the node's next heartbeat, or when the node is down. */
    private final Map<String, CompletableFuture<Void>> livenessChecks = new LinkedHashMap<>();

    private boolean updateInFlight;
    private CompletableFuture<?> reservation = CompletableFuture.completedFuture(null);
    private boolean closed;

    MetadataLeader(
            NodeRuntime runtime,
            ClusterView view,
            RaftGroup group,
            Supplier<MetadataState> stateSupplier,
            RecordedHistory history,
            TrackedClock clock,
            StoredMap storedMap,
            Duration rebuildDelay) {
        this.rpc = runtime.getRpc();
        this.storedMap = storedMap;
        this.loop = runtime.getLoop();
        this.membership = runtime.getRpc().getMembership();
        this.config = view.getConfig();
        this.group = group;
        this.stateSupplier = stateSupplier;
        this.oracle = new TimestampOracle(stateSupplier.get().reservedTimestamp(), loop.getNanos());
        this.historyRecorder = new HistoryRecorder(
                loop,
                history,
                clock,
                () -> stateSupplier.get().map(),
                this::replicateCommand,
                TimestampOracle.getReservationStart(stateSupplier.get().reservedTimestamp()));
        this.placement = new PlacementController(rebuildDelay);
        this.recovery =
                new RecoveryCoordinator(runtime, view, () -> stateSupplier.get().map(), this::updateMap);
        this.placementTimer = loop.scheduleRepeating(PlacementController.TICK.toNanos(), this::updatePlacement);
        this.announcementTimer = loop.scheduleRepeating(ANNOUNCEMENT_PERIOD_NANOS, this::announceReplicas);
    }

    void close() {
        closed = true;
        placementTimer.cancel();
        announcementTimer.cancel();
        recovery.close();
        historyRecorder.close();
        livenessChecks.values().forEach(check -> check.completeExceptionally(createNotLeaderError(config)));
    }

    CompletableFuture<StableGrant> grantTimestamp(StableRequest stableRequest) {
        TimestampRequest request = stableRequest.request();
        if (closed || isRecreated()) {
            return CompletableFuture.failedFuture(createNotLeaderError(config));
        }
        recovery.recordCallerEpoch(request.mapEpoch());
        MetadataState state = stateSupplier.get();
        if (needsInitialization(state.map())) {
            return updateMap(UnaryOperator.identity()).thenCompose(ignored -> grantTimestamp(stableRequest));
        }
        CompletableFuture<Void> adoption = recovery.findPendingAdoption();
        if (adoption != null) {
            return adoption.thenCompose(ignored -> grantTimestamp(stableRequest));
        }
        if (hasLostMap(request, state.map())) {
            return replicateCommand(new MetadataCommand.RaiseMapVersion(request.mapVersion() + 1))
                    .thenCompose(ignored -> grantTimestamp(stableRequest));
        }
        long timestamp = issueTimestamp(request.floor());
        if (oracle.needsReservation(state.reservedTimestamp()) && reservation.isDone()) {
            reservation = replicateCommand(new MetadataCommand.ReserveTimestamps(oracle.getNextReservation()));
        }
        if (timestamp == TimestampOracle.EXHAUSTED) {
            return reservation.thenCompose(ignored -> grantTimestamp(stableRequest));
        }
        ClusterMap map = state.map();
        boolean sendsMap = map.version() > request.mapVersion();
        // No snapshot may precede the schema and the epoch with which it is read.
        long stableTimestamp =
                oracle.issueStableTimestamp(stableRequest.stableFloor(), sendsMap ? 0 : stableRequest.maxLag());
        return CompletableFuture.completedFuture(
                new StableGrant(new Grant(timestamp, listVoters(), sendsMap ? map : null), stableTimestamp));
    }

    private long issueTimestamp(long floor) {
        long nowNanos = loop.getNanos();
        long timestamp = oracle.issueTimestamp(floor, stateSupplier.get().reservedTimestamp(), nowNanos);
        historyRecorder.recordTimestamp(timestamp, oracle.getLeadNanos(), nowNanos);
        return timestamp;
    }

    HistoryRecorder getHistoryRecorder() {
        return historyRecorder;
    }

    record StableGrant(Grant grant, long stableTimestamp) {}

    private List<Voter> listVoters() {
        List<String> names = group.getConfiguration().voters();
        List<Voter> voters = new ArrayList<>(names.size());
        for (String name : names) {
            ListedIncarnation listed = group.getListedIncarnation(name);
            voters.add(new Voter(name, listed.incarnation(), listed.otherIndex()));
        }
        return voters;
    }

    /** Returns whether the caller has a map from entries that were lost, and would not replace it by {@code map}. */
    private static boolean hasLostMap(TimestampRequest request, ClusterMap map) {
        return request.mapVersion() >= map.version()
                && request.mapEpoch() != map.recovery().epoch();
    }

    RecoveryCoordinator getRecovery() {
        return recovery;
    }

    CompletableFuture<Long> handleHeartbeat(Heartbeat heartbeat) {
        if (isRecreated()) {
            throw createNotLeaderError(config);
        }
        NodeInfo node = heartbeat.node();
        ClusterMap map = stateSupplier.get().map();
        NodeInfo registered = map.findNode(node.name());
        if (registered != null && registered.role() != node.role()) {
            throw StratagraphException.invalidRequest("name=%s belongs to a node with role=%s; choose another name"
                    .formatted(node.name(), registered.role()));
        }
        if (isDecommissioned(map, node.name())) {
            throw StratagraphException.invalidRequest(Decommission.describeRefusal(node.name()));
        }
        if (registered != null) {
            nameConflicts.checkHeartbeat(node, placement.createReport(registered));
        }
        placement.recordHeartbeat(heartbeat);
        finishLivenessCheck(node.name());
        if (node.equals(registered)) {
            UnaryOperator<ClusterMap> placeLeader =
                    current -> RecoveryRules.placeLeader(current, node.name(), heartbeat.status());
            if (!map.recovery().isMapConfirmed() && !placeLeader.apply(map).equals(map)) {
                updateMap(placeLeader);
            }
            return CompletableFuture.completedFuture(map.version());
        }
        return updateMap(current -> isDecommissioned(current, node.name())
                        ? current
                        : InitialPlacement.placeIfComplete(current.withNode(node), config))
                .thenApply(ClusterMap::version);
    }

    CompletableFuture<Boolean> setSchema(Schema schema) {
        Recovery current = stateSupplier.get().map().recovery();
        if (!current.isServing()) {
            throw StratagraphException.retryable(current.describePhase());
        }
        return updateMap(map -> schema.version() == map.schema().version() + 1 ? map.withSchema(schema) : map)
                .thenApply(map -> map.schema().equals(schema));
    }

    /** A new leader first waits until each node has sent it a heartbeat or is down. */
    CompletableFuture<ClusterStatus> getStatus() {
        if (isRecreated()) {
            throw createNotLeaderError(config);
        }
        return Futures.collectAll(listMemberReports().stream()
                        .filter(report -> !report.isUp() && !report.isDown())
                        .map(report -> checkLiveness(report.node().name()))
                        .toList())
                .thenApply(_ -> describeCluster());
    }

    /** Returns the stored map and the last heartbeats, without waiting. */
    ClusterStatus describeCluster() {
        ClusterMap map = stateSupplier.get().map();
        return new ClusterStatus(
                map,
                config.name(),
                map.nodes().stream().map(placement::createReport).toList());
    }

    PlacementController getPlacement() {
        return placement;
    }

    /**
     * Starts or continues a decommission. A node that has just died still counts as up, so the first request waits until
     * the node sends a heartbeat or is down.
     */
    CompletableFuture<DecommissionProgress> decommissionNode(String nodeName) {
        ClusterMap map = stateSupplier.get().map();
        if (map.findDecommissionState(nodeName) != null || !isUp(map, nodeName)) {
            return advanceDecommission(nodeName);
        }
        return checkLiveness(nodeName).thenCompose(ignored -> advanceDecommission(nodeName));
    }

    /** Decides on heartbeats that arrive after the request, because a node may just have returned to the older release. */
    CompletableFuture<Integer> finalizeUpgrade() {
        if (!stateSupplier.get().map().clusterId().isAssigned()) {
            throw StratagraphException.retryable("The cluster has no partitions yet");
        }
        return Futures.collectAll(listMemberReports().stream()
                        .map(report -> checkLiveness(report.node().name()))
                        .toList())
                .thenCompose(_ -> {
                    List<NodeReport> reports = listMemberReports();
                    UpgradeRules.requireUniformRelease(reports);
                    FeatureVersion version = UpgradeRules.findCommonVersion(config, reports);
                    LOG.info("Finalizing featureVersion={} on request", version.getNumber());
                    return updateMap(
                            map -> map.featureVersion().includes(version) ? map : map.withFeatureVersion(version));
                })
                .thenApply(map -> map.featureVersion().getNumber());
    }

    private List<NodeReport> listMemberReports() {
        ClusterMap map = stateSupplier.get().map();
        return map.nodes().stream()
                .filter(node -> !isDecommissioned(map, node.name()))
                .map(placement::createReport)
                .toList();
    }

    private CompletableFuture<Void> checkLiveness(String nodeName) {
        return livenessChecks.computeIfAbsent(nodeName, _ -> new CompletableFuture<>());
    }

    private boolean isDownOrRemoved(ClusterMap map, String nodeName) {
        NodeInfo node = map.findNode(nodeName);
        return node == null || placement.createReport(node).isDown();
    }

    private boolean isUp(ClusterMap map, String nodeName) {
        NodeInfo node = map.findNode(nodeName);
        return node != null && placement.createReport(node).isUp();
    }

    private void finishLivenessCheck(String nodeName) {
        CompletableFuture<Void> check = livenessChecks.remove(nodeName);
        if (check != null) {
            check.complete(null);
        }
    }

    /** Decides on the stored map alone, so that a refusal or a concurrent change leaves it untouched. */
    private CompletableFuture<DecommissionProgress> advanceDecommission(String nodeName) {
        ClusterMap map = stateSupplier.get().map();
        NodeInfo node = map.findNode(nodeName);
        NodeReport report = node == null ? null : placement.createReport(node);
        boolean isDown = report != null && report.isDown();
        if (report != null && !report.isUp() && !isDown) {
            throw StratagraphException.retryable("It is not yet known whether node=%s runs".formatted(nodeName));
        }
        ClusterMap next = Decommissions.decommissionNode(
                map, nodeName, isDown, name -> isUp(map, name) ? placement.findStatus(name) : null);
        return next.equals(map)
                ? CompletableFuture.completedFuture(Decommissions.describeProgress(map, nodeName))
                : replaceMap(map, next).thenCompose(ignored -> advanceDecommission(nodeName));
    }

    private static boolean isDecommissioned(ClusterMap map, String nodeName) {
        return map.listDecommissionedNames().contains(nodeName);
    }

    private void announceReplicas() {
        RecoveryMethods.MetadataReplicas replicas = new RecoveryMethods.MetadataReplicas(
                MetadataService.Directory.of(stateSupplier.get().map()).replicas());
        listMemberReports().stream()
                .filter(report -> !report.isUp() && report.node().role() != NodeRole.FRONT)
                .forEach(report -> rpc.send(report.node().address(), RecoveryMethods.ANNOUNCE_REPLICAS, replicas));
    }

    /** Only a Raft epoch shows that the operator has given up the original replicas. */
    private void restoreMapOrDeleteGroup() {
        ClusterMap stored = storedMap.getMap();
        if (group.getCondition().epoch() == 0) {
            replicateCommand(new MetadataCommand.DeleteGroup());
        } else if (stored.isPlaced() && !updateInFlight) {
            LOG.warn(
                    "The metadata partition has lost its map, and continues from the stored map with version={}",
                    stored.version());
            List<String> voters = group.getConfiguration().voters();
            updateMap(map -> RecoveryRules.restoreMap(map, stored, voters));
        }
    }

    private void updatePlacement() {
        if (isRecreated()) {
            restoreMapOrDeleteGroup();
            return;
        }
        recovery.resumeRecovery();
        ClusterMap map = stateSupplier.get().map();
        ClusterMap next = placement.tick(map);
        if (!updateInFlight && !next.equals(map)) {
            replaceMap(map, next);
        }
        livenessChecks.keySet().stream()
                .filter(name -> isDownOrRemoved(map, name))
                .toList()
                .forEach(this::finishLivenessCheck);
    }

    /** Stores {@code next} unless the map is no longer {@code expected}. */
    private CompletableFuture<ClusterMap> replaceMap(ClusterMap expected, ClusterMap next) {
        return updateMap(current -> current.equals(expected) ? next : current);
    }

    /** Replaces the map by {@code function} of it, and returns the stored map once that is committed. */
    CompletableFuture<ClusterMap> updateMap(UnaryOperator<ClusterMap> function) {
        MapUpdate update = new MapUpdate(function, new CompletableFuture<>());
        queuedUpdates.add(update);
        proposeQueuedUpdates();
        return update.result;
    }

    private void proposeQueuedUpdates() {
        if (updateInFlight || queuedUpdates.isEmpty()) {
            return;
        }
        List<MapUpdate> updates = List.copyOf(queuedUpdates);
        queuedUpdates.clear();
        ClusterMap map = stateSupplier.get().map();
        for (MapUpdate update : updates) {
            map = update.function.apply(map);
        }
        map = initializeIdAndFeatureVersion(map);
        updateInFlight = true;
        CompletableFuture<ClusterMap> stored = replicateMap(map.withVersion(map.version() + 1))
                .thenApply(index -> stateSupplier.get().map());
        updates.forEach(update -> Futures.forward(stored, update.result));
        stored.whenComplete((ignored, error) -> {
            updateInFlight = false;
            proposeQueuedUpdates();
        });
    }

    /** Waits until this node has recorded the feature version of {@code map}, before its log holds it. */
    private CompletableFuture<Long> replicateMap(ClusterMap map) {
        if (!map.slots().isDense() && !map.featureVersion().hasSparsePartitions()) {
            throw new IllegalStateException("FeatureVersion=%d cannot store slots=%s"
                    .formatted(map.featureVersion().getNumber(), map.slots()));
        }
        return closed
                        || !map.isPlaced()
                        || membership
                                .getFormatGate()
                                .tryAdmit(map.featureVersion().getNumber())
                ? replicateAdmittedMap(map)
                : loop.delay(GATE_POLL_NANOS).thenCompose(_ -> replicateMap(map));
    }

    /** A recovery may adopt a schema that has changed long before, so that change gets no timestamp. */
    private CompletableFuture<Long> replicateAdmittedMap(ClusterMap map) {
        MetadataState state = stateSupplier.get();
        if (closed
                || !state.map().featureVersion().hasCommitHistory()
                || !state.map().recovery().isServing()
                || !RecordedHistory.isRequired(map)
                || map.schema().equals(state.map().schema())) {
            return replicateCommand(new MetadataCommand.ReplaceMap(map));
        }
        long timestamp = issueTimestamp(0);
        return historyRecorder.logSchema(
                map,
                timestamp == TimestampOracle.EXHAUSTED ? state.reservedTimestamp() + Timestamps.ISSUE_STEP : timestamp);
    }

    /**
     * Completes the first placement, or a map of release 0.1.0 or 0.2.0. No node of those releases can connect to this one, so
     * leaving their versions needs no finalization by the operator. Beside a map of 0.2.0, nodes of 0.3.0 may be running.
     */
    private ClusterMap initializeIdAndFeatureVersion(ClusterMap map) {
        if (needsInitialization(map) && map.clusterId().isAssigned()) {
            return map.withFeatureVersion(FeatureVersion.OLDEST_SERVED);
        }
        return needsInitialization(map)
                ? map.withClusterId(chooseClusterId())
                        .withFeatureVersion(UpgradeRules.findCommonVersion(
                                config,
                                map.nodes().stream()
                                        .map(placement::createReport)
                                        .toList()))
                : map;
    }

    /** The node has an id and the map has none only if the metadata partition has lost data. */
    private ClusterId chooseClusterId() {
        ClusterId known = membership.getClusterId();
        return known.isAssigned() ? known : ClusterId.generate(loop.getRandom());
    }

    /** Returns whether the cluster existed before this group: it has an id only once its partitions are placed. */
    private boolean isRecreated() {
        return !stateSupplier.get().map().isPlaced()
                && membership.getClusterId().isAssigned();
    }

    private static boolean needsInitialization(ClusterMap map) {
        return map.isPlaced()
                && !(map.clusterId().isAssigned() && map.featureVersion().includes(FeatureVersion.OLDEST_SERVED));
    }

    /** Every metadata command may be repeated, so an unknown outcome is retryable. */
    private CompletableFuture<Long> replicateCommand(MetadataCommand command) {
        CompletableFuture<Long> applied = closed
                ? CompletableFuture.failedFuture(createNotLeaderError(config))
                : group.replicate(MetadataCommand.CODEC.toBytes(command));
        return applied.exceptionallyCompose(error -> CompletableFuture.failedFuture(createNotLeaderError(config)));
    }

    static StratagraphException createNotLeaderError(NodeConfig config) {
        return StratagraphException.retryable("node=%s does not lead the metadata partition".formatted(config.name()));
    }
}
