package io.stratagraph.model.graph;

import io.stratagraph.model.codec.Codec;
import java.util.Map;

/** An edge with its properties, or with those that a read asked for. */
public record EdgeRecord(EdgeKey key, Map<String, Object> properties) {
    public static final Codec<Map<String, Object>> PROPERTIES_CODEC = PropertyMaps.CODEC;

    public static final Codec<EdgeRecord> CODEC = Codec.of(
            (writer, edge) -> {
                EdgeKey.CODEC.encode(writer, edge.key);
                PROPERTIES_CODEC.encode(writer, edge.properties);
            },
            reader -> new EdgeRecord(EdgeKey.CODEC.decode(reader), PROPERTIES_CODEC.decode(reader)));
}
