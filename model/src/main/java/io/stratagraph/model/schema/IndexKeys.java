package io.stratagraph.model.schema;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.MalformedDataException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The byte format of index keys: a tag byte and a payload. It is stored in postings, intent records and unique claims.
 *
 * <p>Invariants: no key is a prefix of another, so a suffix never changes their order; and the unsigned byte order of
 * two keys with one tag is the Gremlin order of their values.
 */
public final class IndexKeys {
    /** The property has several values. Lets a search intersect conditions that different values could satisfy. */
    public static final int MULTI_VALUED = 0x01;
    /** The property has a value that does not fit the index's type, written before the index was added. */
    public static final int TYPE_MISMATCH = 0x02;

    /** Within a {@link #COMPOSITE} key, a component that the element lacks. */
    public static final int ABSENT = 0x03;

    public static final int BOOLEAN = 0x10;
    public static final int LONG = 0x11;
    public static final int DOUBLE = 0x12;
    public static final int DATE_TIME = 0x13;
    public static final int STRING = 0x14;
    /** A {@code java.util.Date} in {@link KeyFormat#LITERAL}. */
    public static final int DATE = 0x15;

    /** One byte with the number of components follows, and then the key of each. */
    public static final int COMPOSITE = 0x16;

    /** Tags from here on mark terms that are derived from a value. */
    public static final int IPV4 = 0x20;

    public static final int IPV6 = 0x21;
    public static final int WORD = 0x22;

    private static final int COMPOSITE_HEADER_LENGTH = 2;
    private static final int STRING_TERMINATOR = 0;
    private static final int MAX_ONE_BYTE_CHAR = 0x7E;
    private static final int MAX_TWO_BYTE_CHAR = 0x1FFF;
    private static final int TWO_BYTE_MARK = 0x80;
    private static final int THREE_BYTE_MARK = 0xC0;

    private IndexKeys() {}

    /** Returns the key that consists of {@code tag} alone, which is also the prefix of every key with that tag. */
    public static byte[] encodeTag(int tag) {
        return new byte[] {(byte) tag};
    }

    public static byte[] encodeBoolean(boolean value) {
        return new byte[] {BOOLEAN, (byte) (value ? 1 : 0)};
    }

    public static byte[] encodeLong(long value) {
        return startKey(LONG, value, Long.BYTES).getBuffer();
    }

    /** Orders as {@link Double#compare} does: -0.0 before 0.0, and NaN last. */
    public static byte[] encodeDouble(double value) {
        long bits = Double.doubleToLongBits(value);
        return startKey(DOUBLE, bits < 0 ? bits ^ Long.MAX_VALUE : bits, Long.BYTES)
                .getBuffer();
    }

    /** Orders by instant and then by offset. */
    public static byte[] encodeDateTime(Instant instant, ZoneOffset offset) {
        ByteWriter writer = writeInstant(instant);
        writer.writeInt(offset.getTotalSeconds() ^ Integer.MIN_VALUE);
        return writer.getBuffer();
    }

    /** Returns the bytes with which exactly the {@link #DATE_TIME} keys of {@code instant} begin. */
    public static byte[] encodeInstantPrefix(Instant instant) {
        return writeInstant(instant).toByteArray();
    }

    /** Decodes the {@link #DATE_TIME} or {@link #DATE} key with which {@code bytes} begin. */
    public static Instant decodeInstant(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return reader.readByte() == DATE
                ? Instant.ofEpochMilli(reader.readLong() ^ Long.MIN_VALUE)
                : Instant.ofEpochSecond(reader.readLong() ^ Long.MIN_VALUE, reader.readInt());
    }

    public static byte[] encodeDate(long epochMillis) {
        return startKey(DATE, epochMillis, Long.BYTES).getBuffer();
    }

    /** Encodes the 4 or 16 bytes of an IP address. */
    public static byte[] encodeAddress(byte[] address) {
        ByteWriter writer = new ByteWriter(1 + address.length);
        writer.writeByte(address.length == Integer.BYTES ? IPV4 : IPV6);
        writer.writeRaw(address);
        return writer.getBuffer();
    }

    /** Encodes a {@link #STRING} or a {@link #WORD}. */
    public static byte[] encodeString(int tag, String value) {
        ByteWriter writer = writeChars(tag, value);
        writer.writeByte(STRING_TERMINATOR);
        return writer.toByteArray();
    }

