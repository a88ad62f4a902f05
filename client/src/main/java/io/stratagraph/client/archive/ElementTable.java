package io.stratagraph.client.archive;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The vertices and edges that result from mutations, in the order of their creation. */
final class ElementTable {
    /** About the heap of a decoded element or property beside its encoded bytes. */
    private static final int OVERHEAD_BYTES = 400;

    private final Map<ElementId, VertexRecord> vertices = new LinkedHashMap<>();
    private final Map<EdgeKey, EdgeRecord> edges = new LinkedHashMap<>();
    private long heapBytes;

    /** Returns false for what a restore derives again: claims, incoming edge halves, and the marks of drops. */
    static boolean changesElement(Mutation mutation) {
        return switch (mutation) {
            case Mutation.CreateVertex _, Mutation.DropVertex _, Mutation.SetProperty _ -> true;
            case Mutation.AddEdge write -> write.half() == Direction.OUT;
            case Mutation.RemoveEdge write -> write.half() == Direction.OUT;
            case Mutation.PutClaim _, Mutation.RemoveClaim _, Mutation.MarkVertex _ -> false;
        };
    }

    /** Returns the {@link ElementId} of the vertex, or the {@link EdgeKey} of the edge, that {@code mutation} changes. */
    static Object getElementKey(Mutation mutation) {
        return switch (mutation) {
            case Mutation.CreateVertex write -> write.vertex().id();
            case Mutation.DropVertex write -> write.vertex();
            case Mutation.SetProperty write -> write.vertex();
            case Mutation.AddEdge write -> write.edge().key();
            case Mutation.RemoveEdge write -> write.edge().key();
            default -> throw new IllegalArgumentException("No element is changed by mutation=" + mutation);
        };
    }

    /** An element may be absent, since a backup omits a vertex whose drop has begun. */
    void applyMutation(Mutation mutation, int encodedByteCount) {
        switch (mutation) {
            case Mutation.CreateVertex(VertexRecord vertex) -> {
                VertexRecord replaced = vertices.put(vertex.id(), vertex);
                countGrowth(encodedByteCount, replaced == null ? null : new Mutation.CreateVertex(replaced));
            }
            case Mutation.AddEdge(Direction half, EdgeRecord edge) -> {
                EdgeRecord replaced = edges.put(edge.key(), edge);
                countGrowth(encodedByteCount, replaced == null ? null : new Mutation.AddEdge(half, replaced));
            }
            case Mutation.SetProperty write -> setProperty(write, encodedByteCount);
            default -> {
                Object key = getElementKey(mutation);
                (key instanceof EdgeKey ? edges : vertices).remove(key);
            }
        }
    }

    private void setProperty(Mutation.SetProperty write, int encodedByteCount) {
        VertexRecord vertex = vertices.get(write.vertex());
        if (vertex == null) {
            return;
        }
        Map<String, List<PropertyValue>> properties = new LinkedHashMap<>(vertex.properties());
        List<PropertyValue> replaced =
                write.values().isEmpty() ? properties.remove(write.key()) : properties.put(write.key(), write.values());
        vertices.put(vertex.id(), new VertexRecord(vertex.id(), vertex.label(), properties));
        countGrowth(
                encodedByteCount,
                replaced == null ? null : new Mutation.SetProperty(write.vertex(), write.key(), replaced));
    }

    /** {@code replaced} would write the content that the new bytes replace, and is null if there was none. */
    private void countGrowth(int encodedByteCount, @Nullable Mutation replaced) {
        heapBytes += encodedByteCount
                + (replaced == null ? OVERHEAD_BYTES : -MutationBuckets.CODEC.toBytes(replaced).length);
    }

    /** Returns whether the table may take more than {@code maxBytes}, and has elements that could be kept apart. */
    boolean exceedsSize(long maxBytes) {
        return heapBytes > maxBytes && vertices.size() + edges.size() > 1;
    }

    Collection<VertexRecord> getVertices() {
        return vertices.values();
    }

    Collection<EdgeRecord> getEdges() {
        return edges.values();
    }
}
