package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One write of a transaction, to one slot. The mutations of a transaction apply in order, under one version.
 *
 * <p>Only a {@link SetProperty} with values, and the {@link AddEdge} of a new edge, come without a {@link ReadCondition}
 * on what they write. A mutation of a vertex's properties or edges comes with {@link ReadCondition.VertexExistence}.
 */
public sealed interface Mutation
        permits Mutation.CreateVertex,
                Mutation.DropVertex,
                Mutation.SetProperty,
                Mutation.AddEdge,
                Mutation.RemoveEdge,
                Mutation.PutClaim,
                Mutation.RemoveClaim,
                Mutation.MarkVertex {
    int getSlot();

    /** Returns the vertex whose stored label and properties applying this reads and replaces, or null. */
    default @Nullable ElementId findRewrittenVertex() {
        if (this instanceof SetProperty write) {
            return write.vertex();
        }
        return this instanceof DropVertex drop ? drop.vertex() : null;
    }

    /** Validation rejects it when the id is taken, unless an earlier mutation of the transaction drops that vertex. */
    record CreateVertex(VertexRecord vertex) implements Mutation {
        @Override
        public int getSlot() {
            return vertex.id().getSlot();
        }
    }

    /** Removes the vertex and its properties. Its edge halves and claims are removed by their own mutations. */
    record DropVertex(ElementId vertex) implements Mutation {
        @Override
        public int getSlot() {
            return vertex.getSlot();
        }
    }

    /** Replaces all values of {@code key}; an empty list removes the property. The highest version wins. */
    record SetProperty(ElementId vertex, String key, List<PropertyValue> values) implements Mutation {
        @Override
        public int getSlot() {
            return vertex.getSlot();
        }
    }

    /** Adds one half of an edge. A change of an edge is a {@link RemoveEdge} followed by this. */
    record AddEdge(Direction half, EdgeRecord edge) implements Mutation {
        @Override
        public int getSlot() {
            return edge.key().getVertex(half).getSlot();
        }
    }

    /** Removes one half of an edge; {@code edge} has all of the stored properties. */
    record RemoveEdge(Direction half, EdgeRecord edge) implements Mutation {
        @Override
        public int getSlot() {
            return edge.key().getVertex(half).getSlot();
        }
    }

    /**
     * Sets a claim. It may be collected after {@code expiryTimestamp}, or never when that is 0.
     *
     * @param isKnownFree the transaction read the claim as absent, so no replica needs to look up an earlier value
     */
    record PutClaim(ClaimKey key, byte[] value, long expiryTimestamp, boolean isKnownFree) implements Mutation {
        public PutClaim(ClaimKey key, byte[] value, long expiryTimestamp) {
            this(key, value, expiryTimestamp, false);
        }

        @Override
        public int getSlot() {
            return key.getSlot();
        }
    }

    /** Releases a claim. */
    record RemoveClaim(ClaimKey key) implements Mutation {
        @Override
        public int getSlot() {
            return key.getSlot();
        }
    }

    /**
     * Begins a drop that takes several transactions. Until the {@link DropVertex}, validation rejects new edges and property writes
     * at the vertex. No read sees the mark.
     *
     * @param isRenewal validation rejects it unless the vertex is marked already; it only shows that the drop is not abandoned
     */
    record MarkVertex(ElementId vertex, boolean isRenewal) implements Mutation {
        @Override
        public int getSlot() {
            return vertex.getSlot();
        }
    }
}
