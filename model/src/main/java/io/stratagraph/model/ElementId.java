package io.stratagraph.model;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.jspecify.annotations.Nullable;

/**
 * The id of a vertex, or the supplied id of an edge: an integer or a string.
 *
 * <p>The encoding is prefix-free and its unsigned byte order equals {@link #compareTo}, so it can be part of a key. The
 * first byte is 0 for a negative integer (8 bytes follow), 1 + n for a non-negative integer of n big-endian bytes, or 10
 * for a string (its length and UTF-8 bytes follow).
 */
public final class ElementId implements Comparable<ElementId> {
    public static final int MAX_STRING_BYTES = 1024;
    public static final Codec<ElementId> CODEC = Codec.of((writer, id) -> id.writeTo(writer), ElementId::readFrom);

    private static final int NEGATIVE_TAG = 0;
    private static final int ZERO_TAG = 1;
    static final int STRING_TAG = 10;

    /** The integer, or the hash of {@code utf8} when that is not null. */
    final long bits;

    final byte @Nullable [] utf8;

    ElementId(long bits, byte @Nullable [] utf8) {
        this.bits = bits;
        this.utf8 = utf8;
    }

    public static ElementId of(long value) {
        return new ElementId(value, null);
    }

    public static ElementId of(String value) {
        byte[] utf8 = UnicodeText.requireWellFormed(value).getBytes(StandardCharsets.UTF_8);
        if (utf8.length > MAX_STRING_BYTES) {
            throw StratagraphException.invalidRequest(
                    "An id of byteCount=%d exceeds maxBytes=%d".formatted(utf8.length, MAX_STRING_BYTES));
        }
        return fromUtf8(utf8);
    }

    /** Returns an id that is encoded and ordered like a string, for {@code bytes} of any length that need not be text. */
    public static ElementId ofBytes(byte[] bytes) {
        return fromUtf8(bytes);
    }

    /** Returns the bytes of an id that is no integer. The caller must not modify them. */
    public byte[] getBytes() {
        return Objects.requireNonNull(utf8);
    }

    /** Converts a string or a number that equals a long; returns null for any other value, which no element has as id. */
    public static @Nullable ElementId tryConvert(@Nullable Object value) {
        return switch (value) {
            case ElementId id -> id;
            case Long number -> of(number);
            case Integer number -> of(number);
            case String text -> of(text);
            case Number number -> equalsLongValue(number) ? of(number.longValue()) : null;
            case null, default -> null;
        };
    }

    /** TinkerPop alone tells -0.0 from 0. */
    private static boolean equalsLongValue(Number number) {
        return Compare.eq.test(number, number.longValue()) || number.equals(-0.0) || number.equals(-0.0f);
    }

    private static ElementId fromUtf8(byte[] utf8) {
        return new ElementId(Slots.hash(utf8, 0, utf8.length), utf8);
    }

    public static ElementId readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return tag == STRING_TAG ? fromUtf8(reader.readBytes()) : of(readInteger(reader, tag));
    }

    /** Returns the {@link #getHash} of the next id without allocating. */
    public static long readHash(ByteReader reader) {
        int tag = reader.readByte();
        if (tag != STRING_TAG) {
            return Slots.hash(readInteger(reader, tag));
        }
        int length = reader.readVarInt();
        return Slots.hash(reader.getBuffer(), reader.skip(length), length);
    }

    /** Reads {@code count} ids. Unlike {@link ByteReader#readList}, it makes no virtual call per id. */
    public static List<ElementId> readList(ByteReader reader, int count) {
        List<ElementId> ids = new ArrayList<>(Math.min(count, reader.getRemaining()));
        for (int index = 0; index < count; index++) {
            ids.add(readFrom(reader));
        }
        return ids;
    }

    /** Advances {@code reader} past one id without allocating. */
    public static void skip(ByteReader reader) {
        int tag = reader.readByte();
        reader.skip(tag == STRING_TAG ? reader.readVarInt() : getIntegerByteCount(tag));
    }

    /** Reads the integer that follows {@code tag}. */
    static long readInteger(ByteReader reader, int tag) {
        return reader.readBigEndian(getIntegerByteCount(tag));
    }

    /** Like the other overload, for the integer that follows its {@code tag} at {@code offset}. */
    static long readInteger(byte[] bytes, int offset, int tag) {
        return ByteReader.decodeBigEndian(bytes, offset, getIntegerByteCount(tag));
    }

    private static int getIntegerByteCount(int tag) {
        if (tag > STRING_TAG) {
            throw new MalformedDataException("Unknown id tag=" + tag);
        }
        return tag == NEGATIVE_TAG ? Long.BYTES : tag - ZERO_TAG;
    }

    public void writeTo(ByteWriter writer) {
        if (utf8 == null) {
            writeInteger(writer, bits);
        } else {
            writeString(writer, utf8, 0, utf8.length);
        }
    }

    static void writeString(ByteWriter writer, byte[] utf8, int offset, int length) {
        writer.writeByte(STRING_TAG);
        writer.writeVarInt(length);
        writer.writeRaw(utf8, offset, length);
    }

    static void writeInteger(ByteWriter writer, long bits) {
        int byteCount = Long.BYTES - Long.numberOfLeadingZeros(bits) / 8;
        writer.writeByte(bits < 0 ? NEGATIVE_TAG : ZERO_TAG + byteCount);
        int end = writer.getSize() + byteCount;
        writer.writeLong(bits << (Long.SIZE - 8 * byteCount));
        writer.truncate(end);
    }

    /** Returns the size of the id's value, without the tag and length of its encoding. */
    public int getByteCount() {
        return utf8 == null ? Long.BYTES : utf8.length;
    }

    public boolean isString() {
        return utf8 != null;
    }

    /** Returns the integer; the id must not be a string. */
    public long getLong() {
        return bits;
    }

    /** Returns the {@code Long} or {@code String} that a client sees. */
    public Object toValue() {
        return utf8 == null ? (Object) bits : new String(utf8, StandardCharsets.UTF_8);
    }

    /** Returns a hash whose top bits are the slot. */
    public long getHash() {
        return utf8 == null ? Slots.hash(bits) : bits;
    }

    public int getSlot() {
        return Slots.getSlot(getHash());
    }

    @Override
    public int compareTo(ElementId other) {
        if (utf8 == null || other.utf8 == null) {
            int order = Boolean.compare(isString(), other.isString());
            return order != 0 ? order : Long.compare(bits, other.bits);
        }
        return utf8.length == other.utf8.length
                ? Arrays.compareUnsigned(utf8, other.utf8)
                : Arrays.compareUnsigned(CODEC.toBytes(this), CODEC.toBytes(other));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ElementId id && bits == id.bits && Arrays.equals(utf8, id.utf8);
    }

    @Override
    public int hashCode() {
        return (int) getHash();
    }

    @Override
    public String toString() {
        return toValue().toString();
    }
}
