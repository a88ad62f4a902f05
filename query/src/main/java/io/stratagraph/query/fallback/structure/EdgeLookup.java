package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import java.util.List;

/** The edges with one label from one vertex to another. */
public record EdgeLookup(ElementId outVertex, String label, ElementId inVertex) {
    AdjacencyQuery toQuery() {
        return new AdjacencyQuery(
                Direction.OUT,
                List.of(label),
                inVertex,
                List.of(),
                null,
                AdjacencyQuery.NO_LIMIT,
                AdjacencyQuery.Output.EDGES,
                null);
    }
}
