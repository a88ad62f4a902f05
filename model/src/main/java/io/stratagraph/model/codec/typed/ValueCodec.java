package io.stratagraph.model.codec.typed;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a property value as a tag byte and a payload. A value keeps its Java type, except that every list, set and map
 * decodes to the insertion-ordered JDK class. A {@link BulkSet} has repetitions, and so decodes to a list.
 * Collections may contain null; a value itself is never null.
 */
public final class ValueCodec implements Codec<Object> {
    public static final ValueCodec INSTANCE = new ValueCodec();
    public static final int MAX_NESTING_DEPTH = 64;

    public static final int FALSE = 0;
    public static final int TRUE = 1;
    public static final int INT = 2;
    public static final int LONG = 3;
    public static final int DOUBLE = 4;
    private static final int STRING = 5;
    private static final int BYTE = 6;
    private static final int SHORT = 7;
    private static final int FLOAT = 8;
    private static final int BIG_INTEGER = 9;
    private static final int BIG_DECIMAL = 10;
    private static final int CHARACTER = 11;
    private static final int UUID_VALUE = 12;
    public static final int DATE_TIME = 13;
    private static final int DATE = 14;
    private static final int DURATION = 15;
    private static final int BINARY = 16;
    private static final int LIST = 17;
    private static final int SET = 18;
    private static final int MAP = 19;
    private static final int NULL = 20;

    private ValueCodec() {}

    /** Throws {@code INVALID_REQUEST} for a value that cannot be stored. */
    @Override
    public void encode(ByteWriter writer, Object value) {
        writeValue(writer, value, 0, Integer.MAX_VALUE);
    }

    /** Like {@link #toBytes}, but returns null, without encoding the rest, once the result exceeds {@code maxByteCount}. */
    public static byte @Nullable [] tryEncodeValue(Object value, int maxByteCount) {
        ByteWriter writer = new ByteWriter();
        writeValue(writer, value, 0, maxByteCount);
        return writer.getSize() > maxByteCount ? null : writer.toByteArray();
    }

    @Override
    public Object decode(ByteReader reader) {
        Object value = readValue(reader, 0);
        if (value == null) {
            throw new MalformedDataException("Null value at position=" + reader.getPosition());
        }
        return value;
    }

    /** Advances {@code reader} past one value. The common types allocate nothing. */
    public static void skipValue(ByteReader reader) {
        skipPayload(reader, reader.readByte());
    }

    private static void skipPayload(ByteReader reader, int tag) {
        switch (tag) {
            case FALSE, TRUE -> {}
            case INT, LONG, DATE -> reader.readSignedVarLong();
            case DOUBLE -> reader.skip(Double.BYTES);
            case STRING, BINARY -> reader.skip(reader.readVarInt());
            default -> readPayload(reader, tag, 0);
        }
    }

    /** Advances {@code reader} past a value that is no collection, map or binary data. Otherwise it returns false, at any position. */
    public static boolean trySkipScalar(ByteReader reader) {
        int tag = reader.readByte();
        if (tag >= BINARY) {
            return false;
        }
        skipPayload(reader, tag);
        return true;
    }

    /** Advances {@code reader} to the UTF-8 bytes of the next value and returns their count, or returns -1 if that is no string. */
    public static int tryReadStringLength(ByteReader reader) {
        if (!reader.hasRemaining() || reader.getBuffer()[reader.getPosition()] != STRING) {
            return -1;
        }
        reader.skip(1);
        return reader.readVarInt();
    }

