package io.stratagraph.protocol.audit;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The differences that a snapshot confirms, and the transaction that removes them.
 *
 * @param labels those of the vertices whose properties it writes
 */
record RepairPlan(
        List<Difference> differences,
        List<Mutation> mutations,
        Set<ReadCondition> conditions,
        Map<ElementId, String> labels) {
    RepairPlan() {
        this(new ArrayList<>(), new ArrayList<>(), new LinkedHashSet<>(), new HashMap<>());
    }

    /** Makes the transaction depend on both halves and both vertices of {@code edge}. */
    void addEdgeConditions(EdgeKey edge) {
        for (Direction half : List.of(Direction.OUT, Direction.IN)) {
            ElementId vertex = edge.getVertex(half);
            conditions.add(new ReadCondition.VertexExistence(vertex));
            conditions.add(new ReadCondition.Adjacency(vertex, half, edge.label(), edge.getVertex(half.getOpposite())));
        }
    }
}
