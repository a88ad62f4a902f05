package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.schema.EdgeOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads edges with large properties in order. Their neighbor ids are a permutation of their order values. */
class LargeEdgeTest {
    private static final int EDGE_COUNT = 200;
    private static final int MAX_TEXT_LENGTH = 200_000;
    private static final int MAX_PAGE_BYTES = 3 << 19;
    private static final ElementId HUB = ElementId.of("hub");

    @ParameterizedTest
    @CsvSource({"true, true, 1000", "true, false, 150", "false, true, 150", "false, false, 1000"})
    void orderedReadReturnsEveryEdgeInBoundedPages(boolean hasEdgeOrder, boolean descending, int limit) {
        StoreFixture fixture = new StoreFixture(1, 16 << 20);
        fixture.setSchema(List.of(), hasEdgeOrder ? List.of(new EdgeOrder("paid", "time")) : List.of());
        addEdges(fixture);
        AdjacencyQuery query = new AdjacencyQuery(
                Direction.OUT,
                List.of("paid"),
                null,
                List.of(),
                new PropertyOrder("time", descending),
                limit,
                Output.EDGES,
                null);

        List<Object> times = new ArrayList<>();
        byte[] cursor = null;
        do {
            AdjacencyPage page = fixture.readPage(query, HUB, cursor, 1);
            assertThat(AdjacencyPage.CODEC.toBytes(page).length).isLessThan(MAX_PAGE_BYTES);
            page.edges().forEach(edge -> times.add(edge.properties().get("time")));
            cursor = page.cursor();
        } while (cursor != null);

        assertThat(times)
                .isEqualTo(LongStream.range(0, Math.min(limit, EDGE_COUNT))
                        .mapToObj(index -> descending ? EDGE_COUNT - 1 - index : index)
                        .toList());
    }

    /** Half of the edges are small, so that one of them would still fit in a batch that a large edge has left. */
    private static void addEdges(StoreFixture fixture) {
        Random random = new Random(1);
        List<Long> times =
                new ArrayList<>(LongStream.range(0, EDGE_COUNT).boxed().toList());
        Collections.shuffle(times, random);
        for (int neighbor = 0; neighbor < EDGE_COUNT; neighbor++) {
            EdgeKey key = new EdgeKey(HUB, "paid", ElementId.of(neighbor), ElementId.of(1), false);
            String text = "x".repeat(random.nextBoolean() ? 1 : random.nextInt(MAX_TEXT_LENGTH));
            EdgeRecord edge = new EdgeRecord(key, Map.of("time", times.get(neighbor), "text", text));
            fixture.commit(1, new Mutation.AddEdge(Direction.OUT, edge));
        }
        fixture.writeBack();
    }
}