    /** Returns the bytes with which exactly the keys of the strings that start with {@code prefix} begin. */
    public static byte[] encodeStringPrefix(int tag, String prefix) {
        return writeChars(tag, prefix).toByteArray();
    }

    /** Decodes the {@link #STRING} or {@link #WORD} key with which {@code bytes} begin. */
    public static String decodeString(byte[] bytes) {
        StringBuilder value = new StringBuilder();
        int position = 1;
        while (bytes[position] != STRING_TERMINATOR) {
            int first = bytes[position++] & 0xFF;
            if (first < TWO_BYTE_MARK) {
                value.append((char) (first - 1));
                continue;
            }
            int unit = first & 0x3F;
            for (int remaining = first < THREE_BYTE_MARK ? 1 : 2; remaining > 0; remaining--) {
                unit = unit << 7 | (bytes[position++] & 0x7F);
            }
            value.append((char) unit);
        }
        return value.toString();
    }

    /** Returns the bytes with which exactly the keys of {@code componentCount} components that start with {@code leadingKeys} begin. */
    public static byte[] encodeComposite(int componentCount, List<byte[]> leadingKeys) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(COMPOSITE);
        writer.writeByte(componentCount);
        leadingKeys.forEach(writer::writeRaw);
        return writer.toByteArray();
    }

    /** Returns the keys of the components of the {@link #COMPOSITE} key with which {@code bytes} begin. */
    static List<byte[]> splitComposite(byte[] bytes) {
        List<byte[]> keys = new ArrayList<>(bytes[1]);
        for (int start = COMPOSITE_HEADER_LENGTH; keys.size() < bytes[1]; start += keys.getLast().length) {
            keys.add(Arrays.copyOfRange(bytes, start, findKeyEnd(bytes, start)));
        }
        return keys;
    }

    /** Returns the length of the key with which {@code bytes} begin. */
    public static int getKeyLength(byte[] bytes) {
        return findKeyEnd(bytes, 0);
    }

    private static int findKeyEnd(byte[] bytes, int start) {
        return switch (bytes[start]) {
            case MULTI_VALUED, TYPE_MISMATCH, ABSENT -> start + 1;
            case BOOLEAN -> start + 2;
            case IPV4 -> start + 1 + Integer.BYTES;
            case LONG, DOUBLE, DATE -> start + 1 + Long.BYTES;
            case DATE_TIME, IPV6 -> start + 1 + 2 * Long.BYTES;
            case STRING, WORD -> {
                int position = start + 1;
                while (bytes[position] != STRING_TERMINATOR) {
                    position++;
                }
                yield position + 1;
            }
            case COMPOSITE -> {
                int position = start + COMPOSITE_HEADER_LENGTH;
                for (int remaining = bytes[start + 1]; remaining > 0; remaining--) {
                    position = findKeyEnd(bytes, position);
                }
                yield position;
            }
            default -> throw new MalformedDataException("Unknown index key tag=" + bytes[start]);
        };
    }

    private static ByteWriter writeInstant(Instant instant) {
        ByteWriter writer = startKey(DATE_TIME, instant.getEpochSecond(), 2 * Long.BYTES);
        writer.writeInt(instant.getNano());
        return writer;
    }

    private static ByteWriter startKey(int tag, long signedValue, int payloadLength) {
        ByteWriter writer = new ByteWriter(1 + payloadLength);
        writer.writeByte(tag);
        writer.writeLong(signedValue ^ Long.MIN_VALUE);
        return writer;
    }

    /** Gremlin orders strings by UTF-16 code unit, which UTF-8 does not preserve. No byte written here is zero. */
    private static ByteWriter writeChars(int tag, String value) {
        ByteWriter writer = new ByteWriter(value.length() + 2);
        writer.writeByte(tag);
        for (int i = 0; i < value.length(); i++) {
            char unit = value.charAt(i);
            if (unit <= MAX_ONE_BYTE_CHAR) {
                writer.writeByte(unit + 1);
            } else if (unit <= MAX_TWO_BYTE_CHAR) {
                writer.writeByte(TWO_BYTE_MARK | unit >> 7);
                writer.writeByte(0x80 | unit);
            } else {
                writer.writeByte(THREE_BYTE_MARK | unit >> 14);
                writer.writeByte(0x80 | unit >> 7);
                writer.writeByte(0x80 | unit);
            }
        }
        return writer;
    }
}
