package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Lists the vertices whose row or edges have changed recently, from the {@link UndoLog}. */
public final class ChangedUnits {
    private final VersionedStore store;
    private final KeyLayout layout;

    ChangedUnits(VersionedStore store, KeyLayout layout) {
        this.store = store;
        this.layout = layout;
    }

    /**
     * Passes the space and the vertex of each applied change of a row or an edge half above {@code timestamp} to {@code visitor}. Returns
     * false, perhaps after some of them, if history cannot tell or has more than {@code maxCount} records.
     */
    public boolean tryVisitChangesAfter(long timestamp, int maxCount, BiConsumer<KeySpace, ElementId> visitor) {
        long address = store.findHistoryStart(timestamp);
        if (!store.isRetained(address)) {
            return false;
        }
        List<Change> changes = new ArrayList<>();
        while (address != store.getEndAddress()) {
            address = store.readChunk(address, changes);
            if (changes.size() > maxCount) {
                return false;
            }
        }
        for (Change change : changes) {
            KeySpace space = KeySpace.fromOrdinal(change.getSpaceOrdinal(layout));
            if (change.getTimestamp() > timestamp
                    && (space == KeySpace.VERTEX || space == KeySpace.OUT_EDGE || space == KeySpace.IN_EDGE)) {
                visitor.accept(space, ElementId.readFrom(layout.readOwner(change.copyKey())));
            }
        }
        return true;
    }
}
