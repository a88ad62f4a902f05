package io.stratagraph.transaction.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.VertexResults;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Events, fills and lookups on the cache of one partition, without a cluster. */
class CacheUpdaterTest {
    private static final long CAPACITY_BYTES = 128 << 10;
    private static final int LIST_LENGTH = 8;
    private static final ElementId VERTEX = ElementId.of("v");
    private static final String LABEL = "paid";
    private static final String KEY = "time";
    private static final PropertyOrder NEWEST_FIRST = new PropertyOrder(KEY, true);

    /** Values of several types, some of which a comparison rounds to the same number. */
    private static final List<Object> VALUES = List.of(
            1L, 2, 3L, 3.0, 4.5, 1 << 24, (float) (1 << 24), (1 << 24) + 1, 1L << 53, 0x1p53, (1L << 53) + 1, "a", "b");

    private PartitionCache cache = createCache();
    private CacheUpdater updater = createUpdater();

    @Test
    void appliesBlindWritesInCommitOrderWhateverOrderTheyAreReleasedIn() {
        fillRow(VERTEX, 10);
        lock(1, 11, setValue(KEY, 1L));
        lock(2, 11, setValue(KEY, 2L));
        updater.onReleased(2, 30);
        mergeThrough(40);
        assertThat(lookUpRow(VertexQuery.WHOLE, 35, new ByteWriter())).isEqualTo(Outcome.UNUSABLE);
        updater.onReleased(1, 20);

        assertThat(List.of(readValue(15), readValue(25), readValue(35))).containsExactly(0L, 1L, 2L);
        mergeThrough(40);
        assertThat(readValue(35)).isEqualTo(2L);
        assertThat(lookUpRow(VertexQuery.WHOLE, 25, new ByteWriter())).isEqualTo(Outcome.UNUSABLE);
    }

    @Test
    void servesOtherPropertiesWhileAWriteIsPending() {
        fillRow(VERTEX, 10);
        lock(1, 11, setValue("other", 1L));

        assertThat(readValue(20)).isEqualTo(0L);
        assertThat(lookUpRow(VertexQuery.WHOLE, 20, new ByteWriter())).isEqualTo(Outcome.UNUSABLE);
    }

    @Test
    void keepsServingARowWithOneConstantlyWrittenProperty() {
        fillRow(VERTEX, 10);
        LongStream.rangeClosed(1, 500).forEach(id -> lock(id, 11, setValue("hot", id)));
        LongStream.rangeClosed(1, 500).forEach(id -> updater.onReleased(id, 11));
        lock(501, 12, setValue(KEY, 1L));
        updater.onReleased(501, 12);
        mergeThrough(20);

        assertThat(readValue(20)).isEqualTo(1L);
        assertThat(lookUpRow(VertexQuery.WHOLE, 20, new ByteWriter())).isEqualTo(Outcome.UNUSABLE);
        mergeThrough(Timestamps.fromMillis(11_000));
        assertThat(lookUpRow(VertexQuery.WHOLE, 20, new ByteWriter())).isEqualTo(Outcome.ABSENT);
    }

    @Test
    void fillsAListThatConstantlyGainsEdgesPastItsEnd() {
        updater.beginFill(createListKey(), 1);
        LongStream.rangeClosed(1, 500).forEach(id -> lock(id, 11, new Mutation.AddEdge(Direction.OUT, createEdge(id))));
        updater.finishFill(
                createListKey(),
                1,
                10,
                CachedList.create(List.of(createEdge(0)), Direction.OUT, true, null)
                        .encode());

        AdjacencyQuery query = AdjacencyQuery.of(Direction.OUT, List.of(LABEL), 1, AdjacencyQuery.Output.NEIGHBORS);
        KeyLookup lookup = new ListLookup(query, LIST_LENGTH, new ByteWriter(), new ByteWriter());
        assertThat(lookup.writeResult(cache, VERTEX, 20, new ByteWriter())).isEqualTo(Outcome.HIT);
    }

