package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteWriter;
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

    /** Bounds the stack of a chain of hits, each of which starts the next read when it completes. */
    private static final int MAX_NESTED_READ_COUNT = 16;

    /** Every so many reads complete in a task of their own, so that a loop over hits does not hold the lane. */
    private static final int MAX_INLINE_READ_COUNT = 256;

    final FrontCache cache;
    final BatchLookup batch;
    final MissQueue missQueue;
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

    /** The counts that the shared counters lack. */
    private int hitCount;

    private int missCount;

    LaneReader(FrontCache cache, EventLoop loop, ClusterView view) {
        this.cache = cache;
        this.loop = loop;
        this.view = view;
        this.batch = new BatchLookup(cache.options);
        this.missQueue = new MissQueue(cache, loop);
    }

    @Override
    public void read(FrontierRead<?> read) {
        KeyLookup lookup =
                read.getIds().size() > MAX_KEY_COUNT || read.getContext().getWorkClass() == WorkClass.BACKGROUND
                        ? null
                        : tryCreateLookup(read);
        if (lookup == null) {
            read.readAllFromStorage();
            return;
        }
        long timestamp = read.getTimestamp();
        long epoch = view.getEpoch(timestamp);
        requestSync(Math.max(timestamp, view.getLatestTimestamp()));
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

    void countKeys(int newHitCount, int newMissCount) {
        if (hitCount + missCount == 0 && newHitCount + newMissCount > 0) {
            loop.runBeforeFlush(this::publishCounts);
        }
        hitCount += newHitCount;
        missCount += newMissCount;
        missQueue.recordLookups(newHitCount + newMissCount);
    }

    /** Resumes {@code read} once none of its partitions is closing. */
    void waitForPartitions(CachedRead read) {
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
            return new RowLookup(rows.query(), names, read.getResults(), resultBuffer);
        }
        return read.getOperation() instanceof ReadOperation.Adjacency lists
                        && lists.cursor() == null
                        && !lists.query().labels().isEmpty()
                        && lists.query().labels().size() <= MAX_LABEL_COUNT
                ? new ListLookup(lists.query(), names, cache.options, read.getIds(), read.getResults(), resultBuffer)
                : null;
    }

    /** Partitions close the fresh {@code timestamp} while reads take the stable one, so later reads need not wait for a sync. */
    private void requestSync(long timestamp) {
        long epoch = view.getEpoch(timestamp);
        if (timestamp > requestedTimestamp || epoch != requestedEpoch) {
            requestedEpoch = epoch;
            requestedTimestamp = timestamp;
            long stableTimestamp = view.getStableTimestamp();
            cache.loop.execute(() -> cache.streams.requestSync(epoch, timestamp, stableTimestamp));
        }
    }

    private void publishCounts() {
        cache.metrics.hits.increment(hitCount);
        cache.metrics.misses.increment(missCount);
        hitCount = 0;
        missCount = 0;
        batch.clearPartitions();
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