    @SuppressWarnings("JavaUtilDate") // 3.7 drivers send Date and expect it back.
    private static void writeValue(ByteWriter writer, @Nullable Object value, int depth, int maxSize) {
        if (depth > MAX_NESTING_DEPTH) {
            throw StratagraphException.invalidRequest("A value is nested deeper than maxDepth=" + MAX_NESTING_DEPTH);
        }
        switch (value) {
            case null -> writer.writeByte(NULL);
            case Long number -> writeTag(writer, LONG).writeSignedVarLong(number);
            case String text -> writeTag(writer, STRING).writeString(UnicodeText.requireWellFormed(text));
            case Boolean flag -> writer.writeByte(flag ? TRUE : FALSE);
            case Integer number -> writeTag(writer, INT).writeSignedVarLong(number);
            case Double number -> writeTag(writer, DOUBLE).writeDouble(number);
            case Byte number -> writeTag(writer, BYTE).writeByte(number);
            case Short number -> writeTag(writer, SHORT).writeSignedVarLong(number);
            case Float number -> writeTag(writer, FLOAT).writeInt(Float.floatToIntBits(number));
            case BigInteger number -> writeTag(writer, BIG_INTEGER).writeBytes(number.toByteArray());
            case BigDecimal number -> {
                writeTag(writer, BIG_DECIMAL).writeBytes(number.unscaledValue().toByteArray());
                writer.writeSignedVarLong(number.scale());
            }
            case Character character -> writeTag(writer, CHARACTER).writeVarInt(character);
            case UUID uuid -> {
                writeTag(writer, UUID_VALUE).writeLong(uuid.getMostSignificantBits());
                writer.writeLong(uuid.getLeastSignificantBits());
            }
            case OffsetDateTime dateTime -> {
                writeTag(writer, DATE_TIME).writeSignedVarLong(dateTime.toEpochSecond());
                writer.writeVarInt(dateTime.getNano());
                writer.writeSignedVarLong(dateTime.getOffset().getTotalSeconds());
            }
            case Date date -> writeTag(writer, DATE).writeSignedVarLong(date.getTime());
            case Duration duration -> {
                writeTag(writer, DURATION).writeSignedVarLong(duration.toSeconds());
                writer.writeVarInt(duration.toNanosPart());
            }
            case ByteBuffer buffer -> {
                byte[] bytes = new byte[buffer.remaining()];
                buffer.duplicate().get(bytes);
                writeTag(writer, BINARY).writeBytes(bytes);
            }
            case Collection<?> elements -> {
                boolean isSet = elements instanceof Set && !(elements instanceof BulkSet);
                writeTag(writer, isSet ? SET : LIST).writeVarInt(elements.size());
                for (Iterator<?> rest = elements.iterator(); rest.hasNext() && writer.getSize() <= maxSize; ) {
                    writeValue(writer, rest.next(), depth + 1, maxSize);
                }
            }
            case Map<?, ?> map -> {
                writeTag(writer, MAP).writeVarInt(map.size());
                map.forEach((key, element) -> {
                    if (writer.getSize() <= maxSize) {
                        writeValue(writer, key, depth + 1, maxSize);
                        writeValue(writer, element, depth + 1, maxSize);
                    }
                });
            }
            default ->
                throw StratagraphException.invalidRequest("A property cannot hold a value of type="
                        + value.getClass().getSimpleName());
        }
    }

    private static ByteWriter writeTag(ByteWriter writer, int tag) {
        writer.writeByte(tag);
        return writer;
    }

    private static @Nullable Object readValue(ByteReader reader, int depth) {
        if (depth > MAX_NESTING_DEPTH) {
            throw new MalformedDataException("A value is nested deeper than maxDepth=" + MAX_NESTING_DEPTH);
        }
        int tag = reader.readByte();
        // The most frequent types bypass the switch, which is too large to inline.
        if (tag == LONG) {
            return reader.readSignedVarLong();
        }
        return tag == DOUBLE ? (Object) reader.readDouble() : readPayload(reader, tag, depth);
    }

    private static @Nullable Object readPayload(ByteReader reader, int tag, int depth) {
        return switch (tag) {
            case FALSE -> false;
            case TRUE -> true;
            case INT -> (int) reader.readSignedVarLong();
            case LONG -> reader.readSignedVarLong();
            case DOUBLE -> reader.readDouble();
            case STRING -> reader.readString();
            case BYTE -> (byte) reader.readByte();
            case SHORT -> (short) reader.readSignedVarLong();
            case FLOAT -> Float.intBitsToFloat(reader.readInt());
            case BIG_INTEGER -> new BigInteger(reader.readBytes());
            case BIG_DECIMAL -> new BigDecimal(new BigInteger(reader.readBytes()), (int) reader.readSignedVarLong());
            case CHARACTER -> (char) reader.readVarInt();
            case UUID_VALUE -> new UUID(reader.readLong(), reader.readLong());
            case DATE_TIME ->
                Instant.ofEpochSecond(reader.readSignedVarLong(), reader.readVarInt())
                        .atOffset(ZoneOffset.ofTotalSeconds((int) reader.readSignedVarLong()));
            case DATE -> Date.from(Instant.ofEpochMilli(reader.readSignedVarLong()));
            case DURATION -> Duration.ofSeconds(reader.readSignedVarLong(), reader.readVarInt());
            case BINARY -> ByteBuffer.wrap(reader.readBytes());
            case LIST -> readElements(reader, new ArrayList<>(), depth);
            case SET -> readElements(reader, new LinkedHashSet<>(), depth);
            case MAP -> {
                Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
                for (int remaining = reader.readCount(); remaining > 0; remaining--) {
                    map.put(readValue(reader, depth + 1), readValue(reader, depth + 1));
                }
                yield map;
            }
            case NULL -> null;
            default -> throw new MalformedDataException("Unknown value tag=" + tag);
        };
    }

    private static Object readElements(ByteReader reader, Collection<@Nullable Object> elements, int depth) {
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            elements.add(readValue(reader, depth + 1));
        }
        return elements;
    }
}
