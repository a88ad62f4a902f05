package io.stratagraph.storage.metadata;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.MetadataProtocol.StableRequest;
import io.stratagraph.protocol.cluster.MetadataProtocol.StableResponse;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampRequest;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampResponse;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.feed.FeedMethods;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.WriteBatch;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link MetadataProtocol} on every storage node, and runs a metadata replica while the node is meant to.
 *
 * <p>The metadata partition moves like any other, but nodes are configured only with its initial voters. So every
 * storage node stores where the partition was last seen, and tells callers whose map is older.
 */
public final class MetadataService implements AutoCloseable {
    private static final byte REPLICA_KEY_SUFFIX = 0;
    private static final byte DIRECTORY_KEY_SUFFIX = 1;
    private static final byte STORED_MAP_KEY_SUFFIX = 2;
    private static final byte ORIGIN_KEY_SUFFIX = 3;

    /** The leader keeps its replica this long after it has applied a deletion, so that its followers apply it too. */
    private static final long DELETION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long OFFER_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final Codec<Directory> DIRECTORY_CODEC = Codecs.forType(Directory.class);

    /** The metadata replicas since {@code mapVersion}, which is 0 on a node that has never seen a placed map. */
    record Directory(long mapVersion, List<NodeInfo> replicas) {
        static Directory of(ClusterMap map) {
            return new Directory(
                    map.version(),
                    map.nodes().stream()
                            .filter(node -> map.metadata().replicas().contains(node.name()))
                            .toList());
        }
    }

    private final NodeRuntime runtime;
    private final NodeConfig config;
    private final ClusterView view;
    private final RaftHost host;
    private final KeyValueStore store;
    private final Duration rebuildDelay;
    private final byte[] replicaPrefix;
    private final byte[] directoryKey;
    private final StoredMap storedMap;
    private final DirectoryOrigin origin;
    private @Nullable Cancellable offerTimer;
    private Directory directory;
    private @Nullable MetadataReplica replica;

    /**
     * Keeps its state under {@code keyPrefix} in {@code store}.
     *
     * @param hasIdentity false for a data directory that is new or was last used by release 0.1.0
     * @param rebuildDelay how long a node may be silent before its replicas are rebuilt elsewhere
     */
    public MetadataService(
            NodeRuntime runtime,
            ClusterView view,
            RaftHost host,
            KeyValueStore store,
            byte[] keyPrefix,
            boolean hasIdentity,
            Duration rebuildDelay) {
        this.runtime = runtime;
        this.config = view.getConfig();
        this.view = view;
        this.host = host;
        this.store = store;
        this.rebuildDelay = rebuildDelay;
        this.replicaPrefix = appendByte(keyPrefix, REPLICA_KEY_SUFFIX);
        this.directoryKey = appendByte(keyPrefix, DIRECTORY_KEY_SUFFIX);
        this.storedMap = new StoredMap(store, appendByte(keyPrefix, STORED_MAP_KEY_SUFFIX), config.name());
        byte[] stored = store.get(directoryKey);
        this.directory = stored == null ? new Directory(0, List.of()) : DIRECTORY_CODEC.fromBytes(stored);
        this.origin = new DirectoryOrigin(
                runtime,
                config,
                store,
                appendByte(keyPrefix, ORIGIN_KEY_SUFFIX),
                hasIdentity,
                () -> directory.replicas().stream().map(NodeInfo::address).toList());
        if (!origin.needsCheck()) {
            openService();
        }
    }

    /** Runs {@code task} once the data directory may be used; see {@link DirectoryOrigin}. Call it once, when the node accepts calls. */
    public void runAfterOriginCheck(Runnable task) {
        if (origin.needsCheck()) {
            origin.checkOrigin(() -> {
                openService();
                task.run();
            });
        } else {
            task.run();
        }
    }

