package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.schema.EdgeOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vertex with more lists than an {@link AdjacencyHead} holds. */
class ManyEdgeLabelsTest {
    private static final ElementId HUB = ElementId.of("hub");
    private static final String MEMO = "x".repeat(900);

    private final StoreFixture fixture = new StoreFixture(1, 256 << 20);

    @Test
    void neitherWarmingNorALimitedReadLoadsAllLists() {
        for (int index = 0; index < 30_000; index++) {
            fixture.commit(1, new Mutation.AddEdge(Direction.OUT, createEdge("paid" + index, index, 0, index)));
        }
        fixture.reopen();
        AdjacencyQuery first = AdjacencyQuery.of(Direction.OUT, List.of(), 1, Output.NEIGHBORS);

        assertThat(fixture.disk.countAccesses(
                        () -> assertThat(fixture.readPage(first, HUB, null, 1).neighbors())
                                .hasSize(1)))
                .isLessThan(1000);
        assertThat(fixture.disk.countAccesses(() -> fixture.simulation.runFor(Duration.ofSeconds(10))))
                .isBetween(1L, 1000L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void readsMatchTheEdgesOfTheirSnapshot(long seed) {
        Random random = new Random(seed);
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid0", "time"), new EdgeOrder("paid1", "time")));
        List<List<EdgeRecord>> snapshots = new ArrayList<>(List.of(List.of()));
        for (int timestamp = 1; timestamp <= 6; timestamp++) {
            snapshots.add(changeEdges(snapshots.getLast(), timestamp, random));
            if (random.nextBoolean()) {
                fixture.writeBack();
            }
            for (int read = 0; read < 25; read++) {
                int readTimestamp = 1 + random.nextInt(timestamp);
                checkRead(createQuery(random), readTimestamp, snapshots.get(readTimestamp));
            }
        }
    }

    /** Returns the edges after the commit. The last commit leaves so few that only the history has many lists. */
    private List<EdgeRecord> changeEdges(List<EdgeRecord> before, int timestamp, Random random) {
        List<EdgeRecord> after = new ArrayList<>();
        for (EdgeRecord edge : before) {
            if (random.nextInt(100) < (timestamp == 6 ? 99 : 20)) {
                fixture.commit(timestamp, new Mutation.RemoveEdge(Direction.OUT, edge));
            } else {
                after.add(edge);
            }
        }
        for (int index = 0; index < 600 && timestamp < 6; index++) {
            int serial = timestamp * 1000 + index;
            after.add(createEdge(
                    "paid" + random.nextInt(random.nextBoolean() ? 4 : 5000),
                    serial,
                    random.nextInt(3),
                    serial * 7919 % 10_007));
            fixture.commit(timestamp, new Mutation.AddEdge(Direction.OUT, after.getLast()));
        }
        return after;
    }

    private static AdjacencyQuery createQuery(Random random) {
        return new AdjacencyQuery(
                Direction.OUT,
                random.ints(random.nextBoolean() ? 0 : 1 + random.nextInt(4), 0, 8)
                        .distinct()
                        .mapToObj(number -> "paid" + number)
                        .toList(),
                random.nextInt(4) == 0 ? ElementId.of(1) : null,
                List.of(),
                random.nextBoolean() ? new PropertyOrder("time", random.nextBoolean()) : null,
                random.nextBoolean() ? AdjacencyQuery.NO_LIMIT : random.nextInt(700),
                Output.EDGES,
                null);
    }

    private void checkRead(AdjacencyQuery query, long timestamp, List<EdgeRecord> edges) {
        Comparator<EdgeRecord> byTime =
                Comparator.comparingLong(edge -> ((Number) edge.properties().get("time")).longValue());
        List<EdgeKey> matches = edges.stream()
                .filter(query::matches)
                .sorted(query.order() != null && query.order().descending() ? byTime.reversed() : byTime)
                .map(EdgeRecord::key)
                .toList();
        List<EdgeKey> actual = fixture.readAllPages(query, HUB, timestamp, () -> {}).edges().stream()
                .map(EdgeRecord::key)
                .toList();

        int expectedCount = Math.min(query.limit(), matches.size());
        assertThat(actual.size()).as("%s", query).isEqualTo(expectedCount);
        assertThat(actual.stream()
                        .distinct()
                        .filter(Set.copyOf(matches)::contains)
                        .count())
                .as("%s", query)
                .isEqualTo(expectedCount);
        if (query.order() != null) {
            assertThat(actual).as("%s", query).isEqualTo(matches.subList(0, expectedCount));
        }
    }

    /** Times have two types, so a sorted label has two lists. */
    private static EdgeRecord createEdge(String label, int serial, int neighbor, int time) {
        Object typedTime = time % 2 == 0 ? (Object) time : (Object) (long) time;
        return new EdgeRecord(
                new EdgeKey(HUB, label, ElementId.of(neighbor), ElementId.of(serial), false),
                Map.of("time", typedTime, "memo", MEMO));
    }
}
