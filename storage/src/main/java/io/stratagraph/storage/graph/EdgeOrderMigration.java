package io.stratagraph.storage.graph;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.storage.graph.EdgeFormat.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves the existing edges of one replica to the lists of a new edge order, in small steps on the loop. New edges go to
 * the new lists at once and reads merge all lists of a label, so the migration changes speed and never an answer.
 *
 * <p>A move applies to all snapshots, which is right only if none of them predates the edge. The migration therefore
 * waits until running requests have finished and then raises the history floor to the time of the change. It is not
 * replicated, and a restart begins it again.
 */
final class EdgeOrderMigration {
    private static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int KEYS_PER_STEP = 256;
    private static final long MAX_DIRTY_BYTES = 4 << 20;

    private final EventLoop loop;
    private final VersionedStore store;
    private final KeyLayout layout;
    private final EdgeFormat format;
    private final EdgeLayouts edgeLayouts;
    private final EdgeTable edges;
    private @Nullable Cancellable timer;

    EdgeOrderMigration(
            EventLoop loop,
            VersionedStore store,
            KeyLayout layout,
            EdgeFormat format,
            EdgeLayouts edgeLayouts,
            EdgeTable edges) {
        this.loop = loop;
        this.store = store;
        this.layout = layout;
        this.format = format;
        this.edgeLayouts = edgeLayouts;
        this.edges = edges;
    }

    /** Starts from the first edge, if any label is migrating. */
    void restart() {
        stop();
        if (edgeLayouts.isMigrating()) {
            long changeTimestamp = store.getMaxTimestamp();
            timer = loop.schedule(START_DELAY_NANOS, () -> {
                store.raiseFloor(changeTimestamp);
                runStep(layout.getFirstKey(KeySpace.OUT_EDGE));
            });
        }
    }

    void stop() {
        if (timer != null) {
            timer.cancel();
        }
    }

    private void runStep(byte[] fromKey) {
        byte[] nextKey = store.getDirtyBytes() > MAX_DIRTY_BYTES ? fromKey : migrateFrom(fromKey);
        if (nextKey == null) {
            edgeLayouts.finishMigration();
        } else {
            timer = loop.schedule(STEP_DELAY_NANOS, () -> runStep(nextKey));
        }
    }

    /** Returns the key at which the next step starts, or null after the last edge. */
    private byte @Nullable [] migrateFrom(byte[] fromKey) {
        List<Entry> candidates = new ArrayList<>();
        byte[] nextKey = null;
        try (EntryCursor cursor = store.scanNewest(fromKey, layout.getEndKey(KeySpace.IN_EDGE), false)) {
            for (int count = 0; nextKey == null && cursor.next(); count++) {
                if (count == KEYS_PER_STEP) {
                    nextKey = cursor.getKey();
                } else if (edgeLayouts.isMigrating(format.getLabel(cursor.getKey()))) {
                    candidates.add(new Entry(cursor.getKey(), cursor.getValue()));
                }
            }
        }
        for (Entry entry : candidates) {
            if (edges.migrate(entry)) {
                edgeLayouts.recordMove(entry.key());
            }
        }
        return nextKey;
    }
}