    private void openService() {
        view.ignoreDecommissionedNodes(storedMap.getMap());
        view.addReplicaHints(directory.replicas());
        if (directory.mapVersion() == 0 && config.metadataVoters().containsKey(config.name())) {
            openReplica(List.copyOf(config.metadataVoters().keySet()));
        } else if (isListed() || host.getStoredGroupIds().contains(ClusterMap.METADATA_PARTITION)) {
            openReplica(List.of());
        }
        view.addListener(this::applyMap);
        registerHandlers(runtime.getRpc());
        offerTimer = runtime.getLoop().scheduleRepeating(OFFER_PERIOD_NANOS, this::offerStoredMap);
    }

    /** Returns the last confirmed map that the service has stored under {@code keyPrefix}, or the empty one. */
    public static ClusterMap readStoredMap(KeyValueStore store, byte[] keyPrefix, String nodeName) {
        return new StoredMap(store, appendByte(keyPrefix, STORED_MAP_KEY_SUFFIX), nodeName).getMap();
    }

    /** Returns false while this node's metadata replica, if it has one, is recovering. */
    public boolean isReady() {
        return replica == null || replica.getGroup().hasRejoined();
    }

    /** Returns a sentence for the operator if this node leads a recovery that keeps failing. */
    public Optional<String> findProblem() {
        return Optional.ofNullable(replica)
                .map(MetadataReplica::getLeader)
                .flatMap(leader -> leader.getRecovery().findProblem());
    }

    @Override
    public void close() {
        if (offerTimer != null) {
            offerTimer.cancel();
        }
    }

    /** Empty metadata replicas know no other node, so they cannot ask for the map. */
    private void offerStoredMap() {
        if (storedMap.getMap().isPlaced() && !view.hasLeaderContact()) {
            directory.replicas().stream()
                    .map(node -> view.getRouter().getAddress(node.name()))
                    .forEach(address ->
                            runtime.getRpc().send(address, RecoveryMethods.OFFER_STORED_MAP, storedMap.getMap()));
        }
    }

    private void registerHandlers(Rpc rpc) {
        rpc.register(RecoveryMethods.GET_STORED_MAP, (_, _) -> CompletableFuture.completedFuture(storedMap.getMap()));
        rpc.registerOneWay(RecoveryMethods.OFFER_STORED_MAP, (_, map) -> storedMap.acceptOffer(map));
        rpc.registerOneWay(
                RecoveryMethods.REQUEST_RECOVERY,
                (peer, partition) -> requireLeader().getRecovery().requestRecovery(partition));
        view.getLeases()
                .registerHandler(
                        RecoveryMethods.REVIEW_LOSS,
                        (_, accepted) -> requireLeader()
                                .getRecovery()
                                .reviewLoss(accepted.ids())
                                .thenApply(RecoveryMethods.PartitionIds::new));
        rpc.register(
                MetadataProtocol.GET_TIMESTAMP,
                (_, request) -> handleTimestampRequest(StableRequest.withoutLag(request))
                        .thenApply(StableResponse::response));
        rpc.register(MetadataProtocol.GET_STABLE_TIMESTAMP, (_, request) -> handleTimestampRequest(request));
        rpc.register(
                FeedMethods.GET_HISTORY,
                (_, request) -> requireLeader().getHistoryRecorder().readHistory(request));
        rpc.register(MetadataProtocol.HEARTBEAT, (peer, heartbeat) -> handleHeartbeat(heartbeat));
        view.getLeases()
                .registerHandler(
                        MetadataProtocol.SET_SCHEMA,
                        (peer, schema) -> requireLeader().setSchema(schema));
        rpc.register(
                MetadataProtocol.GET_STATUS, (peer, request) -> requireLeader().getStatus());
        view.getLeases()
                .registerHandler(
                        MetadataProtocol.FINALIZE_UPGRADE,
                        (_, _) -> requireLeader().finalizeUpgrade());
        view.getLeases()
                .registerHandler(
                        MetadataProtocol.DECOMMISSION,
                        (peer, nodeName) -> requireLeader().decommissionNode(nodeName));
    }