    @Test
    void appendsNoEdgeToAListThatWasTruncatedSinceItsLock() {
        updater.beginFill(createListKey(), 1);
        updater.finishFill(
                createListKey(),
                1,
                10,
                CachedList.create(List.of(), Direction.OUT, false, null).encode());
        LongStream.rangeClosed(1, LIST_LENGTH + 2)
                .forEach(id -> lock(id, 10 + id, new Mutation.AddEdge(Direction.OUT, createEdge(id))));
        LongStream.rangeClosed(1, LIST_LENGTH + 2).forEach(id -> updater.onReleased(id, 10 + id));
        mergeThrough(10 + LIST_LENGTH + 1);

        AdjacencyQuery query =
                AdjacencyQuery.of(Direction.OUT, List.of(LABEL), LIST_LENGTH + 1, AdjacencyQuery.Output.NEIGHBORS);
        KeyLookup lookup = new ListLookup(query, LIST_LENGTH, new ByteWriter(), new ByteWriter());
        assertThat(lookup.writeResult(cache, VERTEX, 100, new ByteWriter())).isEqualTo(Outcome.UNUSABLE);
    }

    @Test
    void discardsAFillWhoseEntryWasEvicted() {
        byte[] key = createRowKey(VERTEX);
        updater.beginFill(key, 1);
        for (long id = 0; id < 100_000 && updater.findEntry(key) != null; id++) {
            fillRow(ElementId.of(id), 10);
        }
        lock(1, 11, setValue(KEY, 1L));
        updater.finishFill(key, 1, 10, CachedRow.encode(createVertex(VERTEX)));

        assertThat(lookUpRow(VertexQuery.WHOLE, 20, new ByteWriter())).isEqualTo(Outcome.ABSENT);
    }

    @Test
    void staysWithinItsCapacity() {
        LongStream.range(0, 20_000).forEach(id -> fillRow(ElementId.of(id), 10));

        assertThat(cache.getUsedBytes()).isBetween(CAPACITY_BYTES / 2, CAPACITY_BYTES);
    }

    @Test
    void removesAnEntryWhoseMutationWasOmitted() {
        fillRow(VERTEX, 10);
        lock(1, 11, setValue(KEY, "x".repeat(4_000)));
        updater.onReleased(1, 11);

        assertThat(lookUpRow(VertexQuery.WHOLE, 20, new ByteWriter())).isEqualTo(Outcome.ABSENT);
    }

    @Property(tries = 200, seed = "1")
    void everyHitOfAListEqualsTheQueryOnAllEdges(@ForAll long seed) {
        cache = createCache();
        updater = createUpdater();
        Random random = new Random(seed);
        updater.beginFill(createListKey(), 1);
        updater.finishFill(
                createListKey(),
                1,
                1,
                CachedList.create(List.of(), Direction.OUT, false, KEY).encode());
        List<EdgeRecord> edges = new ArrayList<>();
        int hitCount = 0;
        for (long timestamp = 2; timestamp < 60; timestamp++) {
            lock(timestamp, timestamp, drawMutation(random, edges, timestamp));
            updater.onReleased(timestamp, timestamp);
            mergeThrough(timestamp - random.nextInt(3));
            AdjacencyQuery query = drawQuery(random);
            ByteWriter result = new ByteWriter();
            KeyLookup lookup = new ListLookup(query, LIST_LENGTH, new ByteWriter(), new ByteWriter());
            if (lookup.writeResult(cache, VERTEX, timestamp, result) == Outcome.HIT) {
                hitCount++;
                assertSelection(
                        query,
                        AdjacencyPage.CODEC.fromBytes(result.toByteArray()).edges(),
                        edges);
            }
        }
        assertThat(hitCount).isGreaterThanOrEqualTo(LIST_LENGTH);
    }

    private static void assertSelection(AdjacencyQuery query, List<EdgeRecord> actual, List<EdgeRecord> edges) {
        List<EdgeRecord> matches =
                new ArrayList<>(edges.stream().filter(query::matches).toList());
        int expectedCount = Math.min(query.limit(), matches.size());
        if (query.order() == null) {
            assertThat(actual).hasSize(expectedCount).doesNotHaveDuplicates().isSubsetOf(matches);
        } else {
            matches.sort(query.order().createEdgeComparator());
            assertThat(actual).isEqualTo(matches.subList(0, expectedCount));
        }
    }

