package io.stratagraph.front.plan;

import io.stratagraph.front.query.TieBreaker;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A vertex as the value of a row: its id and, once a step has read it, a record. Equal by id. */
final class VertexValue implements TieBreaker.SortableVertex {
    final ElementId id;
    private @Nullable VertexRecord record;

    /** The keys that {@code record} was read with; null for all. */
    private @Nullable List<String> loadedKeys;

    VertexValue(ElementId id) {
        this.id = id;
    }

    @Override
    public ElementId getId() {
        return id;
    }

    void setRecord(VertexRecord newRecord, @Nullable List<String> keys) {
        record = newRecord;
        loadedKeys = keys;
    }

    /** Returns the record if it has the label and {@code keys}, or all keys if that is null. */
    @Nullable
    VertexRecord findRecord(@Nullable List<String> keys) {
        return loadedKeys == null || (keys != null && loadedKeys.containsAll(keys)) ? record : null;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof VertexValue vertex && id.equals(vertex.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }
}
