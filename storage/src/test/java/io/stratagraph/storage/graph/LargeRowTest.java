package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.ResultDecoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Rows that the undo log holds only as deltas, and rows that the cache holds only as stubs. */
class LargeRowTest {
    private static final ElementId ID = ElementId.of(1);
    private static final int ROW_BYTES = 1_000_000;
    private static final int[] VALUE_LENGTHS = {1, 1, 1, 600, 20_000};

    private record Commit(long timestamp, List<Mutation> mutations) {}

    @Example
    void retainsOneCopyOfRowForManyWrites() {
        StoreFixture fixture = createLargeVertex();
        long accessCount = fixture.disk.countAccesses(() -> {
            for (long timestamp = 2; timestamp < 1200; timestamp++) {
                fixture.commit(timestamp, setProperty("seen", timestamp));
            }
        });

        assertThat(accessCount).isLessThanOrEqualTo(2);
        assertThat(fixture.graph.getDirtyBytes()).isBetween((long) ROW_BYTES, 2L * ROW_BYTES);
        assertThat(fixture.graph.getVersionedStore().getHistoryBytes()).isLessThan(ROW_BYTES);
        assertThat(readProperties(fixture, 1)).containsOnlyKeys("body");
        fixture.writeBack();
        assertThat(fixture.graph.getDirtyBytes()).isZero();
        assertThat(readProperties(fixture, 700).get("seen")).containsExactly(PropertyValue.of(700L));
        assertThat(fixture.disk.loopAccessCount).isZero();
    }

    @Example
    void findsOnlyGrowthPastLimit() {
        StoreFixture fixture = createLargeVertex();
        assertThat(isOversized(fixture, ROW_BYTES + 100, setProperty("body", "y".repeat(ROW_BYTES))))
                .isFalse();
        assertThat(isOversized(fixture, ROW_BYTES + 100, setProperty("note", "y".repeat(200))))
                .isTrue();
        assertThat(isOversized(fixture, 1000, setProperty("body", "y".repeat(ROW_BYTES / 2))))
                .isFalse();
        assertThat(isOversized(fixture, 1000, new Mutation.DropVertex(ID))).isFalse();
        assertThat(fixture.disk.loopAccessCount).isZero();
    }

    @Example
    void endsResultsAtRowThatFillsResponse() {
        StoreFixture fixture = createLargeVertex();
        ReadResult result =
                fixture.read(new ReadOperation.Vertices(VertexQuery.WHOLE, Collections.nCopies(500, ID)), 1);
        assertThat(((ReadResult.KeyResults) result).length()).isBetween(ROW_BYTES, ROW_BYTES + 100);
    }

    @Example
    void reservesTheMemoryOfARowBeforeReadingIt() {
        StoreFixture fixture = createLargeVertex();
        ReadOperation read = new ReadOperation.Vertices(VertexQuery.WHOLE, List.of(ID));
        fixture.read(read, 1);
        MemoryPool pool = new MemoryPool(9 * ROW_BYTES);

        RequestContext sharedContext = new RequestContext(pool, WorkClass.SHORT_READ, Long.MAX_VALUE);
        List<CompletableFuture<ReadResult>> reads = Stream.generate(
                        () -> fixture.graph.readAsync(read, 1, sharedContext))
                .limit(20)
                .toList();

        assertThat(reads.subList(4, 20)).allMatch(CompletableFuture::isCompletedExceptionally);
        reads.subList(0, 4).forEach(fixture.simulation::await);
        assertThat(pool.getReservedBytes()).isZero();
    }

    /** The row grows and shrinks across both thresholds, and pairs of blind writes apply out of order. */
    @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
    void snapshotsMatchReference(@ForAll long seed) {
        Random random = new Random(seed);
        StoreFixture fixture = new StoreFixture(seed, random.nextBoolean() ? 0 : 16 << 20);
        ReferenceGraph reference = new ReferenceGraph();
        Mutation creation = new Mutation.CreateVertex(new VertexRecord(ID, "document", Map.of()));
        reference.apply(creation);
        fixture.commit(0, creation);
        List<VertexRecord> snapshots = new ArrayList<>(List.of(reference.vertices.get(ID)));
        while (snapshots.size() < 80) {
            boolean isBlind = random.nextBoolean();
            List<Commit> commits = new ArrayList<>();
            while (commits.size() < 2) {
                commits.add(new Commit(
                        snapshots.size(),
                        Stream.generate(() -> createWrite(random, isBlind))
                                .limit(2)
                                .toList()));
                commits.getLast().mutations.forEach(reference::apply);
                snapshots.add(reference.vertices.get(ID));
            }
            (isBlind ? commits.reversed() : commits)
                    .forEach(commit -> fixture.apply(new Version(commit.timestamp, 1), commit.mutations, _ -> {}));
            if (random.nextInt(3) == 0) {
                fixture.writeBack();
            }
            int timestamp = Math.max(0, snapshots.size() - 1 - random.nextInt(12));
            assertThat(readProperties(fixture, timestamp))
                    .isEqualTo(snapshots.get(timestamp).properties());
            ReadResult scan = fixture.read(new ReadOperation.VertexScan(VertexQuery.WHOLE, 2, null), timestamp);
            assertThat(((ReadResult.VertexScan) scan).vertices()).containsExactly(snapshots.get(timestamp));
        }
    }

    private static Mutation createWrite(Random random, boolean isBlind) {
        String key = "key" + random.nextInt(5);
        return isBlind || random.nextBoolean()
                ? setProperty(key, random.nextInt() + "x".repeat(VALUE_LENGTHS[random.nextInt(VALUE_LENGTHS.length)]))
                : new Mutation.SetProperty(ID, key, List.of());
    }

    private static boolean isOversized(StoreFixture fixture, int maxBytes, Mutation mutation) {
        try (LoadedKeys _ = fixture.awaitKeys(fixture.graph.loadRows(List.of(mutation), maxBytes))) {
            return fixture.graph.findOversizedVertex(List.of(mutation), maxBytes) != null;
        }
    }

    private static StoreFixture createLargeVertex() {
        StoreFixture fixture = new StoreFixture(1, 16 << 20);
        fixture.commit(
                1,
                new Mutation.CreateVertex(new VertexRecord(ID, "document", Map.of())),
                setProperty("body", "x".repeat(ROW_BYTES)));
        fixture.reopen();
        return fixture;
    }

    private static Map<String, List<PropertyValue>> readProperties(StoreFixture fixture, long timestamp) {
        ReadResult result = fixture.read(new ReadOperation.Vertices(VertexQuery.WHOLE, List.of(ID)), timestamp);
        return ResultDecoder.decodeVertices(result, List.of(ID)).getFirst().properties();
    }

    private static Mutation setProperty(String key, Object value) {
        return new Mutation.SetProperty(ID, key, List.of(PropertyValue.of(value)));
    }
}
