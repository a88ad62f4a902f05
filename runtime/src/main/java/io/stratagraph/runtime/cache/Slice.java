package io.stratagraph.runtime.cache;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A range of a byte array. A slice that points into the {@link ReadCache} is valid until the next cache operation. */
public record Slice(byte[] array, int offset, int length) {
    public static final Slice EMPTY = of(new byte[0]);

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    public static Slice of(byte[] array) {
        return new Slice(array, 0, array.length);
    }

    public static byte[] emptyIfNull(byte @Nullable [] array) {
        return array == null ? EMPTY.array : array;
    }

    /** Returns the current contents of {@code writer} without a copy. */
    public static Slice of(ByteWriter writer) {
        return new Slice(writer.getBuffer(), 0, writer.getSize());
    }

    /** Reads a length and returns that many following bytes without a copy. */
    public static Slice read(ByteReader reader) {
        int length = reader.readVarInt();
        return new Slice(reader.getBuffer(), reader.skip(length), length);
    }

    /** Compares in unsigned lexicographic order. */
    public static int compare(Slice left, Slice right) {
        if (left.length >= Long.BYTES && right.length >= Long.BYTES) {
            // Most keys differ within one word, and the general comparison costs several times as much.
            long leftWord = (long) LONG.get(left.array, left.offset);
            long rightWord = (long) LONG.get(right.array, right.offset);
            if (leftWord != rightWord) {
                return Long.compareUnsigned(leftWord, rightWord);
            }
        }
        return Arrays.compareUnsigned(
                left.array,
                left.offset,
                left.offset + left.length,
                right.array,
                right.offset,
                right.offset + right.length);
    }

    public boolean isEmpty() {
        return length == 0;
    }

    public Slice skip(int byteCount) {
        return new Slice(array, offset + byteCount, length - byteCount);
    }

    /** Like {@link #toByteArray}, without a copy if this is a whole array. The caller must not modify the result. */
    public byte[] toSharedArray() {
        return length == array.length ? array : toByteArray();
    }

    public ByteReader newReader() {
        return new ByteReader(array, offset, length);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeRaw(array, offset, length);
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }
}
