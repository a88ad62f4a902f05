package io.stratagraph.index;

import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.index.PostingScan;
import io.stratagraph.protocol.index.PostingScanResponse;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fills empty indexes from storage, one partition after another, while the replica keeps following the logs. A rebuild
 * and the backfill of a new index are the same.
 *
 * <p>Invariant: every record that a scanned page does not reflect is applied after that page. Records of a partition
 * that is not scanned yet are dropped, and its pages must reflect them; those of the partition that is being scanned
 * are deferred; those of a scanned partition are applied.
 *
 * <p>The indexes are complete once the replica has applied every log through the end that its pages reflect. They then
 * serve only later snapshots, because the pages say nothing about earlier values.
 */
final class IndexBuilder {
    /** More deferred records than this are applied, and the scan continues in a newer snapshot. */
    private static final int MAX_DEFERRED_COUNT = 65_536;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** Under live traffic the build pauses after each page for as long as the page took, up to this. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long LIVE_TRAFFIC_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final ClusterView view;
    private final ShardStore store;
    private final List<PartitionFollower> followers;
    private final Runnable completionListener;
    private final Map<Integer, IndexPostings> indexes = new TreeMap<>();
    private final long schemaVersion;

    /** By partition id, for those whose scan has begun: the highest log end of its pages. */
    private final Map<Integer, Long> scannedLogEnds = new HashMap<>();

    private final List<IntentRecord> deferredRecords = new ArrayList<>();
    private @Nullable PostingScan scan;
    /** The records of the current partition after this position are deferred. */
    private long deferralPosition;

    private int followerIndex = -1;
    private long scannedPostingCount;
    private long lastTrafficNanos;
    private boolean cancelled;

    /** Discards whatever postings {@code indexIds} have. */
    IndexBuilder(
            NodeRuntime runtime,
            ClusterView view,
            ShardStore store,
            List<PartitionFollower> followers,
            List<Integer> indexIds,
            Runnable completionListener) {
        this.runtime = runtime;
        this.loop = runtime.getLoop();
        this.view = view;
        this.store = store;
        this.followers = followers;
        this.completionListener = completionListener;
        this.schemaVersion = view.getMap().schema().version();
        this.lastTrafficNanos = loop.getNanos() - LIVE_TRAFFIC_WINDOW_NANOS;
        indexIds.forEach(indexId -> indexes.put(indexId, store.resetIndex(indexId)));
    }

    void start() {
        store.writeBack().thenRun(() -> loop.execute(this::startNextPartition));
    }

    void cancel() {
        cancelled = true;
        if (scan != null) {
            scan.close();
        }
    }

    List<Integer> getIndexIds() {
        return List.copyOf(indexes.keySet());
    }

    long getScannedPostingCount() {
        return scannedPostingCount;
    }

    /** Notes that the cluster is in use, so that the build leaves it half of the time. */
    void recordLiveTraffic() {
        lastTrafficNanos = loop.getNanos();
    }

    /** Takes the next record of a partition's log, for an index that is not built. */
    void onRecord(int partitionId, IntentRecord record) {
        if (scan != null && scan.getPartitionId() == partitionId) {
            deferredRecords.add(record);
        } else if (scannedLogEnds.containsKey(partitionId)) {
            apply(record);
        }
    }

    private void startNextPartition() {
        if (cancelled) {
            return;
        }
        if (++followerIndex == followers.size()) {
            finish();
            return;
        }
        PartitionFollower follower = followers.get(followerIndex);
        scan = new PostingScan(runtime, view, follower.getPartitionId(), schemaVersion, getIndexIds());
        deferralPosition = follower.getAppliedPosition();
        readPage(scan);
    }

    private void readPage(PostingScan current) {
        if (cancelled) {
            return;
        }
        if (store.isBufferFull()) {
            store.writeBack().thenRun(() -> loop.execute(() -> readPage(current)));
            return;
        }
        if (deferredRecords.size() > MAX_DEFERRED_COUNT) {
            releaseSnapshot(current);
        }
        long startNanos = loop.getNanos();
        current.readPage(PostingScan.PAGE_VERTEX_COUNT).whenComplete((page, error) -> {
            if (cancelled) {
                return;
            }
            // A deposed leader may lack records that the replica has already dropped or applied.
            if (error != null || page.logEnd() < deferralPosition) {
                releaseSnapshot(current);
                loop.schedule(RETRY_DELAY_NANOS, () -> readPage(current));
            } else {
                loop.execute(() -> applyPage(current, page, startNanos));
            }
        });
    }

    private void applyPage(PostingScan current, PostingScanResponse.Page page, long startNanos) {
        if (cancelled) {
            return;
        }
        page.postings().forEach(this::apply);
        scannedPostingCount += page.postings().size();
        scannedLogEnds.merge(current.getPartitionId(), page.logEnd(), Math::max);
        store.writeBackIfDue();
        current.advance(page);
        if (current.isFinished()) {
            releaseSnapshot(current);
            scan = null;
            startNextPartition();
        } else if (loop.getNanos() - lastTrafficNanos < LIVE_TRAFFIC_WINDOW_NANOS) {
            loop.schedule(Math.min(loop.getNanos() - startNanos, MAX_PAUSE_NANOS), () -> readPage(current));
        } else {
            readPage(current);
        }
    }

    /** Applies the deferred records; later pages must reflect them. No page may be in flight. */
    private void releaseSnapshot(PostingScan current) {
        current.close();
        deferredRecords.forEach(this::apply);
        deferredRecords.clear();
        deferralPosition = followers.get(followerIndex).getAppliedPosition();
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
        if (followers.stream()
                .anyMatch(follower ->
                        follower.getAppliedPosition() < scannedLogEnds.getOrDefault(follower.getPartitionId(), 0L))) {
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
