package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.Gauge;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.ResultDecoder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads of keys that are not cached: shared and parallel loads, their bounds, and warming. */
class MissPathTest {
    private static final List<ElementId> IDS =
            LongStream.range(0, 20_000).mapToObj(ElementId::of).toList();
    private static final AdjacencyQuery NEIGHBORS =
            AdjacencyQuery.of(Direction.OUT, List.of("uses"), 20, AdjacencyQuery.Output.NEIGHBORS);

    @Test
    void concurrentReadersShareOneLoad() {
        StoreFixture fixture = createColdStore(16 << 20, 1);
        List<CompletableFuture<ReadResult>> reads = Stream.generate(() -> startRead(fixture, IDS.subList(0, 1)))
                .limit(100)
                .toList();
        assertThat(fixture.disk.countAccesses(() -> fixture.simulation.await(Futures.collectAll(reads))))
                .isEqualTo(1);
    }

    @Test
    void refusesReadsAboveQueueLimitButLoadsRowsOfCommit() {
        StoreFixture fixture = createColdStore(16 << 20, IDS.size());
        List<CompletableFuture<ReadResult>> reads =
                IDS.stream().map(id -> startRead(fixture, List.of(id))).toList();

        assertThatThrownBy(() -> fixture.simulation.await(reads.getLast()))
                .hasMessageStartingWith("RETRYABLE: A storage node is overloaded");
        fixture.commit(2, new Mutation.DropVertex(IDS.getLast()));
        fixture.simulation.await(Futures.collectAll(reads.subList(0, DiskReadQueue.MAX_QUEUED_COUNT_PER_NODE)));
        assertThat(fixture.disk.maxConcurrentReadCount).isBetween(64, 200);
        assertThat(fixture.disk.loopAccessCount).isZero();
    }

    @Test
    void readsFrontierThatIsLargerThanCache() {
        StoreFixture fixture = createColdStore(0, 5000);
        List<ElementId> ids = IDS.subList(0, 5000);
        assertThat(ResultDecoder.decodeVertices(fixture.simulation.await(startRead(fixture, ids)), ids))
                .isEqualTo(ids.stream().map(MissPathTest::createVertex).toList());
        assertThat(fixture.disk.loopAccessCount).isZero();
    }

    @Test
    void cancelledReadStartsNoFurtherLoads() {
        StoreFixture fixture = createColdStore(16 << 20, 0);
        RequestContext context = fixture.createContext();
        CompletableFuture<ReadResult> read =
                fixture.graph.readAsync(new ReadOperation.Vertices(VertexQuery.WHOLE, IDS), 1, context);
        context.cancel(StratagraphException.retryable("The client disconnected"));

        assertThat(fixture.disk.countAccesses(() -> fixture.simulation.runFor(Duration.ofSeconds(1))))
                .isLessThan(300);
        assertThatThrownBy(() -> fixture.simulation.await(read)).hasMessageContaining("disconnected");
    }

    @Test
    void cachesSortedListOnlyWhereItIsRead() {
        StoreFixture fixture = createColdStore(16 << 20, 1);
        ElementId id = IDS.getFirst();
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        for (long time = 0; time < 200; time++) {
            EdgeRecord payment =
                    new EdgeRecord(new EdgeKey(id, "paid", id, ElementId.of(time), false), Map.of("time", time));
            fixture.commit(1, new Mutation.AddEdge(Direction.OUT, payment));
        }
        Gauge cacheBytes = fixture.runtime
                .getMeterRegistry()
                .get("stratagraph.graph.cache.bytes")
                .gauge();

        assertThat(fixture.readPage(NEIGHBORS, id, null, 1).count()).isEqualTo(1);
        assertThat(cacheBytes.value()).isLessThan(100);
        AdjacencyQuery payments = AdjacencyQuery.of(Direction.OUT, List.of("paid"), 500, AdjacencyQuery.Output.COUNT);
        assertThat(fixture.readPage(payments, id, null, 1).count()).isEqualTo(200);
        assertThat(fixture.disk.countAccesses(() -> fixture.readPage(payments, id, null, 1)))
                .isZero();
    }

    @Test
    void cachesAbsentClaimOnlyForShortReads() {
        StoreFixture fixture = createColdStore(16 << 20, 1);
        ReadOperation read = new ReadOperation.Claims(List.of(ClaimKey.forIdempotencyKey("absent")));
        try (RequestContext context =
                new RequestContext(fixture.runtime.getMemoryPool(), WorkClass.BACKGROUND, Long.MAX_VALUE)) {
            fixture.simulation.await(fixture.graph.readAsync(read, 1, context));
        }

        assertThat(fixture.disk.countAccesses(() -> fixture.read(read, 1))).isEqualTo(1);
        assertThat(fixture.disk.countAccesses(() -> fixture.read(read, 1))).isZero();
    }

