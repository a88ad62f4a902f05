package io.stratagraph.storage.graph;

import io.stratagraph.runtime.cache.Slice;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Read access to an {@link Overlay}, which need not be in memory as a whole. */
interface OverlayEntries {
    /** Returns the entries of the non-empty {@code range} in ascending key order, or in descending order if {@code reverse}. */
    Iterator<Map.Entry<byte[], byte @Nullable []>> iterateRange(KeyRange range, boolean reverse);

    /** Visits a superset of the keys, in any order and perhaps repeatedly. */
    void visitKeys(Consumer<Slice> visitor);

    boolean isEmpty();

    static OverlayEntries of(NavigableMap<byte[], byte @Nullable []> overlay) {
        return new OverlayEntries() {
            @Override
            public Iterator<Map.Entry<byte[], byte @Nullable []>> iterateRange(KeyRange range, boolean reverse) {
                NavigableMap<byte[], byte @Nullable []> selected =
                        overlay.subMap(range.fromKey(), true, range.toKey(), false);
                return (reverse ? selected.descendingMap() : selected)
                        .entrySet()
                        .iterator();
            }

            @Override
            public void visitKeys(Consumer<Slice> visitor) {
                overlay.forEach((key, _) -> visitor.accept(Slice.of(key)));
            }

            @Override
            public boolean isEmpty() {
                return overlay.isEmpty();
            }
        };
    }
}
