package io.stratagraph.transaction.cache;

import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.read.CachedReads;
import io.stratagraph.transaction.read.FrontierRead;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One lane's access to the {@link FrontCache}. It passes timestamps to the cache's loop, and resumes the reads that wait for them. */
final class LaneReader implements CachedReads {
    static final int MAX_LABEL_COUNT = 16;

    /** A larger read would occupy the lane without yielding, and its keys are mostly cold. */
    private static final int MAX_KEY_COUNT = 2_048;

    private static final int MAX_DIRECT_KEY_COUNT = 2;

    /** A write blocks the hits of its keys until a sync delivers its outcome. */
    private static final long MAX_SYNC_INTERVAL = Timestamps.fromMillis(10);

    /** Bounds the stack of a chain of hits, each of which starts the next read when it completes. */
    private static final int MAX_NESTED_READ_COUNT = 16;

    /** Every so many reads complete in a task of their own, so that a loop over hits does not hold the lane. */
    private static final int MAX_INLINE_READ_COUNT = 256;

    /**
     * In the scope of filters, a larger cluster selects none. Their syncs cost a front server CPU time for each partition: they won with 45
     * partitions, and probably lost with 175. See journal/decisions/filters-by-default.md.
     */
    private static final int MAX_FILTERED_PARTITION_COUNT = 64;

    final FrontCache cache;
    final boolean admitsAllKeys;
    final MissQueue missQueue;
    final ReadSections.Reader sections;
    private final EventLoop loop;
    private final ClusterView view;
    private final ByteWriter resultBuffer = new ByteWriter();
    private final AtomicBoolean isSignaled = new AtomicBoolean();
    private final List<CachedRead> waitingReads = new ArrayList<>();
    private volatile boolean hasWaitingReads;
    private long requestedEpoch;
    private long requestedTimestamp;
    private int readCount;
    private int nestedReadCount;
    private int testedKeyCount;

    /** The counts that the shared counters lack. */
    private int hitCount;

    private int missCount;
    private int rejectedCount;

    LaneReader(FrontCache cache, EventLoop loop, ClusterView view) {
        this.cache = cache;
        this.admitsAllKeys = cache.options.scope() == CacheOptions.Scope.ALL;
        this.loop = loop;
        this.view = view;
        this.sections = cache.streams.sections.addReader();
        this.missQueue = new MissQueue(cache.missCounts, loop.getNanos());
    }

    @Override
    public void read(FrontierRead<?> read) {
        KeyLookup lookup = read.getIds().size() > MAX_KEY_COUNT
                        || read.getContext().getWorkClass() == WorkClass.BACKGROUND
                        || isCheaperInStorage(read)
                ? null
                : tryCreateLookup(read);
        if (lookup == null) {
            if (mayPrecedeFilter(read)) {
                requestSync(read.getTimestamp());
            }
            read.readAllFromStorage();
            return;
        }
        long timestamp = read.getTimestamp();
        long epoch = view.getEpoch(timestamp);
        requestSync(timestamp);
        CachedRead cachedRead = new CachedRead(
                this, read, new BatchLookup.Query(lookup, read.getIds(), read.getSlots(), epoch, timestamp));
        if (++readCount % MAX_INLINE_READ_COUNT == 0 || nestedReadCount >= MAX_NESTED_READ_COUNT) {
            loop.execute(WorkClass.SHORT_READ, cachedRead);
            return;
        }
        nestedReadCount++;
        try {
            cachedRead.run();
        } finally {
            nestedReadCount--;
        }
    }

    /** {@code newHitCount} includes {@code newRejectedCount}, the keys that a replicated filter has rejected. */
    void countKeys(int newHitCount, int newRejectedCount, int newMissCount) {
        if (hitCount + missCount == 0 && newHitCount + newMissCount > 0) {
            loop.runBeforeFlush(this::publishCounts);
        }
        hitCount += newHitCount;
        missCount += newMissCount;
        rejectedCount += newRejectedCount;
    }

    /** Resumes {@code read} once none of its partitions is closing. */
    void waitForPartitions(CachedRead read) {
        view.recordSyncWait();
        waitingReads.add(read);
        if (!hasWaitingReads) {
            hasWaitingReads = true;
        }
        // The cache's loop may have made its progress before it could see the flag.
        if (!read.isWaiting()) {
            signalProgress();
        }
    }

