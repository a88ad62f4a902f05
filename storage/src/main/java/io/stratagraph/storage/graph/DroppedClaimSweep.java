package io.stratagraph.storage.graph;

import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.StoredEntry;
import java.util.function.IntConsumer;

/** Frees the disk space of the claims of dropped unique indexes. {@link ClaimTable} refuses to read them meanwhile. */
final class DroppedClaimSweep extends BackgroundSweep {
    private final VersionedStore store;
    private final KeyLayout layout;
    private final ClaimTable claims;
    private final IntConsumer onFinish;

    /** The number of indexes that were ever dropped; {@code sweptIndexCount} had been when a sweep last finished. */
    private int droppedIndexCount;

    private int sweptIndexCount;

    /** {@code onFinish} stores a new {@code sweptIndexCount}. */
    DroppedClaimSweep(
            EventLoop loop,
            VersionedStore store,
            KeyLayout layout,
            ClaimTable claims,
            int sweptIndexCount,
            IntConsumer onFinish) {
        super(loop, store, new KeyRange(layout.getFirstKey(KeySpace.CLAIM), layout.getEndKey(KeySpace.CLAIM)));
        this.store = store;
        this.layout = layout;
        this.claims = claims;
        this.sweptIndexCount = sweptIndexCount;
        this.onFinish = onFinish;
    }

    void setSchema(Schema schema) {
        int count = schema.nextIndexId() - schema.indexes().size();
        if (count != droppedIndexCount) {
            droppedIndexCount = count;
            restart();
        }
    }

    @Override
    boolean isNeeded() {
        return droppedIndexCount > sweptIndexCount;
    }

    @Override
    boolean invalidatesSnapshots() {
        return false;
    }

    @Override
    void visit(StoredEntry entry) {
        if (claims.belongsToDroppedIndex(
                new ClaimKey(layout.readOwner(entry.key()).readBytes()))) {
            store.writeUnversioned(entry.key(), null);
        }
    }

    @Override
    void finish() {
        sweptIndexCount = droppedIndexCount;
        onFinish.accept(sweptIndexCount);
    }
}
