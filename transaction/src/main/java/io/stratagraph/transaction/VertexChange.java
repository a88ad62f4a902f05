package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The net effect of a transaction on one vertex id: drop the stored vertex, create one, or set properties. */
final class VertexChange {
    final ElementId id;

    /** Whether the vertex in the snapshot is dropped, with its edges. The id may be created again. */
    boolean dropsStored;

    /** The label of the vertex that the transaction creates, or null if it creates none. */
    @Nullable
    String createdLabel;

    boolean isIdGenerated;

    /** The label of the vertex in the snapshot, once the commit has read it. */
    @Nullable
    String storedLabel;

    /** All properties of a created vertex; otherwise the overwritten keys, with an empty list for a removed one. */
    final Map<String, List<PropertyValue>> properties = new LinkedHashMap<>();

    VertexChange(ElementId id) {
        this.id = id;
    }

    /** Returns whether the transaction's view of the vertex is independent of the snapshot. */
    boolean hidesStored() {
        return dropsStored || createdLabel != null;
    }

    /** Returns whether it sets or removes a property of {@code index}, whatever the label. */
    boolean writesPropertyOf(IndexDefinition index) {
        List<String> keys = index.properties();
        for (int position = 0; !index.coversEdges() && position < keys.size(); position++) {
            if (properties.containsKey(keys.get(position))) {
                return true;
            }
        }
        return false;
    }

    boolean isDropped() {
        return dropsStored && createdLabel == null;
    }

    /** Returns the transaction's view of the vertex, given its whole record in the snapshot. */
    @Nullable
    VertexRecord applyTo(@Nullable VertexRecord stored) {
        if (createdLabel != null) {
            return new VertexRecord(id, createdLabel, new LinkedHashMap<>(properties));
        }
        if (dropsStored || stored == null) {
            return null;
        }
        Map<String, List<PropertyValue>> merged = new LinkedHashMap<>(stored.properties());
        merged.putAll(properties);
        merged.values().removeIf(List::isEmpty);
        return new VertexRecord(id, stored.label(), merged);
    }
}
