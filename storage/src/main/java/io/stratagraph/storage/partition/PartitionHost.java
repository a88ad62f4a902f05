package io.stratagraph.storage.partition;

import io.micrometer.core.instrument.Gauge;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.Forwarding;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.stream.StreamMethods;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.raft.KeyValueSnapshots;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.storage.graph.GraphEngine;
import io.stratagraph.storage.partition.leader.PartitionLeader;
import io.stratagraph.storage.partition.state.EpochState;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionKeys;
import io.stratagraph.storage.partition.state.PartitionMetrics;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.storage.partition.state.PartitionState;
import io.stratagraph.storage.partition.state.ResolvedTimestamps;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The data partition replicas of one loop. Opens and removes them as the cluster map says, and runs their timers. */
public final class PartitionHost implements AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(PartitionHost.class);
    private static final long MAINTENANCE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Bounds the log that a restart replays when the write rate is too low for Raft to ask for a checkpoint. */
    private static final long CHECKPOINT_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(2);

    private static final long MAX_PRELOAD_WAIT_NANOS = TimeUnit.MINUTES.toNanos(3);

    /** A sum over the replicas, computed on the loop and read by the metrics endpoint. */
    private record StateGauge(AtomicLong value, ToLongFunction<PartitionState> function) {}

    private final PartitionContext context;
    private final RaftHost raftHost;
    private final SnapshotScans scans;
    private final ResolvedTimestamps resolvedTimestamps;
    private final List<StateGauge> gauges;
    private final Cancellable maintenanceTimer;
    private final long startNanos;
    private final Int2ObjectMap<PartitionReplica> replicas = new Int2ObjectLinkedOpenHashMap<>();

    /** The partitions for which this loop is responsible, whether or not the node has a replica of them. */
    private final IntSet ownedPartitions = new IntAVLTreeSet();

    /** The partitions whose data is being deleted, which cannot be opened until that is done. */
    private final IntSet removingPartitions = new IntOpenHashSet();

    /** Created with the first replica, when the loop's share of the cache is known. */
    private @Nullable GraphEngine engine;

    private long cacheBytes;
    private long lastCheckpointNanos;

    private boolean isCheckpointing;
    private boolean isWarm = true;
    private boolean isClosed;

    public PartitionHost(
            NodeRuntime runtime, ClusterView view, RaftHost raftHost, KeyValueStore store, PartitionOptions options) {
        this.context = new PartitionContext(
                runtime, view, store, this::getEngine, options, new PartitionMetrics(runtime.getMeterRegistry()));
        this.raftHost = raftHost;
        this.scans = new SnapshotScans(runtime.getLoop());
        this.resolvedTimestamps = new ResolvedTimestamps(context);
        this.startNanos = runtime.getLoop().getNanos();
        this.lastCheckpointNanos = startNanos;
        this.gauges = List.of(
                createGauge(
                        "prepared.transactions",
                        "Transactions that are prepared but not resolved",
                        state -> state.getPreparedTransactions().size()),
                createGauge(
                        "outcomes",
                        "Transaction outcomes that are retained",
                        state -> state.getOutcomes().getCount()),
                createGauge(
                        "dirty.bytes",
                        "Applied changes not yet written to the state store",
                        state -> state.getGraph().getDirtyBytes()),
                createGauge(
                        "intent.records",
                        "Intent records retained for index replicas",
                        state -> state.getIntentLog().getEnd()
                                - state.getIntentLog().getTrimmedPosition()),
                createGauge(
                        "feed.bytes",
                        "Encoded changes retained in the feed logs, before compression",
                        state -> state.getFeedLog().getRetainedByteCount()));
        this.maintenanceTimer = runtime.getLoop().scheduleRepeating(MAINTENANCE_PERIOD_NANOS, this::runMaintenance);
        new PartitionServer(this, scans).registerHandlers(runtime, view.getLeases());
        new ReadServer(this, runtime.getLoop()).registerHandlers(runtime.getRpc());
        Forwarding.registerHandler(runtime, view);
        new ExpiryServer(runtime, this).registerHandlers(view.getConfig().name());
        new BackupServer(view.getConfig().name(), this, scans).registerHandlers(runtime.getRpc());
        new SplitServer(context, this, scans).registerHandlers(runtime.getRpc());
        runtime.getRpc().addInboundCloseListener(_ -> forEachLeader(PartitionLeader::recoverAbandonedTransactions));
        view.addListener(this::applyMap);
    }

    /** Makes this loop responsible for {@code partitions} too, until the process ends. {@code loopCacheBytes} is final once it has one. */
    public void addPartitions(Collection<Integer> partitions, long loopCacheBytes) {
        cacheBytes = loopCacheBytes;
        if (ownedPartitions.addAll(partitions) && context.view().isReady()) {
            applyMap(context.view().getMap());
        }
    }

    /** Until the loop is warm, the replicas that it is to lead load their data into the cache. */
    public void setWarm(boolean isWarm) {
        this.isWarm = isWarm;
    }

    /** Returns whether the cache is being filled, in the first minutes of the process. */
    public boolean isPreloading() {
        return context.loop().getNanos() - startNanos < MAX_PRELOAD_WAIT_NANOS
                && replicas.values().stream()
                        .map(PartitionReplica::getState)
                        .anyMatch(state -> state != null && state.getGraph().isPreloading());
    }

    /** Releases the snapshots that an index scan or a backup has pinned under {@code scanId}. */
    public void closeScan(long scanId) {
        scans.close(scanId);
    }

    /** Returns sentences for the operator about background work that affects requests. */
    public List<String> describeBackgroundWork() {
        List<String> sentences = new ArrayList<>(engine == null ? List.of() : engine.describeMigration());
        forEachLeader(leader -> leader.splits.describeProgress().ifPresent(sentences::add));
        return sentences;
    }

    /** Returns whether every replica that the cluster map assigns to this loop is open, active and serving. */
    public boolean isReady() {
        ClusterMap map = context.view().getMap();
        return map.isPlaced()
                && map.recovery().isServing()
                && map.listRequiredPartitions().stream()
                        .filter(this::isAssigned)
                        .allMatch(placement -> {
                            PartitionReplica replica = replicas.get(placement.id());
                            return replica != null && replica.isReady();
                        });
    }

    /** Returns what the local replica of {@code partition} has applied about a transaction, or null. */
    public @Nullable TransactionStatus findAppliedStatus(int partition, TransactionKey key) {
        PartitionReplica replica = replicas.get(partition);
        PartitionState state = replica == null ? null : replica.getState();
        return state == null ? null : state.findStatus(key);
    }

    /** Serves one cursor of {@code request}. */
    public StreamMethods.Result syncStream(StreamMethods.SyncRequest request, StreamMethods.Cursor cursor) {
        PartitionReplica replica = replicas.get(cursor.partition());
        PartitionLeader leader = replica == null ? null : replica.getLeader();
        return leader == null
                ? new StreamMethods.NotLeader(getLeaderHint(cursor.partition()))
                : leader.term.stream.sync(request, cursor);
    }

    /** Returns how many requests the replica of {@code partition} has received. */
    public long getRequestCount(int partition) {
        PartitionReplica replica = replicas.get(partition);
        return replica == null ? 0 : replica.requestCount;
    }

    @Override
    public void close() {
        isClosed = true;
        maintenanceTimer.cancel();
        scans.closeAll();
        replicas.values().forEach(PartitionReplica::close);
        replicas.clear();
    }

    @Nullable
    PartitionReplica findReplica(int partition) {
        return replicas.get(partition);
    }

    /** Counts a request for {@code partition}, and returns its leader if that is on this node. */
    @Nullable
    PartitionLeader findLeader(int partition) {
        PartitionReplica replica = replicas.get(partition);
        if (replica == null) {
            return null;
        }
        replica.requestCount++;
        return replica.getLeader();
    }

    /**
     * Returns the leader of {@code partition} if it is on this node and serves {@code epoch}. Throws {@code RETRYABLE} if it
     * serves a later one. While it serves none, requests are retried as during an election.
     */
    @Nullable
    PartitionLeader findServingLeader(int partition, long epoch) {
        PartitionLeader leader = findLeader(partition);
        if (leader == null || leader.term.state.getEpochState().servesEpoch(epoch)) {
            return leader;
        }
        if (leader.term.state.getEpochState().servesEpochAfter(epoch)) {
            throw StratagraphException.retryable("Partition=%d %s".formatted(partition, EpochState.ENDED_EPOCH_CAUSE));
        }
        return null;
    }

    void countRequests(int partition, int requestCount) {
        replicas.get(partition).requestCount += requestCount;
    }

    @Nullable
    String getLeaderHint(int partition) {
        PartitionReplica replica = replicas.get(partition);
        return replica == null ? null : replica.getGroup().getLeaderName();
    }

    /** Returns whether one of {@code sourceNodes} leads, so that the replica was discarded. It then opens again, empty. */
    boolean discardReplica(int partition, List<String> sourceNodes) {
        PartitionReplica replica = replicas.get(partition);
        String leaderName = getLeaderHint(partition);
        if (replica == null || leaderName == null) {
            return false;
        }
        if (replica.getGroup().isLeader()) {
            replica.getGroup().transferLeadership(sourceNodes.getFirst());
            return false;
        }
        boolean canDiscard = sourceNodes.contains(leaderName);
        if (canDiscard) {
            removeReplica(partition);
        }
        return canDiscard;
    }

    private GraphEngine getEngine() {
        if (engine == null) {
            engine = new GraphEngine(context.runtime(), context.store(), cacheBytes);
        }
        return engine;
    }

    private boolean isAssigned(PartitionPlacement placement) {
        return ownedPartitions.contains(placement.id())
                && placement.replicas().contains(context.view().getConfig().name());
    }

    private void applyMap(ClusterMap map) {
        if (isClosed) {
            return;
        }
        List<Integer> storedGroupIds = raftHost.getStoredGroupIds();
        for (int partition : ownedPartitions.toIntArray()) {
            PartitionPlacement placement = map.findPlacement(partition);
            // The data of a partition that is newer than the map is kept.
            if (removingPartitions.contains(partition)
                    || (placement == null && !map.slots().isDeleted(partition))) {
                continue;
            }
            if (placement != null && isAssigned(placement)) {
                if (!replicas.containsKey(partition)) {
                    replicas.put(
                            partition,
                            new PartitionReplica(
                                    context, raftHost, partition, placement.initialVoters(), this::startCheckpoint));
                }
            } else if (map.recovery().isMapConfirmed()
                    && (replicas.containsKey(partition)
                            || storedGroupIds.contains(partition)
                            || hasStoredState(context.store(), partition))) {
                removeReplica(partition);
            }
        }

        forEachLeader(leader -> leader.term.proposeMapChanges(map));
        forEachLeader(leader -> leader.splits.followMap());
    }

    /** A crash in {@link #removeReplica} can keep the state of a replica whose Raft log is already discarded. */
    private static boolean hasStoredState(KeyValueStore store, int partition) {
        byte[] prefix = new PartitionKeys(partition).getPrefix();
        try (KeyValueIterator iterator = store.scan(prefix, KeyPrefixes.getPrefixEnd(prefix))) {
            return iterator.next();
        }
    }

    private void removeReplica(int partition) {
        LOG.info("Removing the replica of partition={}", partition);
        removingPartitions.add(partition);
        raftHost.removeGroup(partition);
        PartitionReplica replica = replicas.remove(partition);
        if (replica == null) {
            KeyValueSnapshots.open(context.loop(), context.store(), new PartitionKeys(partition).getPrefix())
                    .deleteState();
        }
        (replica == null ? CompletableFuture.<Void>completedFuture(null) : replica.deleteState())
                .thenCompose(_ -> context.store().flush())
                .thenRun(() -> context.loop().execute(() -> {
                    removingPartitions.remove(partition);
                    applyMap(context.view().getMap());
                }));
    }

    private void forEachLeader(Consumer<PartitionLeader> action) {
        replicas.values().stream()
                .map(PartitionReplica::getLeader)
                .filter(Objects::nonNull)
                .forEach(action);
    }

    private void preloadCache() {
        replicas.forEach((partition, replica) -> {
            PartitionPlacement placement = context.view().getMap().findPlacement(partition);
            PartitionState state = replica.getState();
            if (state != null
                    && placement != null
                    && placement
                            .listTargets()
                            .getFirst()
                            .equals(context.view().getConfig().name())) {
                state.getGraph().preloadCache();
            }
        });
    }

    private void runMaintenance() {
        // Separate tasks let the loop serve its sockets in between.
        replicas.values().forEach(replica -> context.loop().execute(() -> replica.runMaintenance(resolvedTimestamps)));
        if (!isWarm) {
            preloadCache();
        }
        scans.closeIdleScans();
        for (StateGauge gauge : gauges) {
            gauge.value.set(replicas.values().stream()
                    .map(PartitionReplica::getState)
                    .filter(Objects::nonNull)
                    .mapToLong(gauge.function)
                    .sum());
        }
        if (context.loop().getNanos() - lastCheckpointNanos > CHECKPOINT_PERIOD_NANOS) {
            startCheckpoint();
        }
    }

    /** Flushes the store once for all replicas, which lets Raft truncate their logs. */
    private void startCheckpoint() {
        if (isCheckpointing || replicas.values().stream().allMatch(replica -> replica.getUnflushedEntryCount() == 0)) {
            return;
        }
        isCheckpointing = true;
        lastCheckpointNanos = context.loop().getNanos();
        List<Runnable> completions = replicas.values().stream()
                .map(PartitionReplica::beginCheckpoint)
                .toList();
        context.store().flush().thenRun(() -> {
            isCheckpointing = false;
            completions.forEach(Runnable::run);
        });
    }

    private StateGauge createGauge(String name, String description, ToLongFunction<PartitionState> function) {
        AtomicLong value = new AtomicLong();
        Gauge.builder("stratagraph.storage." + name, value, AtomicLong::get)
                .description(description)
                .tag("loop", Integer.toString(context.runtime().getLoopIndex()))
                .register(context.runtime().getMeterRegistry());
        return new StateGauge(value, function);
    }
}
