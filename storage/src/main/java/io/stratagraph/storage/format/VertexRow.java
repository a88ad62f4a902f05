package io.stratagraph.storage.format;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.storage.VertexResults;
import io.stratagraph.runtime.cache.Slice;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored value of a vertex: its label, then one field per property key. A field is {@code name | length << 1 |
 * hasVersion | version | values}. Properties written at creation have no version, because every later write is newer.
 *
 * <p>An instance is a cursor over fields.
 */
public final class VertexRow {
    private static final int VERSION_LENGTH = 2 * Long.BYTES;

    private final ByteReader reader;
    private int fieldOffset;
    private int nameEnd;
    private int valuesOffset;
    private boolean hasVersion;

    private VertexRow(ByteReader reader) {
        this.reader = reader;
    }

    /** Returns a cursor before the first field of {@code row}. */
    public static VertexRow open(Slice row) {
        ByteReader reader = row.newReader();
        NameDictionary.skip(reader);
        return new VertexRow(reader);
    }

    public static byte[] encode(VertexRecord vertex, NameDictionary names) {
        ByteWriter writer = new ByteWriter();
        writer.writeRaw(names.intern(vertex.label()));
        vertex.properties().forEach((key, values) -> writeField(writer, names.intern(key), null, values));
        return writer.toByteArray();
    }

    /** Returns how many bytes the names of {@code row} add when it is decoded, or 0 if all {@code names} are short. */
    public static long measureExpansion(byte[] row, NameDictionary names) {
        if (!names.hasLongName()) {
            return 0;
        }
        ByteReader reader = new ByteReader(row);
        long byteCount = names.measureExpansion(reader);
        for (VertexRow fields = new VertexRow(reader); fields.nextField(); ) {
            byteCount += names.measureExpansion(fields.newReaderAt(fields.fieldOffset));
        }
        return byteCount;
    }

    /** Returns a cursor before the first of {@code fields}, which have no label before them. */
    public static VertexRow openFields(byte[] fields) {
        return new VertexRow(new ByteReader(fields));
    }

    /** Decodes the label and the properties named in {@code keys}, or all of them if {@code keys} is null. */
    public static VertexRecord decode(ElementId id, Slice row, NameDictionary names, @Nullable List<String> keys) {
        ByteReader reader = row.newReader();
        String label = names.read(reader);
        if (keys != null && keys.isEmpty()) {
            return new VertexRecord(id, label, Map.of());
        }
        Map<String, List<PropertyValue>> properties = new LinkedHashMap<>();
        VertexRow fields = new VertexRow(reader);
        while (fields.nextField()) {
            String key = fields.readName(names);
            if (keys == null || keys.contains(key)) {
                properties.put(key, fields.decodeValues());
            }
        }
        return new VertexRecord(id, label, properties);
    }

    /** Like {@link #decode}, to the format of {@link VertexResults}. {@code keys} are encoded names. */
    public static void writeResult(Slice row, NameDictionary names, byte @Nullable [][] keys, ByteWriter output) {
        ByteReader reader = row.newReader();
        names.copyName(reader, output);
        VertexRow fields = new VertexRow(reader);
        while ((keys == null || keys.length > 0) && fields.nextField()) {
            if (keys == null || NameDictionary.isAcceptedAt(row.array(), fields.fieldOffset, keys)) {
                output.writeBoolean(true);
                names.copyName(fields.newReaderAt(fields.fieldOffset), output);
                output.writeRaw(row.array(), fields.valuesOffset, reader.getPosition() - fields.valuesOffset);
            }
        }
        output.writeBoolean(false);
    }

    /** Returns whether a field with one of the encoded {@code keys}, or any if that is null, was written after {@code timestamp}. */
    public static boolean hasFieldAfter(Slice row, byte @Nullable [][] keys, long timestamp) {
        for (VertexRow fields = open(row); (keys == null || keys.length > 0) && fields.nextField(); ) {
            if (fields.hasVersion
                    && (keys == null || NameDictionary.isAcceptedAt(row.array(), fields.fieldOffset, keys))
                    && fields.getVersion().commitTimestamp() > timestamp) {
                return true;
            }
        }
        return false;
    }

    /** Advances to the field with the encoded {@code name}, or to the end of the row. */
    public boolean findField(byte[] name) {
        while (nextField()) {
            if (NameDictionary.isNameAt(reader.getBuffer(), fieldOffset, name)) {
                return true;
            }
        }
        return false;
    }

    public String readName(NameDictionary names) {
        return names.read(newReaderAt(fieldOffset));
    }

    int getNameEnd() {
        return nameEnd;
    }

    public int getFieldOffset() {
        return fieldOffset;
    }

    public int getFieldEnd() {
        return reader.getPosition();
    }

    public Version getVersion() {
        return hasVersion ? Version.CODEC.decode(newReaderAt(valuesOffset - VERSION_LENGTH)) : Version.ZERO;
    }

    /** Returns a reader over the number of values and then each {@link PropertyValue}. */
    public ByteReader newValuesReader() {
        return newReaderAt(valuesOffset);
    }

    public List<PropertyValue> decodeValues() {
        return PropertyValue.readList(newValuesReader());
    }

    public boolean nextField() {
        if (!reader.hasRemaining()) {
            return false;
        }
        fieldOffset = reader.getPosition();
        NameDictionary.skip(reader);
        nameEnd = reader.getPosition();
        int header = reader.readVarInt();
        hasVersion = (header & 1) != 0;
        reader.skip(hasVersion ? VERSION_LENGTH : 0);
        valuesOffset = reader.skip(header >>> 1);
        return true;
    }

    private ByteReader newReaderAt(int offset) {
        return new ByteReader(reader.getBuffer(), offset, reader.getPosition() - offset);
    }

    public static void writeField(
            ByteWriter writer, byte[] name, @Nullable Version version, List<PropertyValue> values) {
        ByteWriter valuesWriter = new ByteWriter();
        valuesWriter.writeList(values, PropertyValue.CODEC);
        writer.writeRaw(name);
        writer.writeVarInt(valuesWriter.getSize() << 1 | (version == null ? 0 : 1));
        if (version != null) {
            Version.CODEC.encode(writer, version);
        }
        writer.writeRaw(valuesWriter.getBuffer(), 0, valuesWriter.getSize());
    }
}
