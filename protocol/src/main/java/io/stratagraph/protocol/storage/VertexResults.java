package io.stratagraph.protocol.storage;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result for one id of a {@link ReadOperation.Vertices}. A storage node copies it together from stored bytes.
 *
 * <pre>
 * result   = 0 | 1 [label {1 key values} 0]
 * </pre>
 *
 * The first byte is 1 if the vertex exists and matches. The rest follows if the query returns records.
 */
public final class VertexResults {
    private VertexResults() {}

    /** Reads the result to a query that returns records, or returns null if the vertex is absent or does not match. */
    public static @Nullable VertexRecord readRecord(ByteReader reader, ElementId id) {
        return reader.readBoolean() ? new VertexRecord(id, reader.readName(), readProperties(reader)) : null;
    }

    private static Map<String, List<PropertyValue>> readProperties(ByteReader reader) {
        if (!reader.readBoolean()) {
            return Map.of();
        }
        String firstKey = reader.readName();
        List<PropertyValue> firstValues = PropertyValue.readList(reader);
        if (!reader.readBoolean()) {
            return Collections.singletonMap(firstKey, firstValues);
        }
        Map<String, List<PropertyValue>> properties = new LinkedHashMap<>(8);
        properties.put(firstKey, firstValues);
        do {
            properties.put(reader.readName(), PropertyValue.readList(reader));
        } while (reader.readBoolean());
        return Collections.unmodifiableMap(properties);
    }
}
