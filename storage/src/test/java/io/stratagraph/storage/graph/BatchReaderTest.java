package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadBatchDecoder;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.storage.ResultDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** The shortcuts of a batch: probed cache addresses, compiled templates, and results from a head that has later changes. */
class BatchReaderTest {
    private static final ElementId HUB = ElementId.of("hub");
    private static final List<String> LABELS = List.of("paid", "uses", "owns");
    private static final Comparator<EdgeRecord> KEY_ORDER = Comparator.<EdgeRecord>comparingInt(
                    edge -> LABELS.indexOf(edge.key().label()))
            .thenComparing(edge -> edge.key().inVertex());

    /** The rows are about twice the size of the cache, so the misses of a batch overwrite entries that it has probed. */
    @Property(tries = 20, seed = "1", shrinking = ShrinkingMode.OFF)
    void readsBatchThatEvictsItsOwnEntries(@ForAll long seed) {
        Random random = new Random(seed);
        StoreFixture fixture = new StoreFixture(seed, 64 << 10);
        List<ElementId> ids = IntStream.range(0, 200)
                .mapToObj(
                        index -> index % 2 == 0 ? ElementId.of(1L << (index % 64) | index) : ElementId.of("v" + index))
                .distinct()
                .toList();
        Map<ElementId, VertexRecord> expected = new HashMap<>();
        for (ElementId id : ids) {
            expected.put(id, new VertexRecord(id, "card", Map.of()));
            fixture.commit(1, new Mutation.CreateVertex(expected.get(id)));
        }
        for (long timestamp = 2; timestamp < 40; timestamp++) {
            for (ElementId id : chooseIds(random, ids, 30)) {
                List<PropertyValue> values = List.of(PropertyValue.of(timestamp + "x".repeat(random.nextInt(800))));
                expected.put(id, new VertexRecord(id, "card", Map.of("note", values)));
                fixture.commit(timestamp, new Mutation.SetProperty(id, "note", values));
            }
            fixture.writeBack();
            List<List<ElementId>> reads = Stream.generate(() -> chooseIds(random, ids, random.nextInt(5)))
                    .limit(150)
                    .toList();

            List<ReadResult> results = readBatch(
                    fixture,
                    timestamp,
                    reads.stream()
                            .map(read -> new ReadOperation.Vertices(VertexQuery.WHOLE, read))
                            .toList());

            for (int index = 0; index < reads.size(); index++) {
                assertThat(ResultDecoder.decodeVertices(results.get(index), reads.get(index)))
                        .isEqualTo(reads.get(index).stream().map(expected::get).toList());
            }
        }
    }

    @Example
    void compilesTemplatesAgainAfterNamesGainTokens() {
        StoreFixture fixture = new StoreFixture(1, 16 << 20);
        List<ReadOperation> reads = List.of(
                new ReadOperation.Vertices(
                        new VertexQuery(List.of("card"), List.of(), true, List.of("status")), List.of(HUB)),
                createNeighborRead(List.of("paid"), 10));
        assertThat(ResultDecoder.decodeVertices(readBatch(fixture, 1, reads).getFirst(), List.of(HUB)))
                .isEmpty();

        VertexRecord card = new VertexRecord(HUB, "card", Map.of("status", List.of(PropertyValue.of("new"))));
        fixture.commit(2, new Mutation.CreateVertex(card), new Mutation.AddEdge(Direction.OUT, createEdge("paid", 7)));

        List<ReadResult> results = readBatch(fixture, 2, reads);
        assertThat(ResultDecoder.decodeVertices(results.getFirst(), List.of(HUB)))
                .containsExactly(card);
        assertThat(decodeNeighbors(results.getLast())).containsExactly(ElementId.of(7));
    }

    /** The filter of the lock table compares these hashes with the hash codes of its keys. */
    @Example
    void decodesTheHashCodeOfEachKey() {
        List<ElementId> ids = Stream.concat(
                        IntStream.range(0, Long.SIZE).mapToObj(shift -> ElementId.of(1L << shift)),
                        Stream.of(ElementId.of(0), ElementId.of(-1), HUB, ElementId.of("\u00e9".repeat(100))))
                .toList();
        BatchReader reader = new StoreFixture(1, 0).graph.getBatchReader();
        for (ReadOperation read : List.of(
                new ReadOperation.Vertices(VertexQuery.LABEL, ids),
                new ReadOperation.Claims(ids.stream().map(ClaimKey::forEdgeId).toList()))) {
            ReadBatchDecoder<?> batch = reader.openBatch(ReadBatch.encodeRead(read, 1));
            assertThat(IntStream.range(0, ids.size()).mapToObj(batch::getKeyHash))
                    .isEqualTo(read.getKeys().stream().map(Object::hashCode).toList());
        }
    }

