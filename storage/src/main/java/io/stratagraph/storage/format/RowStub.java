package io.stratagraph.storage.format;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.cache.Slice;

/**
 * What takes the place of a large vertex row in the cache and in loads: a marker, the row's length and its label. It bounds the
 * memory of a frontier's rows. Their properties are read off the loop, a few rows at a time.
 */
public final class RowStub {
    static final int MAX_CACHED_ROW_BYTES = 32 << 10;

    /** A variable-width zero of two bytes, with which no row starts. */
    private static final byte[] MARKER = {(byte) 0x80, 0};

    private static final int LABEL_OFFSET = MARKER.length + Integer.BYTES;

    private RowStub() {}

    /** Returns {@code row}, or its stub if it is large. */
    public static byte[] toCachedForm(byte[] row) {
        if (row.length <= MAX_CACHED_ROW_BYTES) {
            return row;
        }
        ByteWriter stub = startMarkedValue();
        stub.writeInt(row.length);
        stub.writeRaw(row, 0, VertexRow.open(Slice.of(row)).getFieldEnd());
        return stub.toByteArray();
    }

    /** Starts a value that {@link #isMarked} tells from a row. */
    static ByteWriter startMarkedValue() {
        ByteWriter writer = new ByteWriter();
        writer.writeRaw(MARKER);
        return writer;
    }

    public static boolean isMarked(Slice value) {
        return value.length() >= MARKER.length
                && value.array()[value.offset()] == MARKER[0]
                && value.array()[value.offset() + 1] == MARKER[1];
    }

    static Slice skipMarker(Slice value) {
        return value.skip(MARKER.length);
    }

    /** Returns the length of the row whose cached form is {@code value}. */
    public static int getRowLength(Slice value) {
        return isMarked(value) ? skipMarker(value).newReader().readInt() : value.length();
    }

    /** Returns a row with at least the label of the row whose cached form is {@code value}. */
    public static Slice getLabelRow(Slice value) {
        return isMarked(value) ? value.skip(LABEL_OFFSET) : value;
    }
}
