package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.storage.ResultDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Reads of absent vertices and claims. Each number stands for one of both, and all are in the last segments. */
class KeyFiltersTest {
    private static final long[] NUMBERS = LongStream.iterate(0, number -> number + 1)
            .filter(number -> ElementId.of(number).hashCode() >> 25 == -1)
            .limit(1_500)
            .toArray();

    /** By index, the timestamps at which its keys were created and removed in turn. */
    private final Map<Integer, List<Long>> changeTimestamps = new HashMap<>();

    private final ClaimKey[] claimKeys = LongStream.iterate(0, number -> number + 1)
            .mapToObj(number -> ClaimKey.forEdgeId(ElementId.of(number)))
            .filter(key -> key.hashCode() >> 25 == -1)
            .limit(NUMBERS.length)
            .toArray(ClaimKey[]::new);

    private StoreFixture fixture;
    private long timestamp;

    @Example
    void findsAbsentKeysWithoutLoads() {
        openStore(64 << 20);
        IntStream.range(0, 500).forEach(this::toggleKeys);
        fixture.writeBack();
        IntStream.range(500, 600).forEach(index -> assertKeys(index, timestamp));

        assertThat(countMisses(600, 1_100)).isLessThan(30);
        assertKeys(0, timestamp);
    }

    @Example
    void formerLeaderRemovesItsFilters() {
        openStore(64 << 20);
        IntStream.range(0, 100).forEach(index -> assertKeys(index, timestamp));
        assertThat(countMisses(100, 101)).isZero();

        fixture.graph.setLeader(false);

        assertThat(countMisses(101, 102)).isEqualTo(2);
    }

    @Example
    void findsTheKeysThatAreCreatedDuringAScan() {
        openStore(64 << 20);
        List<ElementId> absentIds = IntStream.range(0, 8).mapToObj(this::getId).toList();
        try (RequestContext context = fixture.createContext()) {
            fixture.graph.readAsync(new ReadOperation.Vertices(VertexQuery.LABEL, absentIds), timestamp, context);
            for (int index = absentIds.size(); index < 400; index++) {
                toggleKeys(index);
                fixture.simulation.runFor(Duration.ofNanos(10_000));
            }
        }
        fixture.simulation.runFor(Duration.ofMillis(50));

        IntStream.range(0, 400).forEach(index -> assertKeys(index, timestamp));
    }

    @Property(seed = "1", tries = 10)
    void agreesWithTheHistoryOfEachKey(@ForAll long seed, @ForAll boolean hasLittleMemory) {
        SplittableRandom random = new SplittableRandom(seed);
        openStore(hasLittleMemory ? 48 << 10 : 64 << 20);
        int lastIndex = 0;

        for (int step = 0; step < 3_000; step++) {
            int choice = random.nextInt(300);
            if (choice == 0) {
                fixture.writeBack();
            } else if (choice == 1) {
                fixture.graph.setLeader(false);
                fixture.graph.setLeader(true);
            } else if (choice < 150) {
                lastIndex = random.nextInt(NUMBERS.length);
                toggleKeys(lastIndex);
            } else {
                assertKeys(
                        random.nextBoolean() ? lastIndex : random.nextInt(NUMBERS.length),
                        random.nextBoolean() ? timestamp : random.nextLong(1, timestamp + 1));
            }
        }
    }

    private void openStore(long cacheBytes) {
        fixture = new StoreFixture(1, cacheBytes);
        fixture.graph.setLeader(true);
        timestamp = 1;
        changeTimestamps.clear();
    }

    private long countMisses(int startIndex, int endIndex) {
        long startCount = fixture.graph.getVersionedStore().getMissCount();
        IntStream.range(startIndex, endIndex).forEach(index -> assertKeys(index, timestamp));
        return fixture.graph.getVersionedStore().getMissCount() - startCount;
    }

    private ElementId getId(int index) {
        return ElementId.of(NUMBERS[index]);
    }

    private void toggleKeys(int index) {
        List<Long> changes = changeTimestamps.computeIfAbsent(index, _ -> new ArrayList<>());
        changes.add(++timestamp);
        if (changes.size() % 2 == 1) {
            fixture.commit(
                    timestamp,
                    new Mutation.CreateVertex(new VertexRecord(getId(index), "account", Map.of())),
                    new Mutation.PutClaim(claimKeys[index], new byte[] {1}, 0, true));
        } else {
            fixture.commit(
                    timestamp, new Mutation.DropVertex(getId(index)), new Mutation.RemoveClaim(claimKeys[index]));
        }
    }

    private void assertKeys(int index, long readTimestamp) {
        int expectedCount = (int) changeTimestamps.getOrDefault(index, List.of()).stream()
                        .filter(change -> change <= readTimestamp)
                        .count()
                % 2;
        List<ElementId> ids = List.of(getId(index));
        ReadOperation claims = new ReadOperation.Claims(List.of(claimKeys[index]));

        assertThat(ResultDecoder.decodeVertices(
                        fixture.read(new ReadOperation.Vertices(VertexQuery.WHOLE, ids), readTimestamp), ids))
                .as("vertex with index=%d at timestamp=%d", index, readTimestamp)
                .hasSize(expectedCount);
        assertThat(ResultDecoder.decodeResults(fixture.read(claims, readTimestamp), Codecs.forType(byte[].class))
                        .getFirst())
                .as("claim with index=%d at timestamp=%d", index, readTimestamp)
                .hasSize(expectedCount);
    }
}