    /** A limited read returns the first edges in key order at every snapshot, and an edge past its limit is not among them. */
    @Property(tries = 20, seed = "2", shrinking = ShrinkingMode.OFF)
    void limitedReadsReturnTheFirstEdgesOfTheirSnapshot(@ForAll long seed) {
        Random random = new Random(seed);
        StoreFixture fixture = new StoreFixture(seed, 16 << 20);
        // The order of first use is the order of the label tokens, and so of the lists.
        List<EdgeRecord> edges = new ArrayList<>(
                LABELS.stream().map(label -> createEdge(label, 0)).toList());
        edges.forEach(edge -> fixture.commit(0, new Mutation.AddEdge(Direction.OUT, edge)));
        List<List<EdgeRecord>> snapshots = new ArrayList<>(List.of(List.copyOf(edges)));
        for (int timestamp = 1; timestamp < 600; timestamp++) {
            EdgeRecord changed = random.nextInt(5) == 0 && !edges.isEmpty()
                    ? edges.get(random.nextInt(edges.size()))
                    : createEdge(random);
            if (edges.remove(changed)) {
                fixture.commit(timestamp, new Mutation.RemoveEdge(Direction.OUT, changed));
            } else {
                edges.add(changed);
                fixture.commit(timestamp, new Mutation.AddEdge(Direction.OUT, changed));
            }
            snapshots.add(List.copyOf(edges));

            int readTimestamp = Math.max(0, timestamp - random.nextInt(4));
            ReadOperation.Adjacency read = createNeighborRead(
                    LABELS.stream().filter(_ -> random.nextBoolean()).toList(),
                    random.nextInt(random.nextBoolean() ? 5 : 200));
            List<EdgeRecord> snapshot = snapshots.get(readTimestamp);
            List<ElementId> expected = selectNeighbors(snapshot.stream(), read.query());
            assertThat(decodeNeighbors(fixture.read(read, readTimestamp))).isEqualTo(expected);
            byte[] limitKey = fixture.graph.findLimitKey(read, read.ids().getFirst(), readTimestamp);
            Predicate<EdgeRecord> isPastLimit = edge -> limitKey != null
                    && Arrays.compareUnsigned(fixture.graph.findEdgeKey(Direction.OUT, edge), limitKey) > 0;
            assertThat(Stream.generate(() -> createEdge(random)).limit(10).filter(isPastLimit))
                    .allMatch(pending -> selectNeighbors(
                                    Stream.concat(snapshot.stream(), Stream.of(pending)), read.query())
                            .equals(expected));
        }
    }

    private static List<ReadResult> readBatch(
            StoreFixture fixture, long timestamp, List<? extends ReadOperation> reads) {
        ByteWriter request = new ByteWriter();
        reads.forEach(read -> request.writeRaw(ReadBatch.encodeRead(read, timestamp)));
        BatchReader reader = fixture.graph.getBatchReader();
        reader.openBatch(request.toByteArray());
        RequestContext context = fixture.createContext();
        List<CompletableFuture<ReadResult.KeyResults>> results = new ArrayList<>();
        for (int read = 0; read < reads.size(); read++) {
            ByteWriter output = new ByteWriter();
            results.add(
                    reader.tryWriteKeyResults(read, output)
                            ? CompletableFuture.completedFuture(
                                    new ReadResult.KeyResults(output.getBuffer(), 0, output.getSize()))
                            : reader.readLater(read, context));
        }
        try (context) {
            return results.stream().<ReadResult>map(fixture.simulation::await).toList();
        }
    }

    private static List<ElementId> chooseIds(Random random, List<ElementId> ids, int count) {
        return random.ints(count, 0, ids.size()).mapToObj(ids::get).toList();
    }

    private static List<ElementId> selectNeighbors(Stream<EdgeRecord> edges, AdjacencyQuery query) {
        return edges.filter(query::matches)
                .sorted(KEY_ORDER)
                .limit(query.limit())
                .map(edge -> edge.key().inVertex())
                .toList();
    }

    private static List<ElementId> decodeNeighbors(ReadResult result) {
        return ResultDecoder.decodeResults(result, AdjacencyPage.CODEC)
                .getFirst()
                .neighbors();
    }

    private static ReadOperation.Adjacency createNeighborRead(List<String> labels, int limit) {
        return new ReadOperation.Adjacency(
                AdjacencyQuery.of(Direction.OUT, labels, limit, AdjacencyQuery.Output.NEIGHBORS), List.of(HUB), null);
    }

    /** Half of the edges have the second label, whose list outgrows the cached head. */
    private static EdgeRecord createEdge(Random random) {
        return createEdge(LABELS.get((random.nextInt(4) + 1) / 2), random.nextInt(5000));
    }

    private static EdgeRecord createEdge(String label, long target) {
        return new EdgeRecord(new EdgeKey(HUB, label, ElementId.of(target), ElementId.of(1), false), Map.of());
    }
}
