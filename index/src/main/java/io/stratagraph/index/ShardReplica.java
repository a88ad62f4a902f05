package io.stratagraph.index;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.IntentBatch;
import io.stratagraph.protocol.index.PostingScan;
import io.stratagraph.protocol.index.ReplicaStatus;
import io.stratagraph.protocol.index.SearchPage;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.protocol.index.SearchResponse;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of an index shard. It shares nothing with the other replicas and can be rebuilt from storage.
 *
 * <p>Freshness: it serves a search at snapshot {@code r} only when every partition's follower is fresh at {@code r} or later.
 * A posting that was live at {@code r} is then live, retired after {@code r} or pending, and the result includes all
 * three kinds. The front server removes the others by reading storage at {@code r}.
 *
 * <p>After a split it applies the log of the source to its end, and only then follows the targets.
 *
 * <p>An instance serves one recovery epoch. Its first pull from each partition shows whether the stored postings rest on
 * records that the partition has lost, and until then it is not fresh.
 */
final class ShardReplica implements IntentPuller.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);

    /** A front server repeats a refused search for longer than this, so a backlog that drains sooner fails none. */
    private static final long MAX_READY_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long WRITE_BACK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long FLUSH_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final int shardId;
    private final long epoch;
    private final IndexMetrics metrics;
    private final RetiredBudget retiredBudget;
    private final Runnable readinessListener;
    private final Map<Integer, PartitionFollower> followers = new TreeMap<>();
    private final PendingPostings pendingWrites = new PendingPostings();
    private final ShardStore store;
    private final StoreReadQueue storeReads;
    private final IntentPuller puller;
    private final SearchQueue searches = new SearchQueue();
    private final AuditTable audits;
    private final List<Cancellable> timers = new ArrayList<>();
    private @Nullable IndexBuilder builder;

    /** Whether the last pull left the replica within {@link ReplicaStatus#MAX_SERVING_LAG} of recently reported log ends. */
    private boolean caughtUp;

    /** When {@link #caughtUp} last held. */
    private long caughtUpNanos;

    private boolean closed;

    ShardReplica(
            NodeRuntime runtime,
            ClusterView view,
            KeyValueStore keyValueStore,
            ShardPlacement placement,
            IndexMetrics metrics,
            RetiredBudget retiredBudget,
            Runnable readinessListener) {
        this.runtime = runtime;
        this.view = view;
        this.shardId = placement.id();
        this.epoch = view.getMap().recovery().epoch();
        this.metrics = metrics;
        this.retiredBudget = retiredBudget;
        this.readinessListener = readinessListener;
        this.store = new ShardStore(
                runtime, keyValueStore, shardId, view.getConfig().cacheBytes(), this::getCheckpointPositions);
        List<Integer> storedPartitions = store.listStoredPartitions();
        (storedPartitions.isEmpty()
                        ? placement.listServingPartitions(view.getMap().slots())
                        : storedPartitions)
                .forEach(this::addFollower);
        this.storeReads = new StoreReadQueue(runtime.getLoop()::getNanos, keyValueStore);
        this.puller = new IntentPuller(runtime, view, store, followers.values(), this, metrics);
        this.audits = new AuditTable(runtime.getLoop(), store, this::getAppliedPositions);
        this.caughtUpNanos = runtime.getLoop().getNanos() - MAX_READY_BACKLOG_NANOS;
    }

    void start() {
        timers.add(runtime.getLoop().scheduleRepeating(WRITE_BACK_INTERVAL_NANOS, store::writeBack));
        timers.add(runtime.getLoop().scheduleRepeating(FLUSH_CHECK_INTERVAL_NANOS, store::flushIfDue));
        // A metadata partition that has lost entries may be below the timestamp at which an index was built.
        view.advancePast(store.getIndexes().stream()
                .mapToLong(IndexPostings::getCollectionWatermark)
                .max()
                .orElse(0));
        puller.poll();
        applySchema();
    }

    /** Discards the indexes that the current schema lacks, and builds those that are not built. */
    void applySchema() {
        List<Integer> indexIds = view.getMap().schema().indexes().stream()
                .map(IndexDefinition::id)
                .toList();
        if (builder != null && !indexIds.containsAll(builder.getIndexIds())) {
            cancelBuild();
        }
        for (IndexPostings index : List.copyOf(store.getIndexes())) {
            if (!indexIds.contains(index.getId())) {
                store.discardIndex(index.getId());
            }
        }
        List<Integer> unbuiltIds = new ArrayList<>(indexIds);
        unbuiltIds.removeAll(store.getBuiltIndexIds());
        if (builder == null && !unbuiltIds.isEmpty()) {
            LOG.info("Building indexIds={} of shard={}", unbuiltIds, shardId);
            builder = new IndexBuilder(
                    runtime, view, store, followers.values(), unbuiltIds, puller::pullAll, this::finishBuild);
            builder.start();
        }
        readinessListener.run();
    }

    CompletableFuture<SearchResponse> search(SearchRequest request) {
        if (request.epoch() != epoch) {
            // A timestamp brings the current map, in case this replica's epoch is the outdated one.
            view.getTimestamp();
            if (request.epoch() > epoch) {
                throw StratagraphException.retryable("the replica is not yet in epoch=" + request.epoch());
            }
            return CompletableFuture.completedFuture(
                    new SearchResponse.SnapshotExpired("it is from before a majority of replicas restarted"));
        }

        if (findExpiry(request) != null || request.readTimestamp() <= getFreshTimestamp()) {
            return readPage(request);
        }
        if (isLagging()) {
            throw createLagRefusal();
        }
        puller.requireFreshness(request.readTimestamp());
        return searches.add(request, runtime.getLoop().getNanos());
    }

    /** Becomes fresh at {@code timestamp} before a search needs that. */
    void pullAhead(long timestampEpoch, long timestamp) {
        if (timestampEpoch == epoch && !isLagging()) {
            puller.pullAhead(timestamp);
        }
    }

    /** Accepts records that a front server forwards or replays, if the shard follows their partition. */
    void push(IntentBatch batch) {
        PartitionFollower follower = followers.get(batch.partitionId());
        if (follower != null && batch.epoch() == epoch && follower.getEpoch() == epoch && !store.isBufferFull()) {
            follower.deliver(batch.firstPosition(), batch.records());
            store.writeBackIfDue();
        }
    }

    /** Discards all postings and positions, once each partition has shown that this replica can scan it. */
    CompletableFuture<Void> rebuild() {
        CompletableFuture<Void> result = new CompletableFuture<>();
        // A task, unlike a callback, takes the node out of service if it throws.
        Futures.collectAll(followers.keySet().stream().map(this::probeScan).toList())
                .whenComplete((_, error) -> runtime.getLoop().execute(() -> {
                    if (error != null || closed) {
                        result.completeExceptionally(StratagraphException.retryable(
                                "Not rebuilt, because the replica cannot read from storage: "
                                        + (error == null
                                                ? "it has closed"
                                                : Futures.unwrap(error).getMessage())));
                        return;
                    }
                    LOG.info("Rebuilding shard={} on request", shardId);
                    followers.values().forEach(follower -> follower.restartAfter(0));
                    discardIndexes();
                    result.complete(null);
                }));
        return result;
    }

    private CompletableFuture<Void> probeScan(int partitionId) {
        PostingScan scan = new PostingScan(
                runtime, view, partitionId, view.getMap().schema().version(), List.of());
        return scan.digestPage(1, Map.of()).whenComplete((_, _) -> scan.close()).thenAccept(_ -> {});
    }

    @Override
    public void onTrimmed(PartitionFollower follower, long logEnd) {
        LOG.info(
                "Rebuilding shard={}: partition={} has trimmed or lost the records at position={}",
                shardId,
                follower.getPartitionId(),
                follower.getAppliedPosition());
        follower.restartAfter(logEnd);
        store.setMark(follower.getPartitionId(), null);
        follower.setEpoch(epoch);
        discardIndexes();
    }

    /** No posting moves. A build starts again, since its scan of the retired partition may not have ended. */
    @Override
    public List<PartitionFollower> onReplaced(PartitionFollower follower, List<Integer> targets) {
        LOG.info("Shard={} follows partitions={} instead of partition={}", shardId, targets, follower.getPartitionId());
        follower.releaseWrites();
        followers.remove(follower.getPartitionId());
        store.setMark(follower.getPartitionId(), null);
        List<PartitionFollower> successors =
                targets.stream().map(this::addFollower).toList();
        cancelBuild();
        applySchema();
        store.flush();
        return successors;
    }

    private PartitionFollower addFollower(int partitionId) {
        PartitionFollower follower = new PartitionFollower(
                partitionId, store.getStoredPosition(partitionId, epoch), this::applyRecord, pendingWrites);
        followers.put(partitionId, follower);
        return follower;
    }

    @Override
    public void onProgress() {
        store.writeBackIfDue();
        boolean lagging = isLagging();
        if (!searches.isEmpty()) {
            searches.serve(getFreshTimestamp(), runtime.getLoop().getNanos(), this::readPage);
            if (lagging) {
                searches.failAll(createLagRefusal());
            }
        }
        boolean wasCaughtUp = caughtUp;
        caughtUp = !lagging && puller.hasRecentPulls();
        if (caughtUp) {
            caughtUpNanos = runtime.getLoop().getNanos();
        }
        if (caughtUp != wasCaughtUp) {
            readinessListener.run();
        }
    }

    @Override
    public boolean hasWaitingSearches() {
        return !searches.isEmpty();
    }

    /** Describes why the replica's reads, its pulls or its build make no progress. */
    Optional<String> findStall() {
        return storeReads
                .findStall()
                .or(puller::findStall)
                .or(() -> builder == null ? Optional.empty() : builder.findStall());
    }

    boolean hasSlotsOf(ShardPlacement shard, SlotTable slots) {
        return shard.canContinueFrom(followers.keySet(), slots);
    }

    long getEpoch() {
        return epoch;
    }

    AuditTable getAudits() {
        return audits;
    }

    /** Returns whether the replica can serve a search of each ready index at a new snapshot. */
    boolean isReady() {
        return (caughtUp || runtime.getLoop().getNanos() - caughtUpNanos < MAX_READY_BACKLOG_NANOS)
                && puller.hasRecentPulls()
                && storeReads.findStall().isEmpty()
                && !isRebuilding();
    }

    ReplicaStatus getStatus() {
        return new ReplicaStatus(
                getAppliedPositions(),
                getLag(),
                store.getBuiltIndexIds(),
                isRebuilding(),
                builder == null ? 0 : builder.getScannedPostingCount());
    }

    long getLag() {
        long lag = 0;
        for (PartitionFollower follower : followers.values()) {
            lag += follower.getLag();
        }
        return lag;
    }

    Collection<IndexPostings> getIndexes() {
        return store.getIndexes();
    }

    /** Stops all work, and completes when nothing more is written to the store. */
    CompletableFuture<Void> close() {
        closed = true;
        timers.forEach(Cancellable::cancel);
        puller.close();
        cancelBuild();
        audits.closeAll();
        searches.failAll(StratagraphException.retryable("the replica has closed"));
        return store.close();
    }

    private void applyRecord(int partitionId, long position, IntentRecord record) {
        metrics.appliedRecords().increment();
        audits.record(partitionId, position, record);
        retiredBudget.chargeRecord(record);
        IndexPostings index = store.findIndex(record.indexId());
        if (index != null && index.isBuilt()) {
            index.apply(record);
        } else if (builder != null) {
            builder.onRecord(partitionId, record);
        }
    }

    /** Returns null if the replica can serve the request once it is fresh. Throws while it builds the index. */
    private SearchResponse.@Nullable SnapshotExpired findExpiry(SearchRequest request) {
        Schema schema = view.getMap().schema();
        int indexId = request.indexId();
        if (store.findIndex(indexId) == null
                && indexId < schema.nextIndexId()
                && schema.indexes().stream().noneMatch(index -> index.id() == indexId)) {
            return new SearchResponse.SnapshotExpired("indexId=%d was dropped".formatted(indexId));
        }
        long watermark = getBuiltIndex(indexId).getCollectionWatermark();
        return request.readTimestamp() >= watermark
                ? null
                : new SearchResponse.SnapshotExpired("readTimestamp=%d is below collectionWatermark=%d of indexId=%d"
                        .formatted(request.readTimestamp(), watermark, indexId));
    }

    private CompletableFuture<SearchResponse> readPage(SearchRequest request) {
        SearchResponse expiry = findExpiry(request);
        if (expiry != null) {
            return CompletableFuture.completedFuture(expiry);
        }

        metrics.searches().increment();
        if (builder != null) {
            builder.recordSearch();
        }
        IndexPostings index = getBuiltIndex(request.indexId());
        return index.search(storeReads, request, pendingWrites).thenApply(page -> validatePage(request, index, page));
    }

    /** While the store was read, the postings of {@code index} may have been deleted, or its retired ones collected. */
    private SearchResponse validatePage(SearchRequest request, IndexPostings index, SearchPage page) {
        if (closed || store.findIndex(index.getId()) != index) {
            throw StratagraphException.retryable("indexId=%d was discarded during the search".formatted(index.getId()));
        }
        SearchResponse expiry = findExpiry(request);
        return expiry == null ? page : expiry;
    }

    private IndexPostings getBuiltIndex(int indexId) {
        IndexPostings index = store.findIndex(indexId);
        if (index == null || !index.isBuilt()) {
            throw StratagraphException.retryable("indexId=%d is being built".formatted(indexId));
        }
        return index;
    }

    private StratagraphException createLagRefusal() {
        metrics.lagRefusals().increment();
        return StratagraphException.retryable("catching up with lagRecordCount=" + getLag());
    }

    private void discardIndexes() {
        metrics.rebuilds().increment();
        cancelBuild();
        audits.closeAll();
        List.copyOf(store.getIndexes()).forEach(index -> store.discardIndex(index.getId()));
        searches.failAll(StratagraphException.retryable("the replica is rebuilding"));
        applySchema();
    }

    private void finishBuild() {
        if (!closed && builder != null && store.getBuiltIndexIds().containsAll(builder.getIndexIds())) {
            LOG.info("Built shard={} from postingCount={}", shardId, builder.getScannedPostingCount());
            builder = null;
            store.flush();
            applySchema();
        }
    }

    private void cancelBuild() {
        if (builder != null) {
            builder.cancel();
            builder = null;
        }
    }

    private boolean isLagging() {
        return getLag() > ReplicaStatus.MAX_SERVING_LAG;
    }

    private boolean isRebuilding() {
        List<Integer> builtIds = store.getBuiltIndexIds();
        return view.getMap().schema().indexes().stream()
                .anyMatch(index -> !index.isBuilding() && !builtIds.contains(index.id()));
    }

    private long getFreshTimestamp() {
        long timestamp = Long.MAX_VALUE;
        for (PartitionFollower follower : followers.values()) {
            timestamp = Math.min(timestamp, follower.getFreshTimestamp());
        }
        return timestamp;
    }

    Map<Integer, Checkpoint.Position> getCheckpointPositions() {
        Map<Integer, Checkpoint.Position> positions = new TreeMap<>();
        followers.forEach((partitionId, follower) -> positions.put(
                partitionId, new Checkpoint.Position(follower.getEpoch(), follower.getAppliedPosition())));
        return positions;
    }

    private Map<Integer, Long> getAppliedPositions() {
        Map<Integer, Long> positions = new TreeMap<>();
        followers.forEach((partitionId, follower) -> positions.put(partitionId, follower.getAppliedPosition()));
        return positions;
    }
}
