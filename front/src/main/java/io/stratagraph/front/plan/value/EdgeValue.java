package io.stratagraph.front.plan.value;

import io.stratagraph.front.query.TieBreaker;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import java.util.Iterator;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.jspecify.annotations.Nullable;

/** An edge with every property that a later step reads. Equal by key. */
public final class EdgeValue extends ElementValue implements Edge, TieBreaker.SortableEdge {
    private final EdgeRecord record;
    /** The end opposite the vertex from which the traversal reached the edge. */
    private final Direction otherEnd;
    /** Shared by all traversers of this edge, so that they share its record. */
    private @Nullable VertexValue otherVertex;

    /** 0 until it is first needed. */
    private int byteCount;

    public EdgeValue(EdgeRecord record, Direction otherEnd) {
        this.record = record;
        this.otherEnd = otherEnd;
    }

    /** Returns the edge as it was read. */
    @Override
    public EdgeRecord getRecord() {
        return record;
    }

    /** Returns the vertex at {@code end}, or with null the one from which the traversal did not come. */
    public VertexValue getVertex(@Nullable Direction end) {
        if (end != null && end != otherEnd) {
            return new VertexValue(record.key().getVertex(end));
        }
        if (otherVertex == null) {
            otherVertex = new VertexValue(record.key().getVertex(otherEnd));
        }
        return otherVertex;
    }

    void markCharged() {
        byteCount = Integer.BYTES;
    }

    long estimateBytes() {
        if (byteCount == 0) {
            byteCount = Math.toIntExact(Values.estimateEdgeBytes(record));
        }
        return byteCount;
    }

    @Override
    public Object id() {
        return record.key().toClientId();
    }

    @Override
    public Iterator<Vertex> vertices(org.apache.tinkerpop.gremlin.structure.Direction direction) {
        throw createAccessError();
    }

    @Override
    public <V> Property<V> property(String key, V value) {
        throw createAccessError();
    }

    @Override
    public <V> Iterator<Property<V>> properties(String... keys) {
        throw createAccessError();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof EdgeValue edge && record.key().equals(edge.record.key()));
    }

    @Override
    public int hashCode() {
        return record.key().localId().hashCode();
    }

    @Override
    public String toString() {
        EdgeKey key = record.key();
        return "e[%s][%s-%s->%s]".formatted(id(), key.outVertex(), key.label(), key.inVertex());
    }
}
