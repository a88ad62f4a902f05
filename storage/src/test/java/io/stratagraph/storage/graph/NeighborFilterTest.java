package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.schema.EdgeOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Look-ups of one neighbor in a long list, as {@code mergeE} makes them. */
class NeighborFilterTest {
    private static final ElementId ACCOUNT = ElementId.of(1);
    private static final int LINK_COUNT = 1_500;

    /** By neighbor, the timestamps at which its edge was added and removed in turn. */
    private final Map<Long, List<Long>> changeTimestamps = new HashMap<>();

    private StoreFixture fixture;
    private long timestamp;

    @Example
    void findsAnAbsentNeighborWithoutTheStateStore() {
        createLinks(List.of());
        LongStream.range(0, 100).forEach(neighbor -> assertLookup(LINK_COUNT + neighbor, timestamp));
        fixture.simulation.runFor(Duration.ofMillis(50));

        long seekCount = LongStream.range(2L * LINK_COUNT, 2L * LINK_COUNT + 100)
                .filter(neighbor -> fixture.disk.countAccesses(() -> assertLookup(neighbor, timestamp)) > 0)
                .count();

        assertThat(seekCount).isLessThan(10);
        assertLookup(LINK_COUNT - 1, timestamp);
    }

    @Example
    void findsTheNeighborsThatAreAddedDuringTheScan() {
        createLinks(List.of());
        for (long neighbor = LINK_COUNT; neighbor < LINK_COUNT + 100; neighbor++) {
            assertLookup(neighbor, timestamp);
            toggleLink(neighbor);
        }
        fixture.simulation.runFor(Duration.ofMillis(50));

        LongStream.range(LINK_COUNT, LINK_COUNT + 100).forEach(neighbor -> assertLookup(neighbor, timestamp));
    }

    @Property(seed = "1", tries = 12)
    void agreesWithTheHistoryOfEachNeighbor(@ForAll long seed, @ForAll boolean isOrdered) {
        SplittableRandom random = new SplittableRandom(seed);
        createLinks(isOrdered ? List.of(new EdgeOrder("uses", "time")) : List.of());
        long lastNeighbor = 0;
        for (int step = 0; step < 3_000; step++) {
            int choice = random.nextInt(300);
            if (choice == 0) {
                fixture.writeBack();
            } else if (choice < 150) {
                lastNeighbor = random.nextLong(3L * LINK_COUNT);
                toggleLink(lastNeighbor);
            } else {
                assertLookup(
                        random.nextBoolean() ? lastNeighbor : random.nextLong(3L * LINK_COUNT),
                        random.nextBoolean() ? timestamp : random.nextLong(1, timestamp + 1));
            }
        }
    }

    private void createLinks(List<EdgeOrder> orders) {
        fixture = new StoreFixture(1, 64 << 20);
        timestamp = 1;
        changeTimestamps.clear();
        fixture.setSchema(List.of(), orders);
        fixture.graph.setLeader(true);
        fixture.commit(1, new Mutation.CreateVertex(new VertexRecord(ACCOUNT, "account", Map.of())));
        LongStream.range(0, LINK_COUNT).forEach(this::toggleLink);
        LongStream.range(LINK_COUNT / 2, LINK_COUNT - 1)
                .filter(neighbor -> neighbor % 3 == 0)
                .forEach(this::toggleLink);
        fixture.writeBack();
    }

    private void toggleLink(long neighbor) {
        List<Long> changes = changeTimestamps.computeIfAbsent(neighbor, _ -> new ArrayList<>());
        EdgeRecord edge = new EdgeRecord(
                new EdgeKey(ACCOUNT, "uses", ElementId.of(neighbor), ElementId.of(1), false), Map.of("time", neighbor));
        changes.add(++timestamp);
        fixture.commit(
                timestamp,
                changes.size() % 2 == 1
                        ? new Mutation.AddEdge(Direction.OUT, edge)
                        : new Mutation.RemoveEdge(Direction.OUT, edge));
    }

    private void assertLookup(long neighbor, long readTimestamp) {
        AdjacencyQuery query = new AdjacencyQuery(
                Direction.OUT,
                List.of("uses"),
                ElementId.of(neighbor),
                List.of(),
                null,
                AdjacencyQuery.NO_LIMIT,
                AdjacencyQuery.Output.EDGES,
                null);
        long changeCount = changeTimestamps.getOrDefault(neighbor, List.of()).stream()
                .filter(change -> change <= readTimestamp)
                .count();

        assertThat(fixture.readAllPages(query, ACCOUNT, readTimestamp, () -> {}).edges())
                .as("neighbor=%d at timestamp=%d", neighbor, readTimestamp)
                .hasSize((int) (changeCount % 2));
    }
}
