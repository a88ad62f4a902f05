package io.stratagraph.storage.graph;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.StoredEntry;

/**
 * Moves the existing edges of one replica to the lists of a new edge order. New edges go to the new lists at once and
 * reads merge all lists of a label, so the migration changes speed and never an answer. A move applies to all
 * snapshots, which is right because the sweep refuses those that could predate the edge.
 */
final class EdgeOrderMigration extends BackgroundSweep {
    private final VersionedStore store;
    private final EdgeLayouts edgeLayouts;
    private final EdgeTable edges;

    EdgeOrderMigration(
            EventLoop loop, VersionedStore store, KeyLayout layout, EdgeLayouts edgeLayouts, EdgeTable edges) {
        super(loop, store, new KeyRange(layout.getFirstKey(KeySpace.OUT_EDGE), layout.getEndKey(KeySpace.IN_EDGE)));
        this.edgeLayouts = edgeLayouts;
        this.edges = edges;
        this.store = store;
    }

    @Override
    boolean isNeeded() {
        return edgeLayouts.isMigrating();
    }

    @Override
    boolean invalidatesSnapshots() {
        return true;
    }

    @Override
    void visit(StoredEntry entry) {
        edges.migrate(entry);
    }

    @Override
    void finish() {
        edgeLayouts.finishMigration(store.getMaxTimestamp());
    }
}
