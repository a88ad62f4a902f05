package io.stratagraph.model.value;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/**
 * The Java types by which an edge list can be sorted, each with a lossless, prefix-free key encoding in <b>descending</b>
 * value order, so that the newest edges come first. A list holds values of one type, which makes key order agree with
 * Gremlin's order. Equal values with different keys, such as both zeros or the offsets of an instant, are adjacent.
 * The ordinal is part of the stored format.
 */
@SuppressWarnings("JavaUtilDate") // 3.7 drivers send Date.
public enum OrderType {
    /** The label has no order, or the edge has no value of a type below. */
    NONE,
    LONG,
    INTEGER,
    DOUBLE,
    STRING,
    DATE_TIME,
    DATE;

    private static final OrderType[] VALUES = values();
    private static final int MAX_STRING_LENGTH = 256;
    private static final int STRING_END = 0xFF;
    private static final int WIDE_CHARACTER = 0x7F;
    private static final int NEGATIVE_LENGTH_BASE = 0x80;

    public static OrderType fromOrdinal(int ordinal) {
        return VALUES[ordinal];
    }

    public static OrderType of(@Nullable Object value) {
        return switch (value) {
            case Long _ -> LONG;
            case Integer _ -> INTEGER;
            case Double number when !number.isNaN() -> DOUBLE;
            case String text when text.length() <= MAX_STRING_LENGTH -> STRING;
            case OffsetDateTime _ -> DATE_TIME;
            case Date _ -> DATE;
            case null, default -> NONE;
        };
    }

    /** Compares two values, or nulls, in the order in which storage keeps their edges: by type, and then by key. */
    public static int compareKeys(@Nullable Object left, @Nullable Object right) {
        if (left instanceof Long first && right instanceof Long second) {
            return Long.compare(second, first);
        }
        OrderType type = of(left);
        if (left == null || right == null || type != of(right)) {
            return type.compareTo(of(right));
        }
        return Arrays.compareUnsigned(type.toKey(left), type.toKey(right));
    }

    private byte[] toKey(Object value) {
        ByteWriter writer = new ByteWriter(16);
        encode(writer, value);
        return writer.toByteArray();
    }

    public void encode(ByteWriter writer, Object value) {
        switch (this) {
            case NONE -> {}
            case LONG, INTEGER -> writeDescending(writer, ((Number) value).longValue());
            case DOUBLE -> writer.writeLong(toggleDoubleBits(Double.doubleToLongBits((Double) value)));
            case STRING -> writeString(writer, (String) value);
            case DATE_TIME -> {
                OffsetDateTime dateTime = (OffsetDateTime) value;
                writeInstant(writer, dateTime.toInstant());
                writeDescending(writer, dateTime.getOffset().getTotalSeconds());
            }
            case DATE -> writeDescending(writer, ((Date) value).getTime());
        }
    }

    @Nullable
    public Object decode(ByteReader reader) {
        return switch (this) {
            case NONE -> null;
            case LONG -> readDescending(reader);
            case INTEGER -> (int) readDescending(reader);
            case DOUBLE -> Double.longBitsToDouble(toggleDoubleBits(reader.readLong()));
            case STRING -> readString(reader);
            case DATE_TIME ->
                Instant.ofEpochSecond(readDescending(reader), readDescending(reader))
                        .atOffset(ZoneOffset.ofTotalSeconds((int) readDescending(reader)));
            case DATE -> new Date(readDescending(reader));
        };
    }

    /**
     * Returns a key prefix whose value is at or beyond every value of this type that compares equal to {@code operand}:
     * above them if {@code upper}, else below them. Returns null if there is no such bound. Gremlin rounds when it
     * compares numbers of different types, so the caller still applies the predicate.
     */
    public byte @Nullable [] encodeBound(Object operand, boolean upper) {
        ByteWriter writer = new ByteWriter(16);
        switch (operand) {
            case Long _, Integer _ when this == LONG || this == INTEGER -> encode(writer, operand);
            case Number number
            when this == LONG || this == INTEGER || this == DOUBLE -> {
                double error = number instanceof Float ? Math.ulp(number.floatValue()) : Math.ulp(number.doubleValue());
                double bound = number.doubleValue() + (upper ? 2 : -2) * error;
                if (!Double.isFinite(bound)) {
                    return null;
                }
                double wholeBound = upper ? Math.ceil(bound) : Math.floor(bound);
                encode(writer, this == DOUBLE ? bound : wholeBound);
            }
            case OffsetDateTime _, Date _ when this == DATE_TIME -> writeInstant(writer, Dates.toInstant(operand));
            case String _ when this == STRING -> encode(writer, operand);
            case OffsetDateTime _, Date _
            when this == DATE -> writeDescending(writer, Dates.toSaturatedEpochMillis(operand));
            default -> {
                return null;
            }
        }
        return writer.toByteArray();
    }

    /** Maps the bits of a double to unsigned descending order, and back. */
    private static long toggleDoubleBits(long bits) {
        return bits < 0 ? bits : bits ^ Long.MAX_VALUE;
    }

    private static void writeInstant(ByteWriter writer, Instant instant) {
        writeDescending(writer, instant.getEpochSecond());
        writeDescending(writer, instant.getNano());
    }

    /** Writes a byte that holds the sign and the length, then the significant bytes of the complement. */
    private static void writeDescending(ByteWriter writer, long value) {
        int length = (Long.SIZE + 7 - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / Byte.SIZE;
        writer.writeByte(value < 0 ? NEGATIVE_LENGTH_BASE + length : NEGATIVE_LENGTH_BASE - 1 - length);
        for (int index = length - 1; index >= 0; index--) {
            writer.writeByte((int) (~value >> (index * Byte.SIZE)));
        }
    }

    private static long readDescending(ByteReader reader) {
        int header = reader.readByte();
        boolean negative = header >= NEGATIVE_LENGTH_BASE;
        int length = negative ? header - NEGATIVE_LENGTH_BASE : NEGATIVE_LENGTH_BASE - 1 - header;
        long complement = negative ? 0 : -1;
        for (int index = 0; index < length; index++) {
            complement = complement << Byte.SIZE | reader.readByte();
        }
        return ~complement;
    }

    /** Encodes UTF-16 code units, because {@link String#compareTo} compares those. */
    private static void writeString(ByteWriter writer, String text) {
        for (int index = 0; index < text.length(); index++) {
            char unit = text.charAt(index);
            if (unit < WIDE_CHARACTER) {
                writer.writeByte(STRING_END - 1 - unit);
            } else {
                writer.writeByte(WIDE_CHARACTER);
                writer.writeByte(~unit >> Byte.SIZE);
                writer.writeByte(~unit);
            }
        }
        writer.writeByte(STRING_END);
    }

    private static String readString(ByteReader reader) {
        StringBuilder text = new StringBuilder();
        for (int next = reader.readByte(); next != STRING_END; next = reader.readByte()) {
            int unit = next == WIDE_CHARACTER
                    ? ~(reader.readByte() << Byte.SIZE | reader.readByte())
                    : STRING_END - 1 - next;
            text.append((char) unit);
        }
        return text.toString();
    }
}
