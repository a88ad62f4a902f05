package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.cache.CachePrefetcher;
import io.stratagraph.runtime.cache.FrequencySketch;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.read.CachedReads;
import io.stratagraph.transaction.read.FrontierRead;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One lane's access to the {@link FrontCache}. It passes timestamps and repeated misses to the cache's loop. */
final class LaneReader implements CachedReads {
    /** A larger read would occupy the lane without yielding, and its keys are mostly cold. */
    private static final int MAX_KEY_COUNT = 2_048;

    private static final int MAX_LABEL_COUNT = 16;

    /** A key is added on its second recent miss, so a scan of cold vertices reads each only once. */
    private static final int MIN_ADMITTED_MISS_COUNT = 2;

    private static final int CAPACITY_PER_SKETCH_BYTE = 256;

    /** Every so many reads complete in a task of their own, so a chain of hits neither fills the stack nor holds the loop. */
    private static final int MAX_INLINE_READ_COUNT = 32;

    private record Miss(ReadOperation operation, ElementId vertex, Outcome outcome) {}

    final FrontCache cache;
    final EventLoop loop;
    final ByteWriter resultBuffer = new ByteWriter();
    final CachePrefetcher prefetcher = new CachePrefetcher();
    private final ClusterView view;
    private final ByteWriter keyBuffer = new ByteWriter();
    private final ByteWriter entryBuffer = new ByteWriter();
    private final FrequencySketch missCounts;
    private final AtomicBoolean isSignaled = new AtomicBoolean();
    private List<CachedRead> waitingReads = new ArrayList<>();
    private List<Miss> misses = new ArrayList<>();
    private volatile boolean hasWaitingReads;
    private long requestedEpoch;
    private long requestedTimestamp;
    private int inlineReadCount;

    LaneReader(FrontCache cache, EventLoop loop, ClusterView view) {
        this.cache = cache;
        this.loop = loop;
        this.view = view;
        this.missCounts = new FrequencySketch(cache.options.capacityBytes() / CAPACITY_PER_SKETCH_BYTE);
    }

    @Override
    public void read(FrontierRead<?> read) {
        KeyLookup lookup =
                read.getIds().size() > MAX_KEY_COUNT || read.getContext().getWorkClass() == WorkClass.BACKGROUND
                        ? null
                        : tryCreateLookup(read.getOperation());
        if (lookup == null) {
            read.readAllFromStorage();
            return;
        }
        long epoch = view.getEpoch(read.getTimestamp());
        requestSync(epoch, read.getTimestamp());
        CachedRead result = new CachedRead(this, read, lookup, epoch);
        if (++inlineReadCount % MAX_INLINE_READ_COUNT == 0) {
            loop.execute(WorkClass.SHORT_READ, result::lookUpKeys);
        } else {
            result.lookUpKeys();
        }
    }

    /** Resumes {@code read} once none of its partitions is closing. */
    void waitForPartitions(CachedRead read) {
        waitingReads.add(read);
        hasWaitingReads = true;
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

    void recordMiss(ReadOperation operation, KeyLookup lookup, ElementId vertex, Outcome outcome) {
        if (outcome == Outcome.UNUSABLE
                || missCounts.incrementCount(vertex.getHash() + lookup.hashEntries()) < MIN_ADMITTED_MISS_COUNT) {
            return;
        }
        if (misses.isEmpty()) {
            loop.runBeforeFlush(this::reportMisses);
        }
        misses.add(new Miss(operation, vertex, outcome));
    }

    private @Nullable KeyLookup tryCreateLookup(ReadOperation operation) {
        if (operation instanceof ReadOperation.Vertices read) {
            return new RowLookup(read.query(), keyBuffer, entryBuffer);
        }
        return operation instanceof ReadOperation.Adjacency read
                        && read.cursor() == null
                        && !read.query().labels().isEmpty()
                        && read.query().labels().size() <= MAX_LABEL_COUNT
                ? new ListLookup(read.query(), cache.options.longListLength(), keyBuffer, entryBuffer)
                : null;
    }

    private void requestSync(long epoch, long timestamp) {
        if (timestamp > requestedTimestamp || epoch != requestedEpoch) {
            requestedEpoch = epoch;
            requestedTimestamp = timestamp;
            cache.loop.execute(() -> cache.streams.requestSync(epoch, timestamp));
        }
    }

    private void reportMisses() {
        List<Miss> reported = misses;
        misses = new ArrayList<>();
        cache.loop.execute(
                () -> reported.forEach(miss -> cache.filler.requestFill(miss.operation, miss.vertex, miss.outcome)));
    }

    private void resumeReads() {
        isSignaled.set(false);
        List<CachedRead> reads = waitingReads;
        waitingReads = new ArrayList<>();
        for (CachedRead read : reads) {
            if (read.isWaiting()) {
                waitingReads.add(read);
            } else {
                loop.execute(WorkClass.SHORT_READ, read::lookUpKeys);
            }
        }
        hasWaitingReads = !waitingReads.isEmpty();
    }
}
