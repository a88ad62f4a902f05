package io.stratagraph.protocol.audit;

import io.stratagraph.model.graph.EdgeKey;

/** One disagreement between stored records. {@code description} names elements and indexes, and never a property value. */
public record Difference(Kind kind, String description) {
    /** What is wrong, and what a repair does about it. Released commands cannot read a report with a further kind. */
    public enum Kind {
        /** An edge has one half, or its halves have different properties. Both become equal to the newer side. */
        UNMATCHED_EDGE_HALF,

        /** An edge's source or target does not exist. The edge is removed. */
        EDGE_WITHOUT_VERTEX,

        /** A claim names an owner that lacks the unique value or edge id. The claim is released. */
        CLAIM_WITHOUT_HOLDER,

        /** An element has a unique value or a supplied edge id that no holder has claimed. It gets the claim. */
        HOLDER_WITHOUT_CLAIM,

        /** An element has what another holder has claimed. A vertex loses that value, and an edge is removed. */
        SECOND_HOLDER
    }

    static String describeEdge(EdgeKey edge) {
        return "edge=%s with label=%s from vertex=%s to vertex=%s"
                .formatted(edge.toClientId(), edge.label(), edge.outVertex(), edge.inVertex());
    }
}
