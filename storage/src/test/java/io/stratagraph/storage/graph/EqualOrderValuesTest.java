package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.schema.EdgeOrder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Equal order values with different keys, in one list or in several, filter and sort as one value across pages. */
class EqualOrderValuesTest {
    private static final int EDGE_COUNT = 1800;
    private static final ElementId HUB = ElementId.of("hub");

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void readsEveryMatchOnceAndInOrder(boolean usesDates, boolean descending) {
        StoreFixture fixture = new StoreFixture(1, 16 << 20);
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        Random random = new Random(1);
        for (int id = 0; id < EDGE_COUNT; id++) {
            List<Object> forms = listForms(getRank(id), usesDates);
            EdgeKey key = new EdgeKey(HUB, "paid", ElementId.of(id), ElementId.of(1), false);
            fixture.commit(
                    1,
                    new Mutation.AddEdge(
                            Direction.OUT,
                            new EdgeRecord(key, Map.of("time", forms.get(random.nextInt(forms.size()))))));
        }
        fixture.writeBack();

        for (Object operand : listForms(0, usesDates)) {
            for (Operator operator : List.of(Operator.EQ, Operator.LT, Operator.LTE, Operator.GT, Operator.GTE)) {
                AdjacencyQuery query = new AdjacencyQuery(
                        Direction.OUT,
                        List.of("paid"),
                        null,
                        List.of(PropertyFilter.of("time", operator, operand)),
                        new PropertyOrder("time", descending),
                        AdjacencyQuery.NO_LIMIT,
                        AdjacencyQuery.Output.NEIGHBORS,
                        null);

                List<Long> ids = fixture.readAllPages(query, HUB, 1, () -> {}).neighbors().stream()
                        .map(ElementId::getLong)
                        .toList();

                assertThat(ids)
                        .as("%s", query)
                        .isSortedAccordingTo(Comparator.comparingInt(id -> descending ? -getRank(id) : getRank(id)));
                assertThat(ids.stream().sorted().toList())
                        .as("%s", query)
                        .isEqualTo(LongStream.range(0, EDGE_COUNT)
                                .filter(id -> operator.test(getRank(id), 0))
                                .boxed()
                                .toList());
            }
        }
    }

    /** Returns -1, 0 or 1. */
    private static int getRank(long neighborId) {
        return (int) (neighborId % 3) - 1;
    }

    private static List<Object> listForms(int rank, boolean usesDates) {
        Instant instant = Instant.ofEpochMilli(rank);
        return usesDates
                ? List.of(
                        Date.from(instant),
                        instant.atOffset(ZoneOffset.UTC),
                        instant.atOffset(ZoneOffset.MIN),
                        instant.atOffset(ZoneOffset.MAX))
                : List.of((double) rank, -(0.0 - rank), -(0f - rank), rank, (long) rank);
    }
}
