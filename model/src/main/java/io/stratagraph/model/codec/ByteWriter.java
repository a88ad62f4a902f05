package io.stratagraph.model.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Appends to a growing byte array. Fixed-width integers are big-endian; variable-width integers are LEB128. */
public final class ByteWriter {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_VAR_LONG_BYTES = 10;

    /** Without them, the few bytes that follow a large array would double the buffer. */
    private static final int SPARE_BYTES = 32;

    private byte[] buffer;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    public void writeByte(int value) {
        ensureCapacity(1);
        buffer[size++] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    /** Writes the low 16 bits of {@code value}. */
    public void writeShort(int value) {
        ensureCapacity(Short.BYTES);
        SHORT.set(buffer, size, (short) value);
        size += Short.BYTES;
    }

    public void writeInt(int value) {
        ensureCapacity(Integer.BYTES);
        INT.set(buffer, size, value);
        size += Integer.BYTES;
    }

    /** Overwrites four bytes that were written before, such as a length prefix. */
    public void setInt(int offset, int value) {
        INT.set(buffer, offset, value);
    }

    public void writeLong(long value) {
        ensureCapacity(Long.BYTES);
        LONG.set(buffer, size, value);
        size += Long.BYTES;
    }

    public void writeDouble(double value) {
        writeLong(Double.doubleToLongBits(value));
    }

    /** Writes any int; a negative one takes five bytes. */
    public void writeVarInt(int value) {
        if ((value & ~0x7F) == 0) {
            writeByte(value);
        } else {
            writeVarLong(Integer.toUnsignedLong(value));
        }
    }

    /** Writes any long; a negative one takes ten bytes. */
    public void writeVarLong(long value) {
        ensureCapacity(MAX_VAR_LONG_BYTES);
        byte[] bytes = buffer;
        int position = size;
        while ((value & ~0x7FL) != 0) {
            bytes[position++] = (byte) (value | 0x80);
            value >>>= 7;
        }
        bytes[position] = (byte) value;
        size = position + 1;
    }

    /** Writes a long in zigzag form, which keeps small negative values short. */
    public void writeSignedVarLong(long value) {
        writeVarLong((value << 1) ^ (value >> 63));
    }

    /** Writes the length and then the bytes. */
    public void writeBytes(byte[] bytes) {
        writeVarInt(bytes.length);
        writeRaw(bytes);
    }

    /** Writes the length in bytes and then the UTF-8 form. */
    public void writeString(String value) {
        writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public void writeRaw(byte[] bytes) {
        writeRaw(bytes, 0, bytes.length);
    }

    public void writeRaw(byte[] bytes, int offset, int length) {
        ensureCapacity(length);
        if (length >= 0
                && length <= Long.BYTES
                && size <= buffer.length - Long.BYTES
                && offset <= bytes.length - Long.BYTES) {
            // One load and one store instead of a call. The bytes past the new size are not part of the content.
            LONG.set(buffer, size, (long) LONG.get(bytes, offset));
        } else {
            System.arraycopy(bytes, offset, buffer, size, length);
        }
        size += length;
    }

    public <T> void writeList(List<T> values, Codec<T> elementCodec) {
        writeVarInt(values.size());
        if (values.isEmpty()) {
            return;
        }
        for (T value : values) {
            elementCodec.encode(this, value);
        }
    }

    public int getSize() {
        return size;
    }

    /** Returns the backing array, which is valid up to {@link #getSize} and until the next write. */
    public byte[] getBuffer() {
        return buffer;
    }

    /** Discards the bytes from offset {@code newSize} on. */
    public void truncate(int newSize) {
        size = Objects.checkIndex(newSize, size + 1);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    private void ensureCapacity(int byteCount) {
        if (byteCount > buffer.length - size) {
            growBuffer(byteCount);
        }
    }

    /** Apart from {@link #ensureCapacity}, whose compiled code would otherwise be too large to be inlined. */
    private void growBuffer(int byteCount) {
        buffer = Arrays.copyOf(
                buffer, Math.max(Math.addExact(Math.addExact(size, byteCount), SPARE_BYTES), buffer.length * 2));
    }
}
