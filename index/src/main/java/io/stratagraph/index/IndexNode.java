package io.stratagraph.index;

import io.micrometer.core.instrument.Gauge;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.DecommissionedNodesFile;
import io.stratagraph.protocol.cluster.IdentityFile;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.AuditMethods;
import io.stratagraph.protocol.index.HistoryMethods;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.ReplicaStatus;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A node of the index tier. It runs the shard replicas that the cluster map assigns to it and deletes the others. All
 * methods except {@link #isReady} run on the node's event loop.
 */
public final class IndexNode implements AutoCloseable {
    private static final String STORE_NAME = "index";

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final KeyValueStore store;
    private final IndexMetrics metrics;
    private final ResidencyManager residency;
    private final DiskProbe diskProbe;
    private final RetiredBudget retiredBudget;
    private final Map<Integer, ShardReplica> replicas = new TreeMap<>();
    /** Shards whose last batch is still being written; they can be neither deleted nor opened. */
    private final Set<Integer> closingShardIds = new HashSet<>();

    /** By shard id, the last positions of the replicas that wait for the next recovery epoch. Their checkpoints may be older. */
    private final Map<Integer, Map<Integer, Checkpoint.Position>> closedPositions = new TreeMap<>();

    private final AtomicLong lagGauge = new AtomicLong();
    private final AtomicLong retiredBytesGauge = new AtomicLong();
    private final AtomicLong residentBytesGauge = new AtomicLong();
    private @Nullable Cancellable residencyTimer;
    private volatile boolean ready;
    private volatile boolean isWarm = true;
    private volatile List<String> startProblems = List.of();
    private boolean closed;

    public IndexNode(NodeRuntime runtime, NodeConfig config) {
        new IdentityFile(runtime, config).createAfterJoin();
        this.runtime = runtime;
        this.view = new ClusterView(runtime, config);
        DecommissionedNodesFile.loadInto(runtime, view).startRecording();
        this.store = runtime.openStore(STORE_NAME);
        this.residency = new ResidencyManager(runtime.getLoop(), store, config.cacheBytes());
        this.diskProbe = new DiskProbe(runtime.getLoop()::getNanos, store);
        this.retiredBudget = new RetiredBudget(config.cacheBytes(), this::listIndexes);
        this.metrics = IndexMetrics.register(runtime.getMeterRegistry());
        Gauge.builder("stratagraph.index.lag.records", lagGauge, AtomicLong::get)
                .description("Intent records known but not applied")
                .register(runtime.getMeterRegistry());
        Gauge.builder("stratagraph.index.retired.bytes", retiredBytesGauge, AtomicLong::get)
                .description("Memory of the retired postings that old snapshots need")
                .register(runtime.getMeterRegistry());
        Gauge.builder("stratagraph.index.resident.bytes", residentBytesGauge, AtomicLong::get)
                .description("Memory of the indexes that are copied to the heap")
                .register(runtime.getMeterRegistry());
    }

    public void start() {
        StoreMigration.migrateFormat1(store);
        byte[] expectedFormat = {StoreKeys.FORMAT_VERSION};
        byte[] format = store.get(StoreKeys.getFormatKey());
        if (format == null) {
            store.write(new WriteBatch().put(StoreKeys.getFormatKey(), expectedFormat));
        } else if (!Arrays.equals(format, expectedFormat)) {
            runtime.failNode(
                    "The index store has formatVersion=%s, not %d. Empty the data directory; the node then rebuilds it."
                            .formatted(Arrays.toString(format), StoreKeys.FORMAT_VERSION),
                    null);
            return;
        }
        registerHandlers(runtime.getRpc());
        view.addListener(this::applyMap);
        view.start(this::getStatus);
        residencyTimer = runtime.getLoop()
                .scheduleRepeating(ResidencyManager.UPDATE_INTERVAL_NANOS, () -> residency.update(listIndexes()));
    }

    /** Returns whether every replica of this node could serve searches at the last heartbeat or later. Thread-safe. */
    public boolean isReady() {
        return ready && isWarm;
    }

    /** Like {@link #isReady}, whether or not the node is warm. Thread-safe. */
    public boolean hasCaughtUp() {
        return ready;
    }

    /** A node that is not warm serves, but is not ready. Thread-safe. */
    public void setWarm(boolean isWarm) {
        this.isWarm = isWarm;
    }

    /** Sets sentences about the start of the process for {@code cluster status}. Thread-safe. */
    public void setStartProblems(List<String> startProblems) {
        this.startProblems = startProblems;
    }

    /** Returns the reason why {@code /health} must fail, if there is one. */
    public Optional<String> findHealthProblem() {
        updateReadiness();
        return view.findHealthProblem(isReady());
    }

    @Override
    public void close() {
        closed = true;
        ready = false;
        view.close();
        if (residencyTimer != null) {
            residencyTimer.cancel();
        }
        residency.update(List.of());
        replicas.values().forEach(ShardReplica::close);
        replicas.clear();
    }

    private void registerHandlers(Rpc rpc) {
        rpc.register(
                IndexMethods.SEARCH,
                (peer, request) -> getReplica(request.shardId()).search(request));
        rpc.registerOneWay(IndexMethods.ANNOUNCE_TIMESTAMP, (_, announcement) -> {
            ShardReplica replica = replicas.get(announcement.shardId());
            if (replica != null) {
                replica.pullAhead(announcement.epoch(), announcement.timestamp());
            }
        });
        rpc.registerOneWay(
                IndexMethods.PUSH, (peer, batch) -> replicas.values().forEach(replica -> replica.push(batch)));
        rpc.register(
                IndexMethods.GET_STATUS,
                (peer, shardId) ->
                        CompletableFuture.completedFuture(getReplica(shardId).getStatus()));
        view.getLeases()
                .registerHandler(
                        IndexMethods.REBUILD,
                        (peer, shardId) -> getReplica(shardId).rebuild());
        rpc.register(HistoryMethods.GET_POSITIONS, (_, _) -> CompletableFuture.completedFuture(listPositions()));
        rpc.register(AuditMethods.OPEN, (peer, key) -> getAudits(key).open(key));
        rpc.register(
                AuditMethods.ALIGN,
                (peer, request) -> getAudits(request.audit()).align(request));
        rpc.register(
                AuditMethods.DIGEST,
                (peer, request) -> getAudits(request.audit()).digestPage(request));
        rpc.registerOneWay(AuditMethods.CLOSE, (peer, key) -> getAudits(key).close(key));
    }

    private HistoryMethods.Positions listPositions() {
        Map<Integer, Map<Integer, Checkpoint.Position>> positionsByShard = new TreeMap<>();
        listStoredShardIds()
                .forEach(shardId -> positionsByShard.put(shardId, ShardStore.readPositions(store, shardId)));
        positionsByShard.putAll(closedPositions);
        replicas.forEach((shardId, replica) -> positionsByShard.put(shardId, replica.getCheckpointPositions()));
        return new HistoryMethods.Positions(positionsByShard.values().stream()
                .flatMap(positions -> positions.entrySet().stream())
                .map(entry -> new HistoryMethods.Position(
                        entry.getKey(),
                        entry.getValue().epoch(),
                        entry.getValue().value()))
                .toList());
    }

    private AuditTable getAudits(AuditMethods.AuditKey key) {
        return getReplica(key.shardId()).getAudits();
    }

    private ShardReplica getReplica(int shardId) {
        ShardReplica replica = replicas.get(shardId);
        if (replica == null) {
            // A timestamp brings the current map.
            view.getTimestamp();
            throw StratagraphException.retryable("the node has no replica of shard=" + shardId);
        }
        return replica;
    }

    /** A replica is closed when its recovery epoch ends, and opened from its stored state when the next one serves. */
    private void applyMap(ClusterMap map) {
        if (closed) {
            return;
        }
        for (int shardId : List.copyOf(replicas.keySet())) {
            if (map.listAllShards().stream().noneMatch(shard -> shard.id() == shardId)) {
                closeReplica(shardId, Objects.requireNonNull(replicas.get(shardId)));
            }
        }
        for (ShardPlacement shard : map.listAllShards()) {
            boolean assigned = map.recovery().isServing()
                    && shard.replicas().contains(view.getConfig().name());
            ShardReplica replica = replicas.get(shard.id());
            if (replica != null
                    && assigned
                    && replica.hasSlotsOf(shard, map.slots())
                    && replica.getEpoch() == map.recovery().epoch()) {
                replica.applySchema();
            } else if (replica != null) {
                closeReplica(shard.id(), replica);
            } else if (assigned && !closingShardIds.contains(shard.id())) {
                ShardStore.deleteIfForeign(store, shard, map.slots());
                ShardReplica opened =
                        new ShardReplica(runtime, view, store, shard, metrics, retiredBudget, this::updateReadiness);
                replicas.put(shard.id(), opened);
                opened.start();
            }
        }
        for (int shardId : listStoredShardIds()) {
            if (map.recovery().isServing() && !replicas.containsKey(shardId) && !closingShardIds.contains(shardId)) {
                ShardStore.deleteShard(store, shardId);
            }
        }
        if (map.recovery().isServing()) {
            closedPositions.clear();
        }
        updateReadiness();
    }

    private void closeReplica(int shardId, ShardReplica replica) {
        replicas.remove(shardId);
        closedPositions.put(shardId, replica.getCheckpointPositions());
        closingShardIds.add(shardId);
        replica.close()
                .thenRun(() -> runtime.getLoop().execute(() -> {
                    closingShardIds.remove(shardId);
                    applyMap(view.getMap());
                }));
    }

    private List<Integer> listStoredShardIds() {
        List<Integer> shardIds = new ArrayList<>();
        KeyRange checkpoints = StoreKeys.getCheckpointRange();
        try (KeyValueIterator iterator = store.scan(checkpoints.from(), checkpoints.to())) {
            while (iterator.next()) {
                shardIds.add(StoreKeys.getShardId(iterator.getKey()));
            }
        }
        return shardIds;
    }

    private List<IndexPostings> listIndexes() {
        return replicas.values().stream()
                .flatMap(replica -> replica.getIndexes().stream())
                .toList();
    }

    private void updateReadiness() {
        ready = !closed
                && view.isReady()
                && diskProbe.findStall().isEmpty()
                && view.getMap().listAllShards().stream()
                        .filter(shard ->
                                shard.replicas().contains(view.getConfig().name()))
                        .map(shard -> replicas.get(shard.id()))
                        .allMatch(replica -> replica != null && replica.isReady());
    }

    private NodeStatus getStatus() {
        List<String> problems = new ArrayList<>(startProblems);
        diskProbe.findStall().ifPresent(problems::add);
        diskProbe.startIfIdle();
        long lag = 0;
        for (Map.Entry<Integer, ShardReplica> entry : replicas.entrySet()) {
            ReplicaStatus status = entry.getValue().getStatus();
            lag += status.lagRecordCount();
            Optional<String> stall = entry.getValue().findStall();
            if (stall.isPresent()) {
                problems.add(
                        "Index shard %d makes no progress: %s. Check this node's log and disk, and its links to the storage nodes."
                                .formatted(entry.getKey(), stall.get()));
            } else if (status.rebuilding()) {
                problems.add("Index shard %d is being rebuilt from storage (%d postings so far); wait for it."
                        .formatted(entry.getKey(), status.scannedPostingCount()));
            }
        }
        lagGauge.set(lag);
        retiredBytesGauge.set(listIndexes().stream()
                .mapToLong(IndexPostings::getRetiredByteCount)
                .sum());
        residentBytesGauge.set(residency.getResidentBytes());
        updateReadiness();
        return new NodeStatus(isReady(), List.of(), lag, problems);
    }
}