    /** Thread-safe. */
    void signalProgress() {
        if (hasWaitingReads && isSignaled.compareAndSet(false, true)) {
            loop.execute(this::resumeReads);
        }
    }

    private @Nullable KeyLookup tryCreateLookup(FrontierRead<?> read) {
        NameTable names = cache.streams.getNames();
        if (read.getOperation() instanceof ReadOperation.Vertices rows) {
            List<PropertyFilter> tests = rows.query().filters();
            if (admitsAllKeys || read.getSlots().getServingCount() <= MAX_FILTERED_PARTITION_COUNT) {
                sampleTests(tests, read);
            }
            ReplicatedFilter filter = cache.filters.findFilter(tests);
            return filter != null || admitsAllKeys
                    ? new RowLookup(rows.query(), names, filter, read.getResults(), resultBuffer)
                    : null;
        }
        return admitsAllKeys
                        && read.getOperation() instanceof ReadOperation.Adjacency lists
                        && lists.cursor() == null
                        && !lists.query().labels().isEmpty()
                        && lists.query().labels().size() <= MAX_LABEL_COUNT
                ? new ListLookup(lists.query(), names, cache.options, read.getIds(), read.getResults(), resultBuffer)
                : null;
    }

    /** The neighbors of several vertices are often tested next. A sync beside their read saves that test a round trip. */
    private boolean mayPrecedeFilter(FrontierRead<?> read) {
        return !admitsAllKeys
                && cache.filters.hasFilter()
                && read.getOperation() instanceof ReadOperation.Adjacency
                && read.getIds().size() > MAX_DIRECT_KEY_COUNT
                && read.getContext().getWorkClass() != WorkClass.BACKGROUND;
    }

    private void sampleTests(List<PropertyFilter> tests, FrontierRead<?> read) {
        testedKeyCount += tests.isEmpty() ? 0 : read.getIds().size();
        if (testedKeyCount >= cache.options.testsPerSample()) {
            testedKeyCount = 0;
            read.thenAccept(results -> {
                if (isSelective(results)) {
                    cache.loop.execute(() -> cache.filters.addSample(tests));
                }
            });
        }
    }

    /** A filter would gain nothing for vertices that mostly pass, such as the candidates of a search. */
    private static boolean isSelective(List<? extends @Nullable Object> results) {
        long failedCount = results.stream()
                .filter(result -> result == null || result.equals(false))
                .count();
        return 2 * failedCount >= results.size();
    }

    /** A write reads above the stable timestamp, which takes a sync of all partitions. For a few keys, that costs more than storage. */
    private boolean isCheaperInStorage(FrontierRead<?> read) {
        return read.getIds().size() <= MAX_DIRECT_KEY_COUNT
                && read.getTimestamp() > view.getStableTimestamp()
                && read.getTimestamp() > cache.streams.getTimestamp();
    }

    /**
     * Partitions close the fresh timestamp while reads take the stable one, so later reads need not wait for a sync. The next sync is due
     * when the reads have used up half of that lead.
     */
    private void requestSync(long readTimestamp) {
        long timestamp = Math.max(readTimestamp, view.getLatestTimestamp());
        long epoch = view.getEpoch(timestamp);
        long dueTimestamp = timestamp - Math.min(MAX_SYNC_INTERVAL, (timestamp - readTimestamp) / 2);
        if (epoch != requestedEpoch || dueTimestamp > Math.max(requestedTimestamp, cache.streams.getTimestamp())) {
            requestedEpoch = epoch;
            requestedTimestamp = timestamp;
            long stableTimestamp = view.getStableTimestamp();
            cache.loop.execute(() -> cache.streams.requestSync(epoch, timestamp, stableTimestamp));
        }
    }

    private void publishCounts() {
        cache.metrics.hits.increment(hitCount);
        cache.metrics.misses.increment(missCount);
        missQueue.recordLookups(hitCount - rejectedCount + missCount, loop.getNanos());
        hitCount = 0;
        missCount = 0;
        rejectedCount = 0;
    }

    private void resumeReads() {
        isSignaled.set(false);
        int waitingCount = 0;
        for (int index = 0; index < waitingReads.size(); index++) {
            CachedRead read = waitingReads.get(index);
            if (read.isWaiting()) {
                waitingReads.set(waitingCount++, read);
            } else {
                loop.execute(WorkClass.SHORT_READ, read);
            }
        }
        waitingReads.subList(waitingCount, waitingReads.size()).clear();
        hasWaitingReads = waitingCount > 0;
    }
}