    @Test
    void warmingEvictsNothing() {
        StoreFixture fixture = createColdStore(128 << 10, IDS.size());
        List<ElementId> ids = IDS.subList(0, 1100);
        fixture.simulation.await(startRead(fixture, ids));

        assertThat(fixture.disk.countAccesses(() -> fixture.simulation.runFor(Duration.ofSeconds(3))))
                .isBetween(1000L, IDS.size() / 2L);
        assertThat(fixture.disk.countAccesses(() -> fixture.simulation.await(startRead(fixture, ids))))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "64, true"})
    void warmsAllHeadsBeforeSortedLists(long cacheMebibytes, boolean listsFit) {
        StoreFixture fixture = createColdStore(cacheMebibytes << 20, 4000);
        List<ElementId> ids = IDS.subList(0, 4000);
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        Map<String, Object> properties = Map.of("time", 1L, "note", "x".repeat(500));
        for (ElementId id : ids) {
            EdgeRecord payment = new EdgeRecord(new EdgeKey(id, "paid", id, id, false), properties);
            fixture.commit(1, new Mutation.AddEdge(Direction.OUT, payment));
        }
        fixture.reopen();
        fixture.graph.setLeader(true);
        fixture.read(new ReadOperation.Adjacency(NEIGHBORS, ids.subList(0, 1100), null), 1);
        fixture.simulation.runFor(Duration.ofSeconds(10));
        AdjacencyQuery payments = AdjacencyQuery.of(Direction.OUT, List.of("paid"), 20, AdjacencyQuery.Output.COUNT);

        assertThat(fixture.disk.countAccesses(() -> fixture.read(new ReadOperation.Adjacency(NEIGHBORS, ids, null), 1)))
                .isZero();
        assertThat(fixture.disk.countAccesses(() -> fixture.read(new ReadOperation.Adjacency(payments, ids, null), 1))
                        == 0)
                .isEqualTo(listsFit);
    }

    @Test
    void preloadsEdgesWithoutAnyRead() {
        StoreFixture fixture = createColdStore(16 << 20, 3000);
        fixture.graph.preloadCache();
        fixture.simulation.runFor(Duration.ofSeconds(2));

        assertThat(fixture.disk.countAccesses(
                        () -> fixture.read(new ReadOperation.Adjacency(NEIGHBORS, IDS.subList(0, 3000), null), 1)))
                .isZero();
    }

    @Test
    void followerWarmsEdgesAfterLeaderOfItsLoop() {
        StoreFixture fixture = createColdStore(16 << 20, 3000);
        fixture.graph.setLeader(true);
        fixture.read(new ReadOperation.Adjacency(NEIGHBORS, IDS.subList(0, 1100), null), 1);
        fixture.simulation.runFor(Duration.ofSeconds(2));
        fixture.reopen();
        fixture.simulation.runFor(Duration.ofSeconds(2));

        assertThat(fixture.disk.countAccesses(
                        () -> fixture.read(new ReadOperation.Adjacency(NEIGHBORS, IDS.subList(0, 3000), null), 1)))
                .isZero();
    }

    @Test
    void followerUnderSteadyWritesScansNothingWithoutAnotherPassOfALeader() {
        StoreFixture fixture = createColdStore(64 << 20, 3000);
        fixture.graph.setLeader(true);
        fixture.read(new ReadOperation.Adjacency(NEIGHBORS, IDS.subList(0, 1100), null), 1);
        fixture.simulation.runFor(Duration.ofSeconds(2));
        fixture.reopen();
        fixture.simulation.runFor(Duration.ofSeconds(10));

        long accessCount = 0;
        for (int second = 0; second < 10; second++) {
            for (ElementId id : IDS.subList(0, 1000)) {
                EdgeKey key = new EdgeKey(id, "uses", id, ElementId.of("edge" + second), true);
                fixture.commit(
                        2, new Mutation.AddEdge(Direction.OUT, new EdgeRecord(key, Map.of("note", "x".repeat(500)))));
            }
            fixture.writeBack();
            accessCount += fixture.disk.countAccesses(() -> fixture.simulation.runFor(Duration.ofSeconds(1)));
        }

        assertThat(accessCount).isZero();
    }

    @Test
    void prefetchOfNewNamesChangesNothing() {
        StoreFixture fixture = createColdStore(16 << 20, 10);
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        ElementId id = IDS.getFirst();
        fixture.read(new ReadOperation.Adjacency(NEIGHBORS, List.of(id), null), 1);
        fixture.writeBack();
        Mutation addition = new Mutation.AddEdge(
                Direction.OUT, new EdgeRecord(new EdgeKey(id, "paid", id, id, false), Map.of("time", 1L)));

        assertThat(fixture.disk.countAccesses(() -> fixture.graph.prefetchUnits(Collections.nCopies(1000, addition))))
                .isZero();
        assertThat(fixture.graph.getDirtyBytes()).isZero();
    }

    @Test
    void followerWarmsHeadsOfBothDirectionsBeforeSortedLists() {
        StoreFixture fixture = createColdStore(8 << 20, 2000);
        List<ElementId> ids = IDS.subList(0, 2000);
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        for (ElementId id : ids) {
            EdgeKey key = new EdgeKey(id, "paid", id, id, false);
            fixture.commit(1, new Mutation.AddEdge(Direction.IN, new EdgeRecord(key, Map.of("time", 1L))));
        }
        AdjacencyQuery incoming = AdjacencyQuery.of(Direction.IN, List.of("uses"), 20, AdjacencyQuery.Output.COUNT);
        fixture.reopen();
        fixture.graph.setLeader(true);
        fixture.read(new ReadOperation.Adjacency(incoming, ids, null), 1);
        fixture.read(new ReadOperation.Adjacency(NEIGHBORS, ids, null), 1);
        fixture.simulation.runFor(Duration.ofSeconds(3));
        fixture.reopen();
        for (ElementId id : ids) {
            EdgeKey key = new EdgeKey(id, "paid", id, ElementId.of("large"), true);
            Map<String, Object> properties = Map.of("time", 2L, "note", "x".repeat(4000));
            fixture.commit(2, new Mutation.AddEdge(Direction.IN, new EdgeRecord(key, properties)));
        }
        fixture.reopen();
        fixture.simulation.runFor(Duration.ofSeconds(10));

        assertThat(fixture.disk.countAccesses(() -> fixture.read(new ReadOperation.Adjacency(NEIGHBORS, ids, null), 2)))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void warmsWithoutMissesOnceBulkLoadHasEnded(boolean isLeader) {
        StoreFixture fixture = createColdStore(64 << 20, 0);
        fixture.graph.setLeader(isLeader);
        fixture.simulation.runFor(Duration.ofSeconds(5));
        Gauge cacheBytes = fixture.runtime
                .getMeterRegistry()
                .get("stratagraph.graph.cache.bytes")
                .gauge();
        for (int index = 0; index < IDS.size(); index++) {
            ElementId id = IDS.get(index);
            EdgeRecord edge = new EdgeRecord(new EdgeKey(id, "uses", id, id, false), Map.of("note", "x".repeat(100)));
            fixture.commit(1, new Mutation.AddEdge(Direction.OUT, edge));
            if (index % 2000 == 1999) {
                fixture.writeBack();
                fixture.simulation.runFor(Duration.ofSeconds(1));
            }
        }
        assertThat(cacheBytes.value()).isZero();

        fixture.simulation.runFor(Duration.ofSeconds(10));

        assertThat(fixture.disk.countAccesses(() -> fixture.read(new ReadOperation.Adjacency(NEIGHBORS, IDS, null), 1)))
                .isZero();
    }

    @Test
    void leaderReplacesUnreadEntriesOfClosedFollower() {
        StoreFixture fixture = createColdStore(1 << 20, IDS.size());
        fixture.simulation.runFor(Duration.ofSeconds(10));
        fixture.reopen();
        fixture.graph.setLeader(true);
        fixture.simulation.runFor(Duration.ofSeconds(10));

        assertThat(fixture.disk.countAccesses(() -> fixture.simulation.await(startRead(fixture, IDS))))
                .isLessThan(IDS.size() / 100);
    }

    /** Claims are added and replaced while their expiry keys are being loaded. */
    @Test
    void expiresClaimsInOrderWithoutBlocking() {
        StoreFixture fixture = createColdStore(16 << 20, 0);
        List<ClaimKey> claims = IntStream.range(0, 30_000)
                .mapToObj(index -> ClaimKey.forIdempotencyKey("key" + index))
                .toList();
        for (int index = 1; index < claims.size(); index++) {
            fixture.commit(1, new Mutation.PutClaim(claims.get(index), new byte[] {1}, 10 + index, true));
        }
        fixture.reopen();
        CompletableFuture<Void> load = fixture.graph.loadExpiredClaims(25_010);
        fixture.commit(2, new Mutation.PutClaim(claims.get(0), new byte[] {1}, 10, true));
        fixture.commit(2, new Mutation.PutClaim(claims.get(1), new byte[] {1}, 0));
        while (fixture.graph.mayHaveExpiredClaims(25_010)) {
            if (load == null) {
                fixture.graph.expireClaims(25_010);
            } else {
                fixture.simulation.await(load);
            }
            load = fixture.graph.loadExpiredClaims(25_010);
        }

        assertThat(fixture.disk.loopAccessCount).isZero();
        assertThat(IntStream.range(0, claims.size()))
                .allMatch(index -> fixture.containsClaim(claims.get(index)) == (index == 1 || index >= 25_000));
    }

    private static StoreFixture createColdStore(long cacheBytes, int vertexCount) {
        StoreFixture fixture = new StoreFixture(1, cacheBytes);
        for (ElementId id : IDS.subList(0, vertexCount)) {
            EdgeRecord edge = new EdgeRecord(new EdgeKey(id, "uses", id, id, false), Map.of());
            fixture.commit(1, new Mutation.CreateVertex(createVertex(id)), new Mutation.AddEdge(Direction.OUT, edge));
        }
        fixture.reopen();
        return fixture;
    }

    private static VertexRecord createVertex(ElementId id) {
        return new VertexRecord(id, "card", Map.of("number", List.of(PropertyValue.of(id.toValue()))));
    }

    private static CompletableFuture<ReadResult> startRead(StoreFixture fixture, List<ElementId> ids) {
        return fixture.graph.readAsync(new ReadOperation.Vertices(VertexQuery.WHOLE, ids), 1, fixture.createContext());
    }
}
