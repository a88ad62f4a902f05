package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.storage.ResultDecoder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the undo log records that reads of one account visit while it has many commits above their snapshot. */
class HotKeyCostTest {
    private static final ElementId ACCOUNT = ElementId.of(1);
    private static final AdjacencyQuery FIRST_LINKS =
            AdjacencyQuery.of(Direction.OUT, List.of("uses", "ships_to"), 20, AdjacencyQuery.Output.NEIGHBORS);
    private static final AdjacencyQuery NEWEST_PAYMENTS = new AdjacencyQuery(
            Direction.OUT,
            List.of("paid"),
            null,
            List.of(),
            new PropertyOrder("time", true),
            10,
            AdjacencyQuery.Output.NEIGHBORS,
            null);
    private static final int LINK_COUNT = 400;
    private static final int PAYMENT_COUNT = 1000;

    private final StoreFixture fixture = new StoreFixture(1, 16 << 20);

    @BeforeEach
    void createAccount() {
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        fixture.commit(1, new Mutation.CreateVertex(new VertexRecord(ACCOUNT, "account", Map.of())));
        fixture.commit(1, setProperty("flagged", true), setProperty("risk", 5L));
        for (int target = 0; target < LINK_COUNT; target++) {
            fixture.commit(1, new Mutation.AddEdge(Direction.OUT, createEdge("uses", target)));
        }
        readNeighbors(FIRST_LINKS, 1);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void keepsAWrittenLongListOnlyWhileItServesReads(boolean isLeader, int expectedMissCount) {
        AdjacencyQuery firstLinks =
                AdjacencyQuery.of(Direction.OUT, List.of("uses"), 100, AdjacencyQuery.Output.NEIGHBORS);
        readNeighbors(firstLinks, 1);
        fixture.graph.setLeader(isLeader);
        long startCount = fixture.graph.getVersionedStore().getMissCount();

        fixture.commit(2, new Mutation.RemoveEdge(Direction.OUT, createEdge("uses", 70)));

        assertThat(readNeighbors(firstLinks, 2))
                .hasSize(100)
                .contains(ElementId.of(69))
                .doesNotContain(ElementId.of(70));
        assertThat(fixture.graph.getVersionedStore().getMissCount() - startCount)
                .isEqualTo(expectedMissCount);
    }

    @Test
    void visitsNoRecordThatCannotChangeResult() {
        for (long timestamp = 2; timestamp < 2 + PAYMENT_COUNT; timestamp++) {
            fixture.commit(
                    timestamp,
                    setProperty("last_payment", timestamp),
                    new Mutation.AddEdge(Direction.OUT, createEdge("paid", timestamp)),
                    new Mutation.AddEdge(Direction.OUT, createEdge("uses", LINK_COUNT + timestamp)));
        }
        VertexQuery isFlagged = new VertexQuery(
                List.of(), List.of(PropertyFilter.of("flagged", Operator.EQ, true)), true, List.of("risk"));
        AdjacencyQuery linkEdges =
                AdjacencyQuery.of(Direction.OUT, List.of("ships_to"), 20, AdjacencyQuery.Output.EDGES);
        long startCount = fixture.graph.getVersionedStore().getTraversedChangeCount();

        assertThat(readProperties(isFlagged, 1)).containsOnlyKeys("risk");
        assertThat(readProperties(VertexQuery.LABEL, 1)).isEmpty();
        assertThat(readNeighbors(FIRST_LINKS, 1)).hasSize(20);
        assertThat(fixture.readPage(linkEdges, ACCOUNT, null, 1).edges()).isEmpty();
        assertThat(fixture.hasChangedSince(new ReadCondition.VertexExistence(ACCOUNT), 1))
                .isFalse();
        assertThat(fixture.hasChangedSince(new ReadCondition.Adjacency(ACCOUNT, Direction.OUT, "ships_to", null), 1))
                .isFalse();

        assertThat(fixture.graph.getVersionedStore().getTraversedChangeCount()).isEqualTo(startCount);
        assertThat(readProperties(VertexQuery.WHOLE, 1)).containsOnlyKeys("flagged", "risk");
    }

    @Test
    void readsNewestEdgesOfDelayedSnapshotWithoutHistoryOrDisk() {
        for (long timestamp = 2; timestamp <= 2000; timestamp++) {
            fixture.commit(timestamp, new Mutation.AddEdge(Direction.OUT, createEdge("paid", timestamp)));
            if (timestamp == 500) {
                readNeighbors(NEWEST_PAYMENTS, 450);
            }
        }
        long startCount = fixture.graph.getVersionedStore().getTraversedChangeCount();

        CompletableFuture<ReadResult> result = fixture.graph.readAsync(
                new ReadOperation.Adjacency(NEWEST_PAYMENTS, List.of(ACCOUNT), null), 600, fixture.createContext());

        assertThat(result).isCompleted();
        assertThat(readNeighbors(NEWEST_PAYMENTS, 600)).hasSize(10).startsWith(ElementId.of(600));
        assertThat(fixture.graph.getVersionedStore().getTraversedChangeCount()).isEqualTo(startCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, Integer.MAX_VALUE})
    void readsEachSnapshotWhileCommitsApplyOutOfOrder(int removalPeriod) {
        Random random = new Random(1);
        NavigableMap<Long, long[]> lifetimesByTime = new TreeMap<>(Comparator.reverseOrder());
        NavigableSet<Long> timestamps = new TreeSet<>();
        for (long step = 1000; step < 13_000; step++) {
            long timestamp = 10 * (step + random.nextInt(10)) + step % 10;
            long time = 10 * (step - random.nextInt(10)) + step % 10;
            fixture.commit(
                    timestamp,
                    setProperty("risk", timestamp),
                    new Mutation.AddEdge(Direction.OUT, createEdge("paid", time)));
            timestamps.add(timestamp);
            lifetimesByTime.put(time, new long[] {timestamp, Long.MAX_VALUE});
            if (step % removalPeriod == 0) {
                fixture.commit(timestamp + 1, new Mutation.RemoveEdge(Direction.OUT, createEdge("paid", time)));
                lifetimesByTime.get(time)[1] = timestamp + 1;
            }
            if (step > 1500 && step % 23 == 0) {
                long snapshot = timestamp - random.nextInt(4000);
                assertThat(readNeighbors(NEWEST_PAYMENTS, snapshot))
                        .isEqualTo(lifetimesByTime.entrySet().stream()
                                .filter(edge -> edge.getValue()[0] <= snapshot && snapshot < edge.getValue()[1])
                                .limit(10)
                                .map(edge -> ElementId.of(edge.getKey()))
                                .toList());
                assertThat(readProperties(VertexQuery.WHOLE, snapshot).get("risk"))
                        .containsExactly(PropertyValue.of(timestamps.floor(snapshot)));
            }
        }
    }

    @Test
    void seesPropertyWhoseRemovalAppliedBeforeOlderRemoval() {
        fixture.commit(3, new Mutation.SetProperty(ACCOUNT, "flagged", List.of()));
        fixture.commit(2, new Mutation.SetProperty(ACCOUNT, "risk", List.of()));
        assertThat(readProperties(VertexQuery.WHOLE, 2)).containsOnlyKeys("flagged");
    }

    @Test
    void hidesNewerEdgeThatReloadBringsIntoHead() {
        fixture.commit(3, new Mutation.AddEdge(Direction.OUT, createEdge("uses", LINK_COUNT)));
        for (int target = 0; target < LINK_COUNT; target++) {
            fixture.commit(2, new Mutation.RemoveEdge(Direction.OUT, createEdge("uses", target)));
        }
        assertThat(readNeighbors(FIRST_LINKS, 3)).containsExactly(ElementId.of(LINK_COUNT));
        assertThat(readNeighbors(FIRST_LINKS, 2)).isEmpty();
        assertThat(readNeighbors(FIRST_LINKS, 1)).hasSize(20);
    }

    @Test
    void validatesOnlyEdgesThatPredicateAccepts() {
        ReadCondition.Adjacency payments = new ReadCondition.Adjacency(ACCOUNT, Direction.OUT, "paid", null);
        fixture.commit(2, new Mutation.AddEdge(Direction.OUT, createEdge("paid", 10)));
        fixture.commit(3, new Mutation.AddEdge(Direction.OUT, createEdge("paid", 20)));
        Predicate<EdgeRecord> isEarly = edge -> (long) edge.properties().get("time") < 15;
        assertThat(fixture.graph.hasEdgeChangedSince(payments, 1, isEarly)).isTrue();
        assertThat(fixture.graph.hasEdgeChangedSince(payments, 2, isEarly)).isFalse();
        fixture.commit(4, new Mutation.RemoveEdge(Direction.OUT, createEdge("paid", 10)));
        assertThat(fixture.graph.hasEdgeChangedSince(payments, 2, isEarly)).isTrue();
    }

    private Map<String, List<PropertyValue>> readProperties(VertexQuery query, long timestamp) {
        ReadResult result = fixture.read(new ReadOperation.Vertices(query, List.of(ACCOUNT)), timestamp);
        return ResultDecoder.decodeVertices(result, List.of(ACCOUNT)).getFirst().properties();
    }

    private List<ElementId> readNeighbors(AdjacencyQuery query, long timestamp) {
        return fixture.readAllPages(query, ACCOUNT, timestamp, () -> {}).neighbors();
    }

    private static Mutation setProperty(String key, Object value) {
        return new Mutation.SetProperty(ACCOUNT, key, List.of(PropertyValue.of(value)));
    }

    private static EdgeRecord createEdge(String label, long target) {
        return new EdgeRecord(
                new EdgeKey(ACCOUNT, label, ElementId.of(target), ElementId.of(1), false), Map.of("time", target));
    }
}
