package io.stratagraph.protocol.audit;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The differences that a snapshot confirms, and the transaction that removes them. */
record RepairPlan(List<Difference> differences, List<Mutation> mutations, Set<ReadCondition> conditions) {
    RepairPlan() {
        this(new ArrayList<>(), new ArrayList<>(), new LinkedHashSet<>());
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
