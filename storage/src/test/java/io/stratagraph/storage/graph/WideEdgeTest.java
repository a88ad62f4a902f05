package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.schema.EdgeOrder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edge with many properties has as many possible keys while its order changes. */
class WideEdgeTest {
    private static final ElementId HUB = ElementId.of("hub");
    private static final int PROPERTY_COUNT = 1000;

    @ParameterizedTest
    @ValueSource(strings = {"absent", "feature1", "feature999"})
    void removalDuringMigrationTakesLinearMemory(String earlierOrder) {
        Map<String, Object> properties = new LinkedHashMap<>(Map.of("document", "x".repeat(100_000)));
        IntStream.range(0, PROPERTY_COUNT).forEach(index -> properties.put("feature" + index, index));
        EdgeRecord edge = new EdgeRecord(new EdgeKey(HUB, "paid", HUB, ElementId.of(1), false), properties);
        StoreFixture fixture = new StoreFixture(1, 16 << 20);
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", earlierOrder)));
        fixture.commit(1, new Mutation.AddEdge(Direction.OUT, edge));
        fixture.reopen();
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "feature0")));

        long byteCount =
                Allocations.measureBytes(() -> fixture.commit(2, new Mutation.RemoveEdge(Direction.OUT, edge)));

        assertThat(byteCount).isLessThan(16 << 20);
        assertThat(fixture.readPage(
                                AdjacencyQuery.of(Direction.OUT, List.of(), 1, AdjacencyQuery.Output.COUNT),
                                HUB,
                                null,
                                2)
                        .count())
                .isZero();
    }
}
