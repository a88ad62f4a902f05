package io.stratagraph.front.tinkerpop.structure;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import org.jspecify.annotations.Nullable;

/**
 * What one step reads at each vertex.
 *
 * @param guard a condition that every vertex reaching the step has passed; there is no read-ahead for the others
 */
public record AdjacencyRequest(
        AdjacencyQuery query, @Nullable VertexQuery guard) {}
