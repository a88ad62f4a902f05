package io.stratagraph.query.plan.value;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.query.language.TieBreaker;
import java.util.Iterator;
import java.util.List;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.jspecify.annotations.Nullable;

/** A vertex: its id and, once a step has read it, a record. Equal by id. */
public final class VertexValue extends ElementValue implements Vertex, TieBreaker.SortableVertex {
    private final ElementId id;
    private @Nullable Object clientId;
    private @Nullable VertexRecord record;
    /** The keys that {@code record} was read with; null for all. */
    private @Nullable List<String> loadedKeys;

    public VertexValue(ElementId id) {
        this.id = id;
    }

    @Override
    public ElementId getId() {
        return id;
    }

    public void setRecord(VertexRecord newRecord, @Nullable List<String> keys) {
        record = newRecord;
        loadedKeys = keys;
    }

    public void clearRecord() {
        record = null;
    }

    /** Returns the record if it has the label and {@code keys}, or all keys if that is null. */
    public @Nullable VertexRecord findRecord(@Nullable List<String> keys) {
        return loadedKeys == null || (keys != null && loadedKeys.containsAll(keys)) ? record : null;
    }

    @Override
    public Object id() {
        if (clientId == null) {
            clientId = id.toValue();
        }
        return clientId;
    }

    @Override
    public Edge addEdge(String label, Vertex inVertex, Object... keyValues) {
        throw createAccessError();
    }

    @Override
    public <V> VertexProperty<V> property(Cardinality cardinality, String key, V value, Object... keyValues) {
        throw createAccessError();
    }

    @Override
    public Iterator<Edge> edges(Direction direction, String... labels) {
        throw createAccessError();
    }

    @Override
    public Iterator<Vertex> vertices(Direction direction, String... labels) {
        throw createAccessError();
    }

    @Override
    public <V> Iterator<VertexProperty<V>> properties(String... keys) {
        throw createAccessError();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof VertexValue vertex && id.equals(vertex.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return StringFactory.vertexString(this);
    }
}
