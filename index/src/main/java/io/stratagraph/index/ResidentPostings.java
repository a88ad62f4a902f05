package io.stratagraph.index;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy on the heap of what the state store holds for one index, which spares a search the seek through every sorted
 * run of the store. Immutable, so the write-back thread can derive the next copy while the event loop searches this one.
 *
 * <p>Invariant: {@code overlay} applied to {@code base} equals the store after the last completed write-back. While the
 * base is being read, the overlay collects every write-back, so it does not matter which of them a page of the base saw.
 *
 * @param base null until it has been read
 */
record ResidentPostings(PackedChanges overlay, @Nullable PackedChanges base) {
    static final ResidentPostings LOADING = new ResidentPostings(PackedChanges.EMPTY, null);

    /** Each write-back copies the overlay, and the base is copied when it is no longer this many times larger. */
    private static final int BASE_TO_OVERLAY_RATIO = 16;

    ResidentPostings applyChanges(ChangeBuffer changes) {
        if (changes.size() == 0) {
            return this;
        }
        PackedChanges merged = PackedChanges.merge(changes.pack(), overlay, false);
        return base == null || merged.size() < base.size() / BASE_TO_OVERLAY_RATIO
                ? new ResidentPostings(merged, base)
                : new ResidentPostings(PackedChanges.EMPTY, PackedChanges.merge(merged, base, true));
    }

    /** Returns the layers that replace the store, or null while the base is being read. */
    @Nullable
    List<ChangeBuffer> getLayers() {
        return base == null ? null : List.of(ChangeBuffer.wrap(overlay), ChangeBuffer.wrap(base));
    }

    long getByteCount() {
        return overlay.getAllocatedBytes() + (base == null ? 0 : base.getAllocatedBytes());
    }
}
