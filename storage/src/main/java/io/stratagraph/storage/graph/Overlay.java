package io.stratagraph.storage.graph;

import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.RowDelta;
import io.stratagraph.storage.format.RowStub;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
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
     * such change, plus the changes at or below {@code timestamp} that were applied later. {@code newestRows} maps the key of a
     * long row to its value after all {@code changes}.
     */
    static NavigableMap<byte[], byte @Nullable []> undo(
            List<Change> changes, long timestamp, UnaryOperator<byte[]> newestRows) {
        NavigableMap<byte[], byte @Nullable []> values = create();
        for (int index = changes.size() - 1; index >= 0; index--) {
            Change change = changes.get(index);
            byte[] key = change.copyKey();
            if (!values.containsKey(key)) {
                if (change.getTimestamp() > timestamp) {
                    values.put(
                            key,
                            change.copyDelta() == null
                                    ? change.copyBefore()
                                    : restoreRow(key, changes.subList(0, index + 1), newestRows));
                }
            } else if (change.getTimestamp() <= timestamp) {
                values.put(key, redo(values.get(key), change));
            }
        }
        return values;
    }

    /** Returns the row {@code key} before the last of {@code changes}, which wrote its properties. */
    private static byte[] restoreRow(byte[] key, List<Change> changes, UnaryOperator<byte[]> newestRows) {
        List<byte[]> oldFields = new ArrayList<>();
        for (Change change : changes.reversed()) {
            if (change.compareKey(key) == 0) {
                byte[] before = Objects.requireNonNull(change.copyBefore());
                if (!RowStub.isMarked(Slice.of(before))) {
                    return oldFields.isEmpty() ? before : RowDelta.restoreRow(before, oldFields);
                }
                oldFields.add(before);
            }
        }
        return RowDelta.restoreRow(newestRows.apply(key), oldFields);
    }

    /** Iterates over {@code range} of {@code disk} with {@code overlay} on top. */
    static EntryCursor scan(KeyValueReader disk, OverlayEntries overlay, KeyRange range, boolean reverse) {
        return merge(
                EntryCursor.of(
                        reverse
                                ? disk.scanReverse(range.fromKey(), range.toKey())
                                : disk.scan(range.fromKey(), range.toKey())),
                overlay,
                range,
                reverse);
    }

    /** Puts {@code overlay} on top of {@code base}, which iterates over {@code range}. */
    static EntryCursor merge(EntryCursor base, OverlayEntries overlay, KeyRange range, boolean reverse) {
        return overlay.isEmpty() ? base : new OverlayCursor(base, overlay.iterateRange(range, reverse), reverse);
    }

    private static byte @Nullable [] redo(byte @Nullable [] value, Change change) {
        byte[] delta = change.copyDelta();
        if (delta == null) {
            return change.copyAfter();
        }
        return value == null ? null : RowDelta.apply(value, delta);
    }
}
