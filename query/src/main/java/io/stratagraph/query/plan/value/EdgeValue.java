package io.stratagraph.query.plan.value;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.EdgeRun;
import io.stratagraph.model.graph.EncodedEdges;
import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.query.language.TieBreaker;
import java.util.Iterator;
import java.util.List;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.jspecify.annotations.Nullable;

/** An edge with every property that a later step reads: a record, or a short encoded edge that each use decodes. Equal by key. */
public final class EdgeValue extends ElementValue implements Edge, TieBreaker.SortableEdge {
    private static final int MAX_ENCODED_LENGTH = 128;

    /** This object, the header of its array, and {@code otherVertex}. */
    private static final int ENCODED_OVERHEAD_BYTES = 128;

    /** Most edges are followed only this often, and then need not keep their vertex alive. */
    private static final int UNSHARED_VERTEX_COUNT = 2;

    private static final byte[] NOT_ENCODED = {};

    /** The {@link EdgeRecord}, or the {@link EdgeRun} of {@code encoded}. */
    private final Object source;

    private final byte[] encoded;

    /** The end opposite the vertex from which the traversal reached the edge. */
    private final Direction otherEnd;

    /** Shared by the later traversers of this edge, so that they share its id and record. */
    private @Nullable VertexValue otherVertex;

    private int createdVertexCount;

    /** 0 until it is first needed. */
    private int byteCount;

    public EdgeValue(EdgeRecord record, Direction otherEnd) {
        this(record, NOT_ENCODED, otherEnd, 0);
    }

    private EdgeValue(Object source, byte[] encoded, Direction otherEnd, int byteCount) {
        this.source = source;
        this.encoded = encoded;
        this.otherEnd = otherEnd;
        this.byteCount = byteCount;
    }

    /** Returns the value of item {@code index} of {@code edges}. */
    public static EdgeValue convertEdge(List<EdgeRecord> edges, int index, Direction otherEnd) {
        if (edges instanceof EncodedEdges page && page.getEncodedEdge(index).length <= MAX_ENCODED_LENGTH) {
            byte[] encoded = page.getEncodedEdge(index);
            return new EdgeValue(page.getRun(index), encoded, otherEnd, ENCODED_OVERHEAD_BYTES + encoded.length);
        }
        return new EdgeValue(edges.get(index), otherEnd);
    }

    /** Returns the edge as it was read. */
    @Override
    public EdgeRecord getRecord() {
        return source instanceof EdgeRun run ? run.decodeRecord(encoded) : (EdgeRecord) source;
    }

    /** Returns the value of {@code key} as it was read, or null. */
    public @Nullable Object findProperty(String key) {
        return source instanceof EdgeRun run
                ? run.findProperty(encoded, key)
                : getRecord().properties().get(key);
    }

    /** Returns the vertex at {@code end}, or with null the one from which the traversal did not come. */
    public VertexValue getVertex(@Nullable Direction end) {
        if (end != null && end != otherEnd) {
            return createVertex(end);
        }
        if (otherVertex != null) {
            return otherVertex;
        }
        VertexValue vertex = createVertex(otherEnd);
        if (++createdVertexCount > UNSHARED_VERTEX_COUNT) {
            otherVertex = vertex;
        }
        return vertex;
    }

    private VertexValue createVertex(Direction end) {
        return new VertexValue(
                source instanceof EdgeRun run
                        ? run.decodeVertex(encoded, end)
                        : getRecord().key().getVertex(end));
    }

    void markCharged() {
        byteCount = Integer.BYTES;
    }

    long estimateBytes() {
        if (byteCount == 0) {
            byteCount = Math.toIntExact(RecordSizes.estimateEdgeBytes(getRecord()));
        }
        return byteCount;
    }

    @Override
    public Object id() {
        return getRecord().key().toClientId();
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
        return this == other
                || (other instanceof EdgeValue edge
                        && hashCode() == edge.hashCode()
                        && getRecord().key().equals(edge.getRecord().key()));
    }

    @Override
    public int hashCode() {
        return source instanceof EdgeRun run
                ? run.hashLocalId(encoded)
                : getRecord().key().localId().hashCode();
    }

    @Override
    public String toString() {
        EdgeKey key = getRecord().key();
        return "e[%s][%s-%s->%s]".formatted(id(), key.outVertex(), key.label(), key.inVertex());
    }
}
