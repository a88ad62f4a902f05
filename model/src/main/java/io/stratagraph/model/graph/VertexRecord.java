package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.List;
import java.util.Map;

/**
 * A vertex, or the part of it that a read asked for.
 *
 * @param properties the values of each key; no list is empty
 */
public record VertexRecord(ElementId id, String label, Map<String, List<PropertyValue>> properties) {
    /** The most bytes that a client may give the label and properties of a vertex. */
    public static final int MAX_BYTES = 16 << 20;

    public static final Codec<Map<String, List<PropertyValue>>> PROPERTIES_CODEC =
            Codecs.forMap(Codecs.STRING, Codecs.forList(PropertyValue.CODEC));

    public static final Codec<VertexRecord> CODEC = Codec.of(
            (writer, vertex) -> {
                vertex.id.writeTo(writer);
                writer.writeString(vertex.label);
                PROPERTIES_CODEC.encode(writer, vertex.properties);
            },
            reader -> new VertexRecord(ElementId.readFrom(reader), reader.readName(), PROPERTIES_CODEC.decode(reader)));

    public static String describeOversizedVertex(ElementId id) {
        return "The properties of the vertex with id=%s would exceed maxVertexBytes=%d".formatted(id, MAX_BYTES);
    }

    public List<PropertyValue> getValues(String key) {
        return properties.getOrDefault(key, List.of());
    }
}
