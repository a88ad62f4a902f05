package io.stratagraph.query.plan.value;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EncodedProperties;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.query.language.DetachedElements;
import java.util.Iterator;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.apache.tinkerpop.gremlin.structure.util.ElementHelper;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.jspecify.annotations.Nullable;

/**
 * A vertex of a response that can be written from its {@link EncodedProperties}. Any other use of its properties creates the {@linkplain
 * DetachedElements detached vertex}. Immutable and thread-safe.
 */
public final class EncodedVertex implements Vertex {
    private final VertexRecord record;
    private volatile @Nullable Vertex detached;

    private EncodedVertex(VertexRecord record) {
        this.record = record;
    }

    /** Like {@link DetachedElements#toVertex}. */
    public static Vertex convertRecord(VertexRecord record, boolean withProperties) {
        return withProperties && record.properties() instanceof EncodedProperties
                ? new EncodedVertex(record)
                : DetachedElements.toVertex(record, withProperties);
    }

    public ElementId getId() {
        return record.id();
    }

    public EncodedProperties getProperties() {
        return (EncodedProperties) record.properties();
    }

    @Override
    public Object id() {
        return record.id().toValue();
    }

    @Override
    public String label() {
        return record.label();
    }

    @Override
    public <V> Iterator<VertexProperty<V>> properties(String... keys) {
        return getDetached().properties(keys);
    }

    @Override
    public <V> VertexProperty<V> property(
            VertexProperty.Cardinality cardinality, String key, V value, Object... keyValues) {
        return getDetached().property(cardinality, key, value, keyValues);
    }

    @Override
    public Edge addEdge(String label, Vertex inVertex, Object... keyValues) {
        return getDetached().addEdge(label, inVertex, keyValues);
    }

    @Override
    public Iterator<Edge> edges(Direction direction, String... labels) {
        return getDetached().edges(direction, labels);
    }

    @Override
    public Iterator<Vertex> vertices(Direction direction, String... labels) {
        return getDetached().vertices(direction, labels);
    }

    @Override
    public Graph graph() {
        return getDetached().graph();
    }

    @Override
    public void remove() {
        getDetached().remove();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return ElementHelper.areEqual(this, other);
    }

    @Override
    public int hashCode() {
        return ElementHelper.hashCode(this);
    }

    @Override
    public String toString() {
        return StringFactory.vertexString(this);
    }

    private Vertex getDetached() {
        Vertex vertex = detached;
        if (vertex == null) {
            vertex = DetachedElements.toVertex(record, true);
            detached = vertex;
        }
        return vertex;
    }
}
