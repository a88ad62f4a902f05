package io.stratagraph.protocol.audit;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.EdgeKey;
import java.util.Collection;
import java.util.stream.Stream;

/** The statement that one element owns one claim. The claim and the element each imply it, and must agree. */
sealed interface Ownership {
    ClaimKey key();

    /** A vertex owns a unique value. */
    record OfVertex(ClaimKey key, ElementId vertex) implements Ownership {}

    /** An edge owns its supplied id. */
    record OfEdge(EdgeKey edge) implements Ownership {
        @Override
        public ClaimKey key() {
            return ClaimKey.forEdgeId(edge.localId());
        }
    }

    static Stream<ElementId> getVertices(Collection<Ownership> ownerships) {
        return ownerships.stream().filter(OfVertex.class::isInstance).map(ownership -> ((OfVertex) ownership).vertex());
    }

    static Stream<EdgeKey> getEdges(Collection<Ownership> ownerships) {
        return ownerships.stream().filter(OfEdge.class::isInstance).map(ownership -> ((OfEdge) ownership).edge());
    }
}
