package io.stratagraph.protocol.load;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates an element, or adds properties to it if it exists. Applying a row twice equals applying it once. */
public sealed interface LoadRow
        permits LoadRow.VertexRow, LoadRow.EdgeRow, LoadRow.WholeVertexRow, LoadRow.ExportedEdgeRow {
    /**
     * Without a {@code label}, an existing vertex keeps its own and a new one gets Gremlin's default.
     *
     * @param wholeProperties all values of a key, in order and with their ids and meta-properties
     */
    record VertexRow(
            ElementId id,
            @Nullable String label,
            List<Property> properties,
            Map<String, List<PropertyValue>> wholeProperties)
            implements LoadRow {
        public VertexRow(ElementId id, @Nullable String label, List<Property> properties) {
            this(id, label, properties, Map.of());
        }
    }

    /** Values to add to the set of {@code key}, or its only value if {@code isSingle}. */
    record Property(String key, List<Object> values, boolean isSingle) {}

    /** An edge with a supplied id, or with a generated key that the loader chose; see {@link LoadBatch}. */
    record EdgeRow(EdgeRecord edge) implements LoadRow {}

    /** A vertex exactly as a backup saved it. A vertex that has its id must equal it. */
    record WholeVertexRow(VertexRecord vertex) implements LoadRow {}

    /** An edge with the key that a cluster generated. Each is looked up, so the loader may form any batches. */
    record ExportedEdgeRow(EdgeRecord edge) implements LoadRow {}
}
