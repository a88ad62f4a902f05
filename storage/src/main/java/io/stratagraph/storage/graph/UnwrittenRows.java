package io.stratagraph.storage.graph;

import io.stratagraph.storage.format.RowDelta;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest value of each long vertex row that the state store lacks. The {@link UndoLog} holds an empty value after a
 * change of such a row, and only the {@linkplain RowDelta#extractOldFields overwritten fields} before it. Repeated writes
 * therefore retain one copy of the row together.
 */
final class UnwrittenRows {
    static final int MAX_LOGGED_ROW_BYTES = 1 << 10;

    /** {@code endAddress} is the end of the log after the row's last change. */
    private record Row(byte[] value, long endAddress) {}

    private final NavigableMap<byte[], Row> rows = new TreeMap<>(Arrays::compareUnsigned);
    private long byteCount;
    private long addedBytes;

    static boolean isLong(byte @Nullable [] row) {
        return row != null && row.length > MAX_LOGGED_ROW_BYTES;
    }

    /** Records any change of a row. */
    void update(byte[] key, byte @Nullable [] value, long endAddress) {
        Row previous = rows.remove(key);
        byteCount -= previous == null ? 0 : previous.value.length;
        if (value != null && isLong(value)) {
            rows.put(key, new Row(value, endAddress));
            byteCount += value.length;
            addedBytes += value.length;
        }
    }

    byte @Nullable [] findRow(byte[] key) {
        Row row = rows.get(key);
        return row == null ? null : row.value;
    }

    /** Returns the rows in {@code range} as an {@link Overlay} that shares their arrays. */
    NavigableMap<byte[], byte @Nullable []> copyRange(KeyRange range) {
        NavigableMap<byte[], byte @Nullable []> copy = Overlay.create();
        rows.subMap(range.fromKey(), range.toKey()).forEach((key, row) -> copy.put(key, row.value));
        return copy;
    }

    void markWritten(long writtenAddress) {
        rows.values().removeIf(row -> row.endAddress <= writtenAddress);
        byteCount = rows.values().stream().mapToLong(row -> row.value.length).sum();
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the bytes of all rows that were replaced or written. */
    long getDroppedBytes() {
        return addedBytes - byteCount;
    }
}
