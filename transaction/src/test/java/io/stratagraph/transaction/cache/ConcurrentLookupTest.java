package io.stratagraph.transaction.cache;

import static io.stratagraph.transaction.cache.CacheFixture.KEY;
import static io.stratagraph.transaction.cache.CacheFixture.LABEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.stream.ChangeEvents;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Threads look up rows and lists while another one updates, fills, moves and evicts them. The write at timestamp {@code t} changes
 * vertex {@code t % VERTEX_COUNT}, so a reader knows every value of every snapshot.
 */
class ConcurrentLookupTest {
    private static final int VERTEX_COUNT = 500;
    private static final int WRITE_COUNT = 200_000;
    private static final int READER_COUNT = 3;
    private static final int EDGE_COUNT = 3;
    private static final int FIRST_TIMESTAMP = (EDGE_COUNT + 1) * VERTEX_COUNT;

    private static final AdjacencyQuery NEWEST_EDGES = new AdjacencyQuery(
            Direction.OUT,
            List.of(LABEL),
            null,
            List.of(),
            new PropertyOrder(KEY, true),
            EDGE_COUNT,
            AdjacencyQuery.Output.EDGES,
            null);

    private CacheFixture fixture;
    private volatile boolean isWriting = true;

    /** The smaller cache evicts all the time, and the larger one only compacts. */
    @ParameterizedTest
    @ValueSource(ints = {64 << 10, 4 << 20})
    void everyHitHasTheValueOfItsSnapshot(int capacityBytes) throws Exception {
        fixture = new CacheFixture(new CacheOptions(CacheOptions.Scope.ALL, capacityBytes, 2, 6, 64, Duration.ZERO, 1));
        fixture.close(FIRST_TIMESTAMP);
        try (ExecutorService threads = Executors.newFixedThreadPool(READER_COUNT)) {
            List<Future<Integer>> hitCounts = IntStream.range(0, READER_COUNT)
                    .mapToObj(seed -> threads.submit(() -> readUntilWritesEnd(new Random(seed))))
                    .toList();
            try {
                writeAll();
            } finally {
                isWriting = false;
            }
            for (Future<Integer> hitCount : hitCounts) {
                assertThat(hitCount.get()).isPositive();
            }
        }
    }

    private void writeAll() {
        for (long timestamp = FIRST_TIMESTAMP + 1; timestamp <= WRITE_COUNT; timestamp++) {
            fillIfAbsent(timestamp % VERTEX_COUNT, timestamp - 1);
            VertexRecord row = createRow(timestamp);
            fixture.lock(
                    timestamp,
                    timestamp,
                    new Mutation.SetProperty(row.id(), KEY, row.getValues(KEY)),
                    new Mutation.AddEdge(Direction.OUT, createEdge(timestamp)));
            fixture.close(timestamp);
            fixture.release(timestamp, timestamp);
            fixture.updater.mergeOldChanges();
        }
    }

    private void fillIfAbsent(long number, long timestamp) {
        ElementId id = createId(number);
        if (fixture.cache.table.findEntry(ChangeEvents.ROW, ElementId.CODEC.toBytes(id)) == null) {
            fixture.fillRow(createRow(findLastWrite(number, timestamp)), timestamp);
        }
        if (fixture.cache.table.findEntry(ChangeEvents.OUT_EDGES, ElementId.CODEC.toBytes(id)) == null) {
            OpenEntry entry = fixture.beginListFill(id, LABEL);
            fixture.finishListFill(entry, LABEL, listNewestEdges(number, timestamp), true, timestamp);
        }
    }

    /** Its last pass follows the writes, so it has hits however the threads are scheduled. */
    private int readUntilWritesEnd(Random random) {
        ReadSections.Reader sections = fixture.sections.addReader();
        while (isWriting) {
            sections.beginSection();
            long closedTimestamp = fixture.cache.getClosedTimestamp();
            long number = random.nextBoolean() ? closedTimestamp + random.nextInt(3) : random.nextInt(VERTEX_COUNT);
            checkVertex(number % VERTEX_COUNT, closedTimestamp + random.nextInt(-2, 3));
            sections.endSection();
        }
        return IntStream.range(0, VERTEX_COUNT)
                .map(number -> checkVertex(number, WRITE_COUNT))
                .sum();
    }

    private int checkVertex(long number, long timestamp) {
        CacheFixture.Result<VertexRecord> row = fixture.lookUpRow(createId(number), VertexQuery.WHOLE, timestamp);
        if (row.outcome() == Outcome.HIT) {
            assertThat(row.value()).isEqualTo(createRow(findLastWrite(number, timestamp)));
        }
        CacheFixture.Result<List<EdgeRecord>> edges = fixture.lookUpEdges(createId(number), NEWEST_EDGES, timestamp);
        if (edges.outcome() == Outcome.HIT) {
            assertThat(edges.value()).isEqualTo(listNewestEdges(number, timestamp));
        }
        return (row.outcome() == Outcome.HIT ? 1 : 0) + (edges.outcome() == Outcome.HIT ? 1 : 0);
    }

    private static long findLastWrite(long number, long timestamp) {
        return timestamp - Math.floorMod(timestamp - number, VERTEX_COUNT);
    }

    private static List<EdgeRecord> listNewestEdges(long number, long timestamp) {
        return LongStream.range(0, EDGE_COUNT)
                .mapToObj(age -> createEdge(findLastWrite(number, timestamp) - age * VERTEX_COUNT))
                .toList();
    }

    private static ElementId createId(long number) {
        return number % 2 == 0 ? ElementId.of(number) : ElementId.of("vertex-" + number);
    }

    private static VertexRecord createRow(long timestamp) {
        String value = timestamp + "x".repeat((int) (timestamp % 61));
        return new VertexRecord(
                createId(timestamp % VERTEX_COUNT), "account", Map.of(KEY, List.of(PropertyValue.of(value))));
    }

    private static EdgeRecord createEdge(long timestamp) {
        return new EdgeRecord(
                new EdgeKey(createId(timestamp % VERTEX_COUNT), LABEL, createId(timestamp), ElementId.of(0), false),
                Map.of(KEY, timestamp));
    }
}
