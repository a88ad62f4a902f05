package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import java.util.random.RandomGenerator;

/** Generates ids without coordination between front servers. */
public final class ElementIds {
    /** JavaScript represents every integer below 2^53 exactly. */
    private static final int VERTEX_ID_BITS = 53;

    /** An edge's local id has to differ only from those of the parallel edges with the same label. */
    private static final int EDGE_ID_BITS = 56;

    private ElementIds() {}

    /** Returns a random id. Storage rejects one that is taken, and the transaction is then retried. */
    public static ElementId generateVertexId(RandomGenerator random) {
        return ElementId.of(random.nextLong() >>> (Long.SIZE - VERTEX_ID_BITS));
    }

    public static EdgeKey generateEdgeKey(
            RandomGenerator random, ElementId outVertex, String label, ElementId inVertex) {
        ElementId localId = ElementId.of(random.nextLong() >>> (Long.SIZE - EDGE_ID_BITS));
        return new EdgeKey(outVertex, label, inVertex, localId, false);
    }
}
