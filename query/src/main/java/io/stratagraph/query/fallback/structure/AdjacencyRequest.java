package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.transaction.EdgeTest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one step reads at each vertex.
 *
 * @param queries one per stored direction and otherwise equal; none if no label can match
 * @param guard a condition that every vertex reaching the step has passed; there is no read-ahead for the others
 * @param laterFilters what the later steps require of the edges
 */
public record AdjacencyRequest(
        List<AdjacencyQuery> queries, @Nullable VertexQuery guard, EdgeTest laterFilters) {

    /** Returns the unrestricted request for the direction and labels of a TinkerPop step. */
    public static AdjacencyRequest of(
            org.apache.tinkerpop.gremlin.structure.Direction direction,
            @Nullable String[] labels,
            AdjacencyQuery.Output output) {
        List<String> distinctLabels =
                Arrays.stream(labels).filter(Objects::nonNull).distinct().toList();
        if (labels.length > 0 && distinctLabels.isEmpty()) {
            return new AdjacencyRequest(List.of(), null, EdgeTest.NONE);
        }
        List<Direction> halves = switch (direction) {
            case OUT -> List.of(Direction.OUT);
            case IN -> List.of(Direction.IN);
            case BOTH -> List.of(Direction.OUT, Direction.IN);
        };
        return new AdjacencyRequest(
                halves.stream()
                        .map(half -> AdjacencyQuery.of(half, distinctLabels, AdjacencyQuery.NO_LIMIT, output))
                        .toList(),
                null,
                EdgeTest.NONE);
    }
}