    private static Mutation drawMutation(Random random, List<EdgeRecord> edges, long localId) {
        if (!edges.isEmpty() && random.nextInt(3) == 0) {
            return new Mutation.RemoveEdge(Direction.OUT, edges.remove(random.nextInt(edges.size())));
        }
        edges.add(new EdgeRecord(
                new EdgeKey(VERTEX, LABEL, ElementId.of(random.nextInt(3)), ElementId.of(localId), false),
                random.nextInt(10) == 0 ? Map.of() : Map.of(KEY, drawValue(random))));
        return new Mutation.AddEdge(Direction.OUT, edges.getLast());
    }

    private static AdjacencyQuery drawQuery(Random random) {
        Operator operator =
                List.of(Operator.EQ, Operator.GT, Operator.GTE, Operator.LT).get(random.nextInt(4));
        return new AdjacencyQuery(
                Direction.OUT,
                List.of(LABEL),
                null,
                random.nextInt(3) == 0 ? List.of() : List.of(PropertyFilter.of(KEY, operator, drawValue(random))),
                random.nextBoolean() ? null : random.nextBoolean() ? NEWEST_FIRST : new PropertyOrder(KEY, false),
                random.nextBoolean() ? AdjacencyQuery.NO_LIMIT : random.nextInt(LIST_LENGTH + 2),
                AdjacencyQuery.Output.EDGES,
                null);
    }

    private static Object drawValue(Random random) {
        return VALUES.get(random.nextInt(VALUES.size()));
    }

    private static PartitionCache createCache() {
        return new PartitionCache(new Simulation(1).addNode("front").start().getLoop(), 0, CAPACITY_BYTES);
    }

    private CacheUpdater createUpdater() {
        return new CacheUpdater(cache, new CacheOptions(CAPACITY_BYTES, 2, LIST_LENGTH, 64, Duration.ZERO));
    }

    private static VertexRecord createVertex(ElementId id) {
        return new VertexRecord(id, "account", Map.of(KEY, List.of(PropertyValue.of(0L))));
    }

    private static byte[] createRowKey(ElementId id) {
        ByteWriter key = new ByteWriter();
        ChangeEvents.writeRowKey(key, id);
        return key.toByteArray();
    }

    private static byte[] createListKey() {
        ByteWriter key = new ByteWriter();
        ChangeEvents.writeListKeyPrefix(key, VERTEX, Direction.OUT);
        key.writeString(LABEL);
        return key.toByteArray();
    }

    private static EdgeRecord createEdge(long neighbor) {
        return new EdgeRecord(new EdgeKey(VERTEX, LABEL, ElementId.of(neighbor), ElementId.of(0), false), Map.of());
    }

    private static Mutation setValue(String key, Object value) {
        return new Mutation.SetProperty(VERTEX, key, List.of(PropertyValue.of(value)));
    }

    private void fillRow(ElementId id, long timestamp) {
        updater.beginFill(createRowKey(id), 0);
        updater.finishFill(createRowKey(id), 0, timestamp, CachedRow.encode(createVertex(id)));
    }

    private void lock(long transactionId, long minCommitTimestamp, Mutation mutation) {
        ByteWriter events = new ByteWriter();
        ChangeEvents.writeLocked(events, transactionId, minCommitTimestamp, List.of(mutation), true, new ByteWriter());
        updater.applyEvents(events.toByteArray(), 0);
    }

    private void mergeThrough(long timestamp) {
        cache.finishSync(timestamp, timestamp);
        updater.mergeOldChanges();
    }

    private Outcome lookUpRow(VertexQuery query, long timestamp, ByteWriter result) {
        return new RowLookup(query, new ByteWriter(), new ByteWriter()).writeResult(cache, VERTEX, timestamp, result);
    }

    private Object readValue(long timestamp) {
        ByteWriter result = new ByteWriter();
        VertexQuery query = new VertexQuery(List.of(), List.of(), true, List.of(KEY));
        assertThat(lookUpRow(query, timestamp, result)).isEqualTo(Outcome.HIT);
        return VertexResults.readRecord(new ByteReader(result.toByteArray()), VERTEX)
                .getValues(KEY)
                .getFirst()
                .value();
    }
}
