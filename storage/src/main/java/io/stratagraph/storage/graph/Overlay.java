package io.stratagraph.storage.graph;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns {@link Change} records into sorted replacements for stored entries. A null value hides the stored entry. */
final class Overlay {
    private Overlay() {}

    static NavigableMap<byte[], byte @Nullable []> create() {
        return new TreeMap<>(Arrays::compareUnsigned);
    }

    /** Sets every key of {@code changes}, which are ordered newest first, to its newest value. */
    static void redo(NavigableMap<byte[], byte @Nullable []> overlay, List<Change> changes) {
        for (Change change : changes.reversed()) {
            overlay.put(change.copyKey(), change.copyAfter());
        }
    }

    /**
     * Returns every key that changed after {@code timestamp} with its value at {@code timestamp}: the value before the first
     * such change, plus the changes at or below {@code timestamp} that were applied later.
     */
    static NavigableMap<byte[], byte @Nullable []> undo(List<Change> changes, long timestamp) {
        NavigableMap<byte[], byte @Nullable []> values = create();
        for (Change change : changes.reversed()) {
            byte[] key = change.copyKey();
            if (!values.containsKey(key)) {
                if (change.getTimestamp() > timestamp) {
                    values.put(key, change.copyBefore());
                }
            } else if (change.getTimestamp() <= timestamp) {
                values.put(key, redo(values.get(key), change));
            }
        }
        return values;
    }

    private static byte @Nullable [] redo(byte @Nullable [] value, Change change) {
        byte[] delta = change.copyDelta();
        if (delta == null) {
            return change.copyAfter();
        }
        return value == null ? null : RowDelta.apply(value, delta);
    }
}
