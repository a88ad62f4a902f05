package io.stratagraph.front.tinkerpop.structure;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Translates the direction and labels of a TinkerPop step into storage's terms. */
public final class AdjacencyRequests {
    private AdjacencyRequests() {}

    /** Returns one unrestricted request per stored direction, or none if no label can match. */
    public static List<AdjacencyRequest> create(
            org.apache.tinkerpop.gremlin.structure.Direction direction,
            @Nullable String[] labels,
            AdjacencyQuery.Output output) {
        List<String> distinctLabels =
                Arrays.stream(labels).filter(Objects::nonNull).distinct().toList();
        if (labels.length > 0 && distinctLabels.isEmpty()) {
            return List.of();
        }
        List<Direction> halves = switch (direction) {
            case OUT -> List.of(Direction.OUT);
            case IN -> List.of(Direction.IN);
            case BOTH -> List.of(Direction.OUT, Direction.IN);
        };
        List<AdjacencyRequest> requests = new ArrayList<>(halves.size());
        for (Direction half : halves) {
            requests.add(new AdjacencyRequest(
                    AdjacencyQuery.of(half, distinctLabels, AdjacencyQuery.NO_LIMIT, output), null));
        }
        return requests;
    }
}
