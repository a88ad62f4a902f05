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
import io.stratagraph.model.query.NumberSummary;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.schema.EdgeOrder;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Counts state store accesses at a vertex with a million ordered edges, starting from an empty cache. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SupernodeTest {
    private static final int DEGREE = 1_000_000;
    private static final ElementId HUB = ElementId.of("hub");
    /** The 256 cached entries of a list, and the entries that loading it and the head steps over before a seek. */
    private static final int MAX_ACCESSES = 256 + 32;

    private final StoreFixture fixture = new StoreFixture(1, 16 << 20);
    private long timestamp = 1;

    @BeforeAll
    void loadEdges() {
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        for (int index = 0; index < DEGREE; index++) {
            fixture.commit(timestamp, new Mutation.AddEdge(Direction.OUT, createEdge(index)));
            if (index % 10_000 == 0) {
                fixture.writeBack();
                assertThat(fixture.graph.getVersionedStore().getHistoryBytes()).isLessThanOrEqualTo(4 << 20);
            }
        }
    }

    @BeforeEach
    void emptyCache() {
        fixture.reopen();
    }

    @Test
    void appendsAndDeletesWithoutReadingList() {
        EdgeRecord edge = createEdge(DEGREE);
        assertThat(fixture.disk.countAccesses(
                        () -> fixture.commit(++timestamp, new Mutation.AddEdge(Direction.OUT, edge))))
                .isZero();
        assertThat(fixture.disk.countAccesses(
                        () -> fixture.commit(++timestamp, new Mutation.RemoveEdge(Direction.OUT, edge))))
                .isLessThanOrEqualTo(1);
    }

    @Test
    void readsLimitFromCacheAfterOneLoad() {
        AdjacencyQuery query = AdjacencyQuery.of(Direction.OUT, List.of("paid", "other"), 20, Output.NEIGHBORS);
        assertThat(readCheaply(query).neighbors()).hasSize(20);
        assertThat(fixture.disk.countAccesses(() -> readCheaply(query))).isZero();
    }

    @Test
    void findsEdgeByTarget() {
        assertThat(readCheaply(createQuery(ElementId.of(1234), List.of(), null, 10))
                        .edges())
                .containsExactly(createEdge(1234));
        assertThat(readCheaply(createQuery(ElementId.of(-1), List.of(), null, 10))
                        .edges())
                .isEmpty();
    }

    @Test
    void readsNewestAndOldestEdges() {
        assertThat(readCheaply(createQuery(null, List.of(), new PropertyOrder("time", true), 2))
                        .edges())
                .containsExactly(createEdge(DEGREE - 1), createEdge(DEGREE - 2));
        assertThat(readCheaply(createQuery(null, List.of(), new PropertyOrder("time", false), 2))
                        .edges())
                .containsExactly(createEdge(0), createEdge(1));
    }

    @Test
    void readsTimeWindowWithBoundsOfOtherNumberTypes() {
        PropertyFilter window = new PropertyFilter(
                "time", List.of(new ValuePredicate(Operator.GTE, 500_000), new ValuePredicate(Operator.LT, 500_004.5)));
        assertThat(readCheaply(createQuery(null, List.of(window), null, 100)).edges())
                .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(500_000, 500_004)
                        .mapToObj(SupernodeTest::createEdge)
                        .toList());
    }

    @Test
    void countsExactlyInBoundedPagesWhileEdgesAreAdded() {
        AdjacencyQuery query = AdjacencyQuery.of(Direction.OUT, List.of(), AdjacencyQuery.NO_LIMIT, Output.COUNT);
        long readTimestamp = timestamp;
        assertThat(fixture.disk.countAccesses(() -> fixture.readPage(query, HUB, null, readTimestamp)))
                .isLessThan(2500);
        EdgeRecord oldEdge = createEdge(-1);
        fixture.commit(++timestamp, new Mutation.AddEdge(Direction.OUT, oldEdge));
        assertThat(fixture.readAllPages(query, HUB, readTimestamp, fixture::writeBack)
                        .count())
                .isEqualTo(DEGREE);
        fixture.commit(++timestamp, new Mutation.RemoveEdge(Direction.OUT, oldEdge));
    }

    @Test
    void summarizesPropertyAcrossPagesAndOfNewestEdges() {
        NumberSummary window =
                summarizeTimes(List.of(PropertyFilter.of("time", Operator.LT, 10_000L)), null, AdjacencyQuery.NO_LIMIT);
        assertThat(window.isUniform()).isTrue();
        assertThat(List.of(window.getSum().getSum(), window.getMin(), window.getMax()))
                .containsExactly(49_995_000L, 0L, 9999L);
        assertThat(summarizeTimes(List.of(), new PropertyOrder("time", true), 2)
                        .getSum()
                        .getSum())
                .isEqualTo(2L * DEGREE - 3);
    }

    private NumberSummary summarizeTimes(List<PropertyFilter> filters, PropertyOrder order, int limit) {
        AdjacencyQuery query = new AdjacencyQuery(
                Direction.OUT, List.of("paid"), null, filters, order, limit, Output.COUNT, List.of("time"));
        return fixture.readAllPages(query, HUB, timestamp, () -> {}).summary();
    }

    private AdjacencyPage readCheaply(AdjacencyQuery query) {
        AdjacencyPage[] page = new AdjacencyPage[1];
        assertThat(fixture.disk.countAccesses(() -> page[0] = fixture.readPage(query, HUB, null, timestamp)))
                .isLessThanOrEqualTo(MAX_ACCESSES);
        assertThat(page[0].cursor()).isNull();
        return page[0];
    }

    private static AdjacencyQuery createQuery(
            ElementId neighbor, List<PropertyFilter> filters, PropertyOrder order, int limit) {
        return new AdjacencyQuery(Direction.OUT, List.of("paid"), neighbor, filters, order, limit, Output.EDGES, null);
    }

    private static EdgeRecord createEdge(long index) {
        return new EdgeRecord(
                new EdgeKey(HUB, "paid", ElementId.of(index), ElementId.of(1), false), Map.of("time", index));
    }
}
