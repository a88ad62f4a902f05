package io.stratagraph.storage.graph;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Visits the newest entries of a key range in small steps on the loop, and pauses while write-back is behind. A sweep
 * is local to one replica, and a restart begins it again.
 */
abstract class BackgroundSweep {
    /** Lets the requests that began before a schema change finish; slower ones are retried. `schema apply` waits for it. */
    private static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int KEYS_PER_STEP = 256;
    private static final long MAX_DIRTY_BYTES = 4 << 20;

    private final EventLoop loop;
    private final VersionedStore store;
    private final KeyRange range;
    private @Nullable Cancellable timer;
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

    /** May write, since no cursor is open. */
    abstract void visit(StoredEntry entry);

    abstract void finish();

    /**
     * Starts from the first key, if the sweep is needed. It first refuses the snapshots that precede this call, because
     * its changes are unversioned.
     */
    final void restart() {
        stop();
        position = range.fromKey();
        if (isNeeded()) {
            long maxTimestamp = store.getMaxTimestamp();
            timer = loop.schedule(START_DELAY_NANOS, () -> {
                store.raiseFloor(maxTimestamp);
                runStep();
            });
        }
    }

    final void stop() {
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
        byte[] nextKey = store.getDirtyBytes() > MAX_DIRTY_BYTES ? position : visitFrom(position);
        if (nextKey == null) {
            finish();
        } else {
            position = nextKey;
            timer = loop.schedule(STEP_DELAY_NANOS, this::runStep);
        }
    }

    /** Returns the key at which the next step starts, or null after the last entry. */
    private byte @Nullable [] visitFrom(byte[] fromKey) {
        List<StoredEntry> entries = new ArrayList<>();
        try (EntryCursor cursor = store.scanNewest(fromKey, range.toKey(), false)) {
            while (entries.size() < KEYS_PER_STEP && cursor.next()) {
                entries.add(new StoredEntry(cursor.getKey(), cursor.getValue()));
            }
        }
        entries.forEach(this::visit);
        return entries.size() < KEYS_PER_STEP
                ? null
                : KeyLayout.getSuccessor(entries.getLast().key());
    }
}
