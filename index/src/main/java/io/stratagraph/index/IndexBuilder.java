package io.stratagraph.index;

import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.index.PostingScan;
import io.stratagraph.protocol.index.PostingScanResponse;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Fills empty indexes from storage while the replica keeps following the logs. A rebuild and the backfill of a new
 * index are the same. The indexes then serve only later snapshots, because a scan says nothing about earlier values.
 *
 * <p>The build yields on both tiers: a storage node reads pages on one background thread, and while this replica serves
 * searches, applying pages takes at most half of its event loop.
 */
final class IndexBuilder {
    private static final int CONCURRENT_SCAN_COUNT = 4;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** Guarantees progress when the clock has jumped during a page. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final ClusterView view;
    private final ShardStore store;
    private final ProgressMonitor progress;
    private final Runnable pullTrigger;
    private final Runnable completionListener;
    private final Map<Integer, IndexPostings> indexes = new TreeMap<>();
    private final Map<Integer, PartitionBuild> partitions = new TreeMap<>();
    private final ArrayDeque<PartitionBuild> unstartedPartitions;
    private long scannedPostingCount;
    private boolean servesSearches;
    private boolean cancelled;

    /** Discards whatever postings {@code indexIds} have. */
    IndexBuilder(
            NodeRuntime runtime,
            ClusterView view,
            ShardStore store,
            Collection<PartitionFollower> followers,
            List<Integer> indexIds,
            Runnable pullTrigger,
            Runnable completionListener) {
        this.pullTrigger = pullTrigger;
        this.loop = runtime.getLoop();
        this.view = view;
        this.store = store;
        this.progress = new ProgressMonitor(loop, "scan of storage");
        this.completionListener = completionListener;
        indexIds.forEach(indexId -> indexes.put(indexId, store.resetIndex(indexId)));
        long schemaVersion = view.getMap().schema().version();
        for (PartitionFollower follower : followers) {
            PostingScan scan = new PostingScan(runtime, view, follower.getPartitionId(), schemaVersion, indexIds);
            partitions.put(follower.getPartitionId(), new PartitionBuild(follower, scan, this::apply));
        }
        this.unstartedPartitions = new ArrayDeque<>(partitions.values());
    }

    void start() {
        store.writeBack().thenRun(() -> {
            for (int i = 0; i < CONCURRENT_SCAN_COUNT; i++) {
                loop.execute(this::startNextPartition);
            }
        });
    }

    void cancel() {
        cancelled = true;
        partitions.values().forEach(PartitionBuild::cancel);
    }

    List<Integer> getIndexIds() {
        return List.copyOf(indexes.keySet());
    }

    /** Describes why no page has arrived for a long time, while some are missing. */
    Optional<String> findStall() {
        return isScanned() ? Optional.empty() : progress.findStall();
    }

    long getScannedPostingCount() {
        return scannedPostingCount;
    }

    /** Notes that the replica has served a search from another index. */
    void recordSearch() {
        servesSearches = true;
    }

    /** Takes the next record of a partition's log, for an index that is not built. */
    void onRecord(int partitionId, IntentRecord record) {
        Objects.requireNonNull(partitions.get(partitionId)).onRecord(record);
    }

    private boolean isScanned() {
        return partitions.values().stream().allMatch(PartitionBuild::isScanned);
    }

    private void startNextPartition() {
        if (!unstartedPartitions.isEmpty()) {
            readPage(unstartedPartitions.remove());
        }
    }

    private void readPage(PartitionBuild partition) {
        if (cancelled) {
            return;
        }
        if (store.isBufferFull()) {
            store.writeBack().thenRun(() -> loop.execute(() -> readPage(partition)));
            return;
        }
        // A task, unlike a callback, takes the node out of service if it throws.
        partition
                .readPage()
                .whenComplete((page, error) -> loop.execute(() -> {
                    if (cancelled) {
                        return;
                    }
                    if (error == null && partition.isCurrent(page)) {
                        applyPage(partition, page);
                    } else {
                        progress.recordFailure(
                                error == null
                                        ? "the page is older than the applied records"
                                        : String.valueOf(Futures.unwrap(error).getMessage()));
                        partition.releaseSnapshot();
                        loop.schedule(RETRY_DELAY_NANOS, () -> readPage(partition));
                    }
                }));
    }

    private void applyPage(PartitionBuild partition, PostingScanResponse.Page page) {
        long startNanos = loop.getNanos();
        partition.applyPage(page);
        progress.recordProgress();
        scannedPostingCount += page.postings().size();
        store.writeBackIfDue();
        if (isScanned()) {
            finish();
        } else if (partition.isScanned()) {
            startNextPartition();
        } else if (servesSearches) {
            long pauseNanos = (2 * CONCURRENT_SCAN_COUNT - 1) * (loop.getNanos() - startNanos);
            loop.schedule(Math.min(pauseNanos, MAX_PAUSE_NANOS), () -> readPage(partition));
        } else {
            readPage(partition);
        }
    }

    private void apply(IntentRecord record) {
        IndexPostings index = indexes.get(record.indexId());
        if (index != null) {
            index.apply(record);
        }
    }

    private void finish() {
        if (cancelled) {
            return;
        }
        if (!partitions.values().stream().allMatch(PartitionBuild::isComplete)) {
            // An idle replica would otherwise wait for its next poll, up to a second.
            pullTrigger.run();
            loop.schedule(RETRY_DELAY_NANOS, this::finish);
            return;
        }
        view.getTimestamp().whenComplete((timestamp, error) -> {
            if (error != null) {
                loop.schedule(RETRY_DELAY_NANOS, this::finish);
            } else if (!cancelled) {
                indexes.values().forEach(index -> index.markBuilt(timestamp));
                loop.execute(completionListener);
            }
        });
    }
}
