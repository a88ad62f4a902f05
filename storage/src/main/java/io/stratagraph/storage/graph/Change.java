package io.stratagraph.storage.graph;

import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.RowDelta;
import io.stratagraph.storage.format.RowStub;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of one immutable record of the {@link UndoLog}: a fixed header, then the key, the value before the change,
 * the value after it and the delta. A length of -1 means absent. See {@link UnwrittenRows} for the values of a long row.
 */
record Change(byte[] chunk, int offset) {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** The offset of a link: the address of the chain's previous record, and the highest timestamp from there back. */
    static final int BUCKET_LINK = 0;

    static final int LABEL_LINK = 16;

    private static final int TIMESTAMP_OFFSET = 32;
    private static final int LENGTHS_OFFSET = 40;
    private static final int HEADER_LENGTH = 56;

    private static final int KEY = 0;
    private static final int BEFORE = 1;
    private static final int AFTER = 2;
    private static final int DELTA = 3;
    private static final int FIELD_COUNT = 4;

    static int computeLength(byte[] key, byte @Nullable [] before, byte @Nullable [] after, byte @Nullable [] delta) {
        return HEADER_LENGTH + key.length + getStoredLength(before) + getStoredLength(after) + getStoredLength(delta);
    }

    void writeLink(int link, long previousAddress, long previousMaxTimestamp) {
        LONG.set(chunk, offset + link, previousAddress);
        LONG.set(chunk, offset + link + Long.BYTES, previousMaxTimestamp);
    }

    void writeFields(
            long timestamp, byte[] key, byte @Nullable [] before, byte @Nullable [] after, byte @Nullable [] delta) {
        LONG.set(chunk, offset + TIMESTAMP_OFFSET, timestamp);
        int position = writeField(KEY, offset + HEADER_LENGTH, key);
        position = writeField(BEFORE, position, before);
        position = writeField(AFTER, position, after);
        writeField(DELTA, position, delta);
    }

    /** Returns the address of the previous record in the chain of {@code link}, or 0. */
    long getPreviousAddress(int link) {
        return (long) LONG.get(chunk, offset + link);
    }

    /** Returns the highest timestamp of all earlier records in the chain of {@code link}. */
    long getPreviousMaxTimestamp(int link) {
        return (long) LONG.get(chunk, offset + link + Long.BYTES);
    }

    long getTimestamp() {
        return (long) LONG.get(chunk, offset + TIMESTAMP_OFFSET);
    }

    boolean isDeletion() {
        return getFieldLength(AFTER) < 0;
    }

    boolean isAddition() {
        return getFieldLength(BEFORE) < 0 && !isDeletion();
    }

    /** Returns whether undoing this change needs no later one. The change of a long row has only the old fields that it wrote. */
    boolean hasWholeValueBefore() {
        return !hasDelta() || !RowStub.isMarked(new Slice(chunk, getFieldOffset(BEFORE), getFieldLength(BEFORE)));
    }

    boolean hasDelta() {
        return getFieldLength(DELTA) >= 0;
    }

    int getSpaceOrdinal(KeyLayout layout) {
        return layout.getSpaceOrdinal(chunk, offset + HEADER_LENGTH);
    }

    /** See {@link KeyLayout#getHeader}. */
    long getKeyHeader(KeyLayout layout) {
        return layout.getHeaderAt(chunk, offset + HEADER_LENGTH);
    }

    int getLength() {
        return getFieldOffset(FIELD_COUNT) - offset;
    }

    /** Compares this record's key with {@code key} in unsigned lexicographic order. */
    int compareKey(byte[] key) {
        return Slice.compare(getKey(), Slice.of(key));
    }

    static int compareKeys(Change left, Change right) {
        return Slice.compare(left.getKey(), right.getKey());
    }

    /** Adds a put of the value after this change, or a delete, to {@code batch}. */
    void writeTo(WriteBatch batch) {
        int keyOffset = offset + HEADER_LENGTH;
        if (getFieldLength(AFTER) < 0) {
            batch.delete(chunk, keyOffset, getFieldLength(KEY));
        } else {
            batch.put(chunk, keyOffset, getFieldLength(KEY), chunk, getFieldOffset(AFTER), getFieldLength(AFTER));
        }
    }

    boolean isInRange(KeyRange range) {
        return compareKey(range.fromKey()) >= 0 && compareKey(range.toKey()) < 0;
    }

    byte[] copyKey() {
        return getKey().toByteArray();
    }

    Slice getKey() {
        return new Slice(chunk, offset + HEADER_LENGTH, getFieldLength(KEY));
    }

    byte @Nullable [] copyBefore() {
        return copyField(BEFORE);
    }

    byte @Nullable [] copyAfter() {
        return copyField(AFTER);
    }

    /** Returns the {@link RowDelta} of a vertex row, or null if it replaced the whole value. */
    byte @Nullable [] copyDelta() {
        return copyField(DELTA);
    }

    private int writeField(int field, int position, byte @Nullable [] bytes) {
        INT.set(chunk, offset + LENGTHS_OFFSET + field * Integer.BYTES, bytes == null ? -1 : bytes.length);
        if (bytes != null) {
            System.arraycopy(bytes, 0, chunk, position, bytes.length);
        }
        return position + getStoredLength(bytes);
    }

    private byte @Nullable [] copyField(int field) {
        int start = getFieldOffset(field);
        int length = getFieldLength(field);
        return length < 0 ? null : Arrays.copyOfRange(chunk, start, start + length);
    }

    private int getFieldOffset(int field) {
        int position = offset + HEADER_LENGTH;
        for (int earlier = 0; earlier < field; earlier++) {
            position += Math.max(0, getFieldLength(earlier));
        }
        return position;
    }

    private int getFieldLength(int field) {
        return (int) INT.get(chunk, offset + LENGTHS_OFFSET + field * Integer.BYTES);
    }

    private static int getStoredLength(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }
}
