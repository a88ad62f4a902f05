package io.stratagraph.model.codec;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads what {@link ByteWriter} wrote. A read past the limit throws {@link MalformedDataException}. */
public final class ByteReader {
    private static final long CONTINUATION_BITS = 0x8080808080808080L;

    private final byte[] buffer;
    private final int limit;
    private int position;

    public ByteReader(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public ByteReader(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Returns the next byte as a value from 0 to 255. */
    public int readByte() {
        return buffer[skip(1)] & 0xFF;
    }

    /** Reads a version byte, and throws {@link MalformedDataException} unless it is {@code expectedVersion}. */
    public void readFormatVersion(String formatName, int expectedVersion) {
        int version = readByte();
        if (version != expectedVersion) {
            throw new MalformedDataException("The %s has formatVersion=%d; this release reads only version %d"
                    .formatted(formatName, version, expectedVersion));
        }
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return (int) ByteWriter.INT.get(buffer, skip(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONG.get(buffer, skip(Long.BYTES));
    }

    public double readDouble() {
        return Double.longBitsToDouble(readLong());
    }

    public int readVarInt() {
        if (position < limit && buffer[position] >= 0) {
            return buffer[position++];
        }
        // The compiler does not inline a rare call, and one that took this reader would force it onto the heap.
        long endAndValue = decodeVarInt(buffer, position, limit);
        position = (int) (endAndValue >>> Integer.SIZE);
        return (int) endAndValue;
    }

    private static long decodeVarInt(byte[] buffer, int position, int limit) {
        ByteReader reader = new ByteReader(buffer, position, limit - position);
        long value = Integer.toUnsignedLong((int) reader.readVarLong());
        return (long) reader.position << Integer.SIZE | value;
    }

    public long readVarLong() {
        if (position <= limit - Long.BYTES) {
            long word = Long.reverseBytes((long) ByteWriter.LONG.get(buffer, position));
            long endBits = ~word & CONTINUATION_BITS;
            if (endBits != 0) {
                position += Long.numberOfTrailingZeros(endBits) / Byte.SIZE + 1;
                return joinGroups(word & (endBits ^ (endBits - 1)) & ~CONTINUATION_BITS);
            }
        }
        return readVarLongByBytes();
    }

    /** Concatenates the low 7 bits of each byte of {@code groups}. */
    private static long joinGroups(long groups) {
        long pairs = (groups & 0x007F007F007F007FL) | (groups & 0x7F007F007F007F00L) >>> 1;
        long quads = (pairs & 0x00003FFF00003FFFL) | (pairs & 0x3FFF00003FFF0000L) >>> 2;
        return (quads & 0x000000000FFFFFFFL) | (quads & 0x0FFFFFFF00000000L) >>> 4;
    }

    private long readVarLongByBytes() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedDataException("Variable-width integer at position=" + position + " exceeds 64 bits");
    }

    public long readSignedVarLong() {
        long zigzag = readVarLong();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** Reads a count of items that each take at least one byte, so the count is safe to allocate for. */
    public int readCount() {
        int count = readVarInt();
        checkRemaining(count);
        return count;
    }

    public byte[] readBytes() {
        return readRaw(readVarInt());
    }

    public String readString() {
        int length = readVarInt();
        return new String(buffer, skip(length), length, StandardCharsets.UTF_8);
    }

    /** Like {@link #readString}, for a string that is likely to recur. */
    public String readName() {
        int length = readVarInt();
        return StringCache.decode(buffer, skip(length), length);
    }

    /** Reads an unsigned big-endian integer of at most eight bytes. */
    public long readBigEndian(int byteCount) {
        return decodeBigEndian(buffer, skip(byteCount), byteCount);
    }

    /** Like {@link #readBigEndian}, at {@code start} of {@code bytes}. */
    public static long decodeBigEndian(byte[] bytes, int start, int byteCount) {
        if (byteCount > 0 && start <= bytes.length - Long.BYTES) {
            return (long) ByteWriter.LONG.get(bytes, start) >>> (Long.SIZE - Byte.SIZE * byteCount);
        }
        long value = 0;
        for (int offset = start; offset < start + byteCount; offset++) {
            value = value << Byte.SIZE | (bytes[offset] & 0xFF);
        }
        return value;
    }

    public byte[] readRaw(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(buffer, start, start + length);
    }

    public <T> List<T> readList(Codec<T> elementCodec) {
        int count = readCount();
        if (count == 0) {
            return List.of();
        }
        List<T> values = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            values.add(elementCodec.decode(this));
        }
        return values;
    }

    /** Advances by {@code length} bytes and returns the position before them. */
    public int skip(int length) {
        checkRemaining(length);
        int start = position;
        position += length;
        return start;
    }

    /** Returns a reader of the next {@code length} bytes, which shares this reader's array. */
    public ByteReader readSlice(int length) {
        return new ByteReader(buffer, skip(length), length);
    }

    public byte[] getBuffer() {
        return buffer;
    }

    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    private void checkRemaining(int length) {
        if (length < 0 || length > limit - position) {
            throw createOverrunError(length);
        }
    }

    private MalformedDataException createOverrunError(int length) {
        return new MalformedDataException(
                "Cannot read length=%d at position=%d with limit=%d".formatted(length, position, limit));
    }
}
