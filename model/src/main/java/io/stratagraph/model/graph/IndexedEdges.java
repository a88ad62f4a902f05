package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Presents edges to the code that maintains and searches indexes, which works on {@link VertexRecord}s. The id of such a record, and so of the
 * edge's postings, is the encoded {@link EdgeKey}. It locates the edge, and is no id that a client sees or that selects a slot.
 */
public final class IndexedEdges {
    private IndexedEdges() {}

    public static ElementId encodePostingId(EdgeKey key) {
        return ElementId.ofBytes(EdgeKey.CODEC.toBytes(key));
    }

    public static EdgeKey decodePostingId(ElementId id) {
        return EdgeKey.CODEC.fromBytes(id.getBytes());
    }

    public static VertexRecord convertToRecord(EdgeRecord edge) {
        return new VertexRecord(encodePostingId(edge.key()), edge.key().label(), wrapProperties(edge));
    }

    /** Reverses {@link #convertToRecord}. */
    public static EdgeRecord convertToEdge(VertexRecord record) {
        Map<String, Object> properties =
                LinkedHashMap.newLinkedHashMap(record.properties().size());
        record.properties()
                .forEach((key, values) -> properties.put(key, values.getFirst().value()));
        return new EdgeRecord(decodePostingId(record.id()), properties);
    }

    /** Returns the properties of {@code edge} in the form of a vertex's. */
    public static Map<String, List<PropertyValue>> wrapProperties(EdgeRecord edge) {
        Map<String, List<PropertyValue>> properties =
                LinkedHashMap.newLinkedHashMap(edge.properties().size());
        edge.properties().forEach((key, value) -> properties.put(key, List.of(PropertyValue.of(value))));
        return properties;
    }
}
