package io.stratagraph.model.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.ValueCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One value of a vertex property.
 *
 * @param id the id of the vertex property, or null when the front server derives it from the vertex, key and position
 */
public record PropertyValue(Object value, @Nullable Object id, Map<String, Object> metaProperties) {
    private static final int HAS_ID = 1;
    private static final int HAS_META_PROPERTIES = 2;

    /** A flags byte, the value, and then the id and the meta-properties where the flags say so. */
    public static final Codec<PropertyValue> CODEC =
            Codec.of(PropertyValue::writeProperty, PropertyValue::readProperty);

    public static PropertyValue of(Object value) {
        return new PropertyValue(value, null, Map.of());
    }

    /** Returns the {@link #value} of each of {@code properties}. */
    public static List<Object> unwrapValues(List<PropertyValue> properties) {
        List<Object> values = new ArrayList<>(properties.size());
        for (PropertyValue property : properties) {
            values.add(property.value());
        }
        return values;
    }

    /** Reads one property value and returns its {@link #value}. */
    public static Object readValue(ByteReader reader) {
        int flags = reader.readByte();
        return flags == 0 ? ValueCodec.INSTANCE.decode(reader) : readProperty(reader, flags).value;
    }

    /** Reads an immutable list of values. */
    public static List<PropertyValue> readList(ByteReader reader) {
        int count = reader.readCount();
        if (count == 1) {
            return List.of(readProperty(reader));
        }
        PropertyValue[] values = new PropertyValue[count];
        for (int index = 0; index < count; index++) {
            values[index] = readProperty(reader);
        }
        return count < SizedValueList.MIN_VALUE_COUNT ? List.of(values) : new SizedValueList(values);
    }

    private static void writeProperty(ByteWriter writer, PropertyValue property) {
        boolean hasMetaProperties = !property.metaProperties.isEmpty();
        writer.writeByte((property.id == null ? 0 : HAS_ID) | (hasMetaProperties ? HAS_META_PROPERTIES : 0));
        ValueCodec.INSTANCE.encode(writer, property.value);
        if (property.id != null) {
            ValueCodec.INSTANCE.encode(writer, property.id);
        }
        if (hasMetaProperties) {
            EdgeRecord.PROPERTIES_CODEC.encode(writer, property.metaProperties);
        }
    }

    private static PropertyValue readProperty(ByteReader reader) {
        return readProperty(reader, reader.readByte());
    }

    private static PropertyValue readProperty(ByteReader reader, int flags) {
        return new PropertyValue(
                ValueCodec.INSTANCE.decode(reader),
                (flags & HAS_ID) == 0 ? null : ValueCodec.INSTANCE.decode(reader),
                (flags & HAS_META_PROPERTIES) == 0 ? Map.of() : EdgeRecord.PROPERTIES_CODEC.decode(reader));
    }
}
