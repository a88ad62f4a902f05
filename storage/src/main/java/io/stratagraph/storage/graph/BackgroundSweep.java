package io.stratagraph.storage.graph;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.StoredEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the newest entries of a key range off the loop, visits them in small steps on it, and pauses while write-back is behind. A sweep
 * is local to one replica, and a restart begins it again.
 */
abstract class BackgroundSweep {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundSweep.class);

    /** Lets the requests that began before a schema change finish; slower ones are retried. `schema apply` waits for it. */
    private static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int KEYS_PER_STEP = 256;

    /** A step ends with the entry that takes it to this size. */
    private static final int BYTES_PER_STEP = 1 << 20;

    private static final long MAX_DIRTY_BYTES = 4 << 20;
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** {@code nextKey} is null only at the end of the range. */
    private record Page(List<StoredEntry> entries, byte @Nullable [] nextKey) {}

    private final EventLoop loop;
    private final VersionedStore store;
    private final KeyRange range;
    private @Nullable Cancellable timer;

    /** Voids the step that was reading when the sweep stopped. */
    private int stopCount;
    /** Where the next step starts. */
    private byte[] position;

    BackgroundSweep(EventLoop loop, VersionedStore store, KeyRange range) {
        this.loop = loop;
        this.store = store;
        this.range = range;
        this.position = range.fromKey();
    }

    /** Returns true until {@link #finish} has recorded that the work is done. */
    abstract boolean isNeeded();

    /** May write. An entry that changed after it was read is not visited. */
    abstract void visit(StoredEntry entry);

    abstract void finish();

    /** Returns whether its unversioned changes could give a wrong result at a snapshot that precedes {@link #restart}. */
    abstract boolean invalidatesSnapshots();

    /** Starts from the first key, if the sweep is needed. It first refuses the snapshots that it invalidates. */
    final void restart() {
        stop();
        position = range.fromKey();
        if (isNeeded()) {
            long maxTimestamp = store.getMaxTimestamp();
            timer = loop.schedule(START_DELAY_NANOS, () -> {
                if (invalidatesSnapshots()) {
                    store.raiseFloor(maxTimestamp);
                }
                runStep();
            });
        }
    }

    final void stop() {
        stopCount++;
        if (timer != null) {
            timer.cancel();
        }
    }

    /** Returns the visited share of the range, from 0 to 1. Keys are spread evenly, since they start with a hash. */
    final double getProgress(KeyLayout layout) {
        long firstHeader = layout.getHeader(range.fromKey());
        return (double) (layout.getHeader(position) - firstHeader) / (layout.getHeader(range.toKey()) - firstHeader);
    }

    private void runStep() {
        if (store.getDirtyBytes() > MAX_DIRTY_BYTES) {
            scheduleStep();
            return;
        }
        int startStopCount = stopCount;
        long readAddress = store.getEndAddress();
        KeyRange remainder = new KeyRange(position, range.toKey());
        store.scanAsync(remainder, Long.MAX_VALUE, WorkClass.BACKGROUND, null, view -> readPage(view, remainder))
                .whenComplete((page, error) -> loop.execute(WorkClass.BACKGROUND, () -> {
                    if (stopCount != startStopCount) {
                        return;
                    }
                    if (error == null) {
                        finishStep(page, readAddress);
                    } else {
                        LOG.warn(
                                "A step of sweep={} failed and will be repeated: {}",
                                getClass().getSimpleName(),
                                Futures.unwrap(error).toString());
                        timer = loop.schedule(RETRY_DELAY_NANOS, this::runStep);
                    }
                }));
    }

    /** Repeats the step if the changes since the {@code readAddress} of {@code page} are unknown. */
    private void finishStep(Page page, long readAddress) {
        if (store.isRetained(readAddress)) {
            page.entries.stream()
                    .filter(entry -> !store.hasChangeFrom(readAddress, KeyRange.ofKey(entry.key())))
                    .toList()
                    .forEach(this::visit);
            if (page.nextKey == null) {
                finish();
                return;
            }
            position = page.nextKey;
        }
        scheduleStep();
    }

    private void scheduleStep() {
        timer = loop.schedule(STEP_DELAY_NANOS, this::runStep);
    }

    private static Page readPage(StoreView view, KeyRange remainder) {
        List<StoredEntry> entries = new ArrayList<>();
        long byteCount = 0;
        try (EntryCursor cursor = view.scan(remainder)) {
            while (cursor.next()) {
                StoredEntry entry = new StoredEntry(cursor.getKey(), cursor.getValue());
                entries.add(entry);
                byteCount += entry.key().length + entry.value().length;
                if (entries.size() == KEYS_PER_STEP || byteCount >= BYTES_PER_STEP) {
                    return new Page(entries, KeyLayout.getSuccessor(entry.key()));
                }
            }
        }
        return new Page(entries, null);
    }
}