    private CompletableFuture<StableResponse> handleTimestampRequest(StableRequest stableRequest) {
        TimestampRequest request = stableRequest.request();
        if (replica == null && !view.isReady()) {
            // The caller takes this node for a voter. After an old or empty disk, only a map could confirm that,
            // but the election that must precede a map may need this node's vote. The first map removes an unlisted
            // replica.
            openReplica(List.of());
        }
        // The log names the replicas before a confirmed map does: after an empty disk, or when the leader has a new
        // address.
        long knownVersion = Math.max(directory.mapVersion(), request.mapVersion());
        Directory known = replica != null && replica.getMap().version() > knownVersion
                ? Directory.of(replica.getMap())
                : directory;
        List<NodeInfo> hints = request.mapVersion() < known.mapVersion() ? known.replicas() : List.of();
        if (replica == null) {
            return CompletableFuture.completedFuture(
                    new StableResponse(new TimestampResponse(0, 0, 0, null, hints), 0));
        }
        RaftGroup group = replica.getGroup();
        long term = group.getTerm();
        MetadataLeader leader = replica.getLeader();
        return leader == null
                ? CompletableFuture.completedFuture(new StableResponse(
                        new TimestampResponse(term, group.getIncarnation(), group.getActivationIndex(), null, hints),
                        0))
                : leader.grantTimestamp(stableRequest)
                        .thenApply(granted -> new StableResponse(
                                new TimestampResponse(
                                        term,
                                        group.getIncarnation(),
                                        group.getActivationIndex(),
                                        granted.grant(),
                                        hints),
                                granted.stableTimestamp()));
    }

    /** The heartbeat that completes the first placement gives the cluster its id. */
    private CompletableFuture<Long> handleHeartbeat(MetadataProtocol.Heartbeat heartbeat) {
        if (!runtime.getRpc().getMembership().getClusterId().isAssigned() && view.isSelectingCluster()) {
            throw MetadataLeader.createNotLeaderError(config);
        }
        return requireLeader().handleHeartbeat(heartbeat);
    }

    /** Commits {@code change} of the map. Throws {@code RETRYABLE} unless this node leads. */
    public CompletableFuture<ClusterMap> updateMap(UnaryOperator<ClusterMap> change) {
        return requireLeader().updateMap(change);
    }

    @Nullable
    MetadataLeader findLeader() {
        return replica == null ? null : replica.getLeader();
    }

    MetadataLeader requireLeader() {
        MetadataLeader leader = findLeader();
        if (leader == null) {
            throw MetadataLeader.createNotLeaderError(config);
        }
        return leader;
    }

    private void applyMap(ClusterMap map) {
        storedMap.storeIfConfirmed(map);
        Directory next = Directory.of(map);
        if (!next.replicas().equals(directory.replicas())) {
            directory = next;
            store.write(new WriteBatch().put(directoryKey, DIRECTORY_CODEC.toBytes(directory)));
            store.flush();
        }
        if (replica == null && isListed()) {
            openReplica(List.of());
        } else if (replica != null && !isListed() && map.recovery().isMapConfirmed()) {
            removeReplica(replica);
        }
    }

    private boolean isListed() {
        return directory.replicas().stream().anyMatch(node -> node.name().equals(config.name()));
    }

    private void openReplica(List<String> initialVoters) {
        MetadataReplica opened =
                new MetadataReplica(runtime, view, host, store, replicaPrefix, storedMap, initialVoters, rebuildDelay);
        replica = opened;
        opened.getDeletionRequest()
                .thenRun(() -> runtime.getLoop().schedule(DELETION_DELAY_NANOS, () -> {
                    // After the operator's consent, the entry is part of the log that the group continues with.
                    if (opened.equals(replica)
                            && opened.getGroup().getCondition().epoch() == 0) {
                        removeReplica(opened);
                        openReplica(List.of());
                    }
                }));
    }

    private void removeReplica(MetadataReplica current) {
        host.removeGroup(ClusterMap.METADATA_PARTITION);
        current.deleteState();
        replica = null;
    }

    private static byte[] appendByte(byte[] prefix, byte suffix) {
        byte[] key = Arrays.copyOf(prefix, prefix.length + 1);
        key[prefix.length] = suffix;
        return key;
    }
}
