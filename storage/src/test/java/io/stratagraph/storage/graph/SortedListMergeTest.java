package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.schema.EdgeOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads sorted edges in several pages from the lists of two labels and two types of order value. */
class SortedListMergeTest {
    private static final ElementId HUB = ElementId.of("hub");
    private static final int DEGREE = 12_000;

    /** With few distinct times, the ties at the start of a page exceed its budget. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40, 100_000})
    void pagesFollowTheOrderWhileFurtherListsAppear(int timeCount) {
        Random random = new Random(timeCount);
        StoreFixture fixture = new StoreFixture(1, 16 << 20);
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time"), new EdgeOrder("sent", "time")));
        List<EdgeRecord> edges = new ArrayList<>();
        for (int index = 0; index < DEGREE; index++) {
            int time = random.nextInt(timeCount);
            Object typedTime = random.nextBoolean() ? (Object) time : (Object) (long) time;
            edges.add(createEdge(
                    random.nextBoolean() ? "paid" : "sent",
                    index,
                    random.nextInt(4) == 0
                            ? Map.of("time", typedTime)
                            : Map.of("time", typedTime, "amount", index % 7)));
            fixture.commit(1, new Mutation.AddEdge(Direction.OUT, edges.getLast()));
        }
        fixture.writeBack();
        long[] timestamp = {1};
        Runnable addUnsortedEdge = () -> fixture.commit(
                ++timestamp[0], new Mutation.AddEdge(Direction.OUT, createEdge("sent", -timestamp[0], Map.of())));

        for (int trial = 0; trial < 6; trial++) {
            PropertyOrder order = new PropertyOrder("time", trial % 2 == 0);
            AdjacencyQuery query = new AdjacencyQuery(
                    Direction.OUT,
                    List.of(),
                    null,
                    trial < 2 ? List.of() : List.of(PropertyFilter.of("amount", Operator.GT, 4)),
                    order,
                    trial < 2 ? DEGREE : 1 + random.nextInt(DEGREE / 4),
                    Output.EDGES,
                    null);
            assertThat(fixture.readAllPages(query, HUB, timestamp[0], trial < 4 ? () -> {} : addUnsortedEdge)
                            .edges())
                    .as("%s", query)
                    .isEqualTo(edges.stream()
                            .filter(query::matches)
                            .sorted(order.createEdgeComparator())
                            .limit(query.limit())
                            .toList());
        }
    }

    private static EdgeRecord createEdge(String label, long index, Map<String, Object> properties) {
        return new EdgeRecord(
                new EdgeKey(HUB, label, ElementId.of(index % 50), ElementId.of(index), index % 3 == 0), properties);
    }
}
