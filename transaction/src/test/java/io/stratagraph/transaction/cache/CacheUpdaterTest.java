package io.stratagraph.transaction.cache;

import static io.stratagraph.transaction.cache.CacheFixture.KEY;
import static io.stratagraph.transaction.cache.CacheFixture.LABEL;
import static io.stratagraph.transaction.cache.CacheFixture.UNORDERED_LABEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.stream.InterestSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Events, fills and lookups on the cache of one partition, without a cluster. */
class CacheUpdaterTest {
    private static final long CAPACITY_BYTES = 512 << 10;
    private static final int LIST_LENGTH = 8;
    private static final CacheOptions OPTIONS =
            new CacheOptions(CacheOptions.Scope.ALL, CAPACITY_BYTES, 2, LIST_LENGTH, 64, Duration.ZERO, 1);
    private static final ElementId VERTEX = ElementId.of("v");
    private static final PropertyOrder NEWEST_FIRST = new PropertyOrder(KEY, true);

    /** Values of several types, some of which a comparison rounds to the same number. */
    private static final List<Object> VALUES = List.of(
            1L, 2, 3L, 3.0, 4.5, 1 << 24, (float) (1 << 24), (1 << 24) + 1, 1L << 53, 0x1p53, (1L << 53) + 1, "a", "b");

    private CacheFixture fixture = new CacheFixture(OPTIONS);

    @Test
    void appliesBlindWritesInCommitOrderWhateverOrderTheyAreReleasedIn() {
        fixture = new CacheFixture(
                new CacheOptions(CacheOptions.Scope.ALL, CAPACITY_BYTES, 2, LIST_LENGTH, 64, Duration.ofMillis(1), 1));
        fillRow(VERTEX);
        fixture.lock(1, 11, setValue(KEY, 1L));
        fixture.lock(2, 11, setValue(KEY, 2L));
        fixture.release(2, 30);
        fixture.mergeThrough(Timestamps.fromMillis(2));
        assertThat(lookUpRow(VERTEX, 35)).isEqualTo(Outcome.UNUSABLE);
        fixture.release(1, 20);

        assertThat(List.of(readValue(15), readValue(25), readValue(35))).containsExactly(0L, 1L, 2L);
        fixture.mergeThrough(Timestamps.fromMillis(2));
        assertThat(readValue(35)).isEqualTo(2L);
        assertThat(lookUpRow(VERTEX, 25)).isEqualTo(Outcome.UNUSABLE);
    }

    @Test
    void servesOtherPropertiesWhileAWriteIsPending() {
        fillRow(VERTEX);
        fixture.lock(1, 11, setValue("other", 1L));
        fixture.close(20);

        assertThat(readValue(20)).isEqualTo(0L);
        assertThat(lookUpRow(VERTEX, 20)).isEqualTo(Outcome.UNUSABLE);
    }

    @Test
    void keepsServingARowWithOneConstantlyWrittenProperty() {
        fillRow(VERTEX);
        fixture.close(11);
        for (long id = 1; id <= 500; id++) {
            fixture.lock(id, 11, setValue("hot", id));
            assertThat(readValue(11)).isEqualTo(0L);
        }
        LongStream.rangeClosed(1, 500).forEach(id -> fixture.release(id, 11));
        fixture.lock(501, 12, setValue(KEY, 1L));
        fixture.release(501, 12);
        fixture.mergeThrough(20);

        assertThat(readValue(20)).isEqualTo(1L);
        assertThat(lookUpRow(VERTEX, 20)).isEqualTo(Outcome.UNUSABLE);
        fixture.mergeThrough(Timestamps.fromMillis(11_000));
        assertThat(lookUpRow(VERTEX, 20)).isEqualTo(Outcome.ABSENT);
    }

    @Test
    void fillsAListThatConstantlyGainsEdgesPastItsEnd() {
        OpenEntry entry = fixture.beginListFill(VERTEX, UNORDERED_LABEL);
        LongStream.rangeClosed(1, 500).forEach(id -> fixture.lock(id, 11, addEdge(id)));
        fixture.finishListFill(entry, UNORDERED_LABEL, List.of(createEdge(0)), true, 10);
        fixture.close(20);

        assertThat(fixture.lookUpEdges(VERTEX, selectFirstEdges(1), 20).value()).containsExactly(createEdge(0));
    }

    @Test
    void appendsNoEdgeToAListThatWasTruncatedSinceItsLock() {
        fixture.finishListFill(
                fixture.beginListFill(VERTEX, UNORDERED_LABEL), UNORDERED_LABEL, List.of(createEdge(0)), false, 10);
        LongStream.rangeClosed(1, LIST_LENGTH + 1).forEach(id -> fixture.lock(id, 11, addEdge(id)));
        fixture.lock(100, 11, new Mutation.RemoveEdge(Direction.OUT, createEdge(0)));
        LongStream.rangeClosed(1, LIST_LENGTH).forEach(id -> fixture.release(id, 10 + id));
        fixture.release(100, 50);
        fixture.release(LIST_LENGTH + 1, 60);
        fixture.close(100);

        assertThat(fixture.lookUpEdges(VERTEX, selectFirstEdges(LIST_LENGTH), 100)
                        .outcome())
                .isEqualTo(Outcome.UNUSABLE);
    }

    @Test
    void servesNoOrderedQueryOnceAValueOfAnotherTypeLiesPastTheEnd() {
        EdgeKey key = new EdgeKey(VERTEX, LABEL, ElementId.of(1), ElementId.of(1), false);
        List<EdgeRecord> first = List.of(new EdgeRecord(key, Map.of(KEY, 5L)));
        fixture.finishListFill(fixture.beginListFill(VERTEX, LABEL), LABEL, first, true, 10);
        EdgeKey otherKey = new EdgeKey(VERTEX, LABEL, ElementId.of(1), ElementId.of(2), false);
        fixture.lock(1, 20, new Mutation.AddEdge(Direction.OUT, new EdgeRecord(otherKey, Map.of(KEY, 6.0))));
        fixture.release(1, 20);
        fixture.close(30);
        AdjacencyQuery newest = new AdjacencyQuery(
                Direction.OUT, List.of(LABEL), null, List.of(), NEWEST_FIRST, 1, AdjacencyQuery.Output.EDGES, null);

        assertThat(fixture.lookUpEdges(VERTEX, newest, 15).value()).isEqualTo(first);
        assertThat(fixture.lookUpEdges(VERTEX, newest, 30).outcome()).isNotEqualTo(Outcome.HIT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000})
    void keepsTheNewestEdgesOfAListThatOutgrowsItsLengthOrItsBytes(int valueLength) {
        fixture = new CacheFixture(
                new CacheOptions(CacheOptions.Scope.ALL, CAPACITY_BYTES, 32, 256, 64, Duration.ZERO, 1));
        fixture.finishListFill(fixture.beginListFill(VERTEX, LABEL), LABEL, List.of(), false, 10);
        AdjacencyQuery newest = new AdjacencyQuery(
                Direction.OUT, List.of(LABEL), null, List.of(), NEWEST_FIRST, 15, AdjacencyQuery.Output.EDGES, null);
        List<EdgeRecord> edges = new ArrayList<>();
        for (long timestamp = 11; timestamp < 200; timestamp++) {
            EdgeKey key = new EdgeKey(VERTEX, LABEL, ElementId.of(1), ElementId.of(timestamp), false);
            edges.addFirst(new EdgeRecord(key, Map.of(KEY, timestamp, "note", "x".repeat(valueLength))));
            fixture.lock(timestamp, timestamp, new Mutation.AddEdge(Direction.OUT, edges.getFirst()));
            fixture.release(timestamp, timestamp);
            fixture.mergeThrough(timestamp);

            assertThat(fixture.lookUpEdges(VERTEX, newest, timestamp).value())
                    .isEqualTo(edges.subList(0, Math.min(15, edges.size())));
        }
        assertThat(fixture.cache.table.getEntryBytes())
                .isLessThan(Math.min(35 * (valueLength + 40), CachedLists.MAX_LIST_BYTES + 64));
    }

    @Test
    void discardsAFillWhoseEntryWasRemoved() {
        OpenEntry entry = fixture.beginRowFill(VERTEX);
        fixture.lock(1, 11, setValue(KEY, "x".repeat(4_000)));
        fixture.updater.finishFill(entry, 10, CachedRow.encode(createVertex(VERTEX), fixture.names));
        fixture.close(20);

        assertThat(lookUpRow(VERTEX, 20)).isEqualTo(Outcome.ABSENT);
    }

    @Test
    void staysWithinItsCapacityAndKeepsTheEntriesThatAreRead() {
        fillRow(VERTEX);
        fixture.close(20);
        for (long id = 0; id < 100_000; id++) {
            fillRow(ElementId.of(id));
            assertThat(fixture.cache.table.getAllocatedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
            if (id % 1_000 == 0) {
                assertThat(lookUpRow(VERTEX, 20)).isEqualTo(Outcome.HIT);
            }
        }

        assertThat(fixture.cache.table.getEntryBytes()).isGreaterThan(CAPACITY_BYTES / 2);
    }

    @Test
    void declinesARowThatIsNeverReadForAMinute() {
        fillRow(VERTEX);
        for (long timestamp = 11; timestamp < 11 + Credits.INITIAL; timestamp++) {
            commit(timestamp, setValue(KEY, timestamp));
        }

        assertThat(fixture.cache.table.getEntryBytes()).isLessThanOrEqualTo(PackedEntry.computeSize(3, 0));
        assertThat(lookUpRow(VERTEX, fixture.cache.getClosedTimestamp())).isEqualTo(Outcome.UNUSABLE);
        fixture.mergeThrough(Timestamps.fromMillis(61_000));
        assertThat(fixture.cache.table.getEntryBytes()).isZero();
    }

    @Test
    void skipsTheEventsBeforeItsPosition() {
        fillRow(VERTEX);
        commit(11, setValue(KEY, 1L));

        fixture.repeatLock(11, 11, setValue(KEY, 1L));

        assertThat(readValue(11)).isEqualTo(1L);
    }

    @ParameterizedTest
    @CsvSource({"false, HIT", "true, UNUSABLE"})
    void declinesARowWithFewHitsPerChangeOnlyWhileChangesExceedTheirLimit(boolean exceedsLimit, Outcome expected) {
        for (int period = 0; period < 10; period++) {
            fixture.changeCost.chargeChange(exceedsLimit ? Integer.MAX_VALUE : 0);
            fixture.changeCost.endPeriod();
        }
        fillRow(VERTEX);

        for (long timestamp = 11; timestamp < 1_000; timestamp++) {
            commit(timestamp, setValue(KEY, timestamp));
            if (timestamp % Credits.HIT_GAIN == 0) {
                lookUpRow(VERTEX, timestamp);
            }
        }

        assertThat(lookUpRow(VERTEX, 999)).isEqualTo(expected);
    }

    @Test
    void declinesOnlyTheListThatChangesFarMoreOftenThanItIsRead() {
        OpenEntry entry = fixture.beginListFill(VERTEX, UNORDERED_LABEL);
        ByteWriter lists = new ByteWriter();
        List.of(UNORDERED_LABEL, LABEL)
                .forEach(label -> CachedLists.writeEmptyList(lists, fixture.updater.internLabel(label)));
        fixture.updater.finishFill(entry, 10, lists.toByteArray());
        for (long timestamp = 11; timestamp < 1_000; timestamp++) {
            EdgeKey key = new EdgeKey(VERTEX, LABEL, ElementId.of(1), ElementId.of(timestamp), false);
            commit(
                    timestamp,
                    addEdge(timestamp),
                    new Mutation.AddEdge(Direction.OUT, new EdgeRecord(key, Map.of(KEY, timestamp))));
            if (timestamp % Credits.HIT_GAIN == 0) {
                assertThat(fixture.lookUpEdges(VERTEX, selectFirstEdges(1), timestamp)
                                .value())
                        .containsExactly(createEdge(11));
            }
        }

        AdjacencyQuery unread = AdjacencyQuery.of(Direction.OUT, List.of(LABEL), 1, AdjacencyQuery.Output.EDGES);
        assertThat(fixture.lookUpEdges(VERTEX, unread, 999).outcome()).isEqualTo(Outcome.UNUSABLE);
        InterestSet leaderSet = new InterestSet();
        leaderSet.applyUpdate(fixture.updater.interest.beginUpdate(), Long.MAX_VALUE);
        assertThat(leaderSet.mayContain(InterestSet.computeListKey(entry.tag, UNORDERED_LABEL)))
                .isTrue();
        assertThat(leaderSet.mayContain(InterestSet.computeListKey(entry.tag, LABEL)))
                .isFalse();
    }

    @Test
    void freesTheMemoryOfRemovedEntriesWithoutFurtherWrites() {
        fillRow(VERTEX);
        fixture.lock(1, 11, setValue(KEY, "x".repeat(4_000)));
        assertThat(fixture.cache.table.getSegmentCount()).isEqualTo(1);

        fixture.mergeThrough(Timestamps.fromMillis(600_000));

        assertThat(fixture.cache.table.getSegmentCount()).isZero();
    }

    @Test
    void removesAnEntryWhoseMutationWasOmitted() {
        fillRow(VERTEX);
        fixture.lock(1, 11, setValue(KEY, "x".repeat(4_000)));
        fixture.release(1, 11);
        fixture.close(20);

        assertThat(lookUpRow(VERTEX, 20)).isEqualTo(Outcome.ABSENT);
    }

    @Test
    void removesAnEntryWhoseChangeHasANameBeyondTheLastToken() {
        fillRow(VERTEX);
        for (int number = 0; !fixture.names.isFull(); number++) {
            fixture.names.intern("name" + number);
        }
        fixture.lock(1, 11, setValue("new", 1L));
        fixture.release(1, 11);
        fixture.close(20);

        assertThat(lookUpRow(VERTEX, 20)).isEqualTo(Outcome.ABSENT);
    }

    @Property(tries = 400, seed = "1")
    void everyHitOfAListEqualsTheQueryOnAllEdges(@ForAll long seed) {
        fixture = new CacheFixture(OPTIONS);
        Random random = new Random(seed);
        Object typical = VALUES.get(random.nextInt(VALUES.size()));
        List<Object> values = random.nextBoolean()
                ? VALUES
                : VALUES.stream().filter(typical.getClass()::isInstance).toList();
        List<EdgeRecord> edges = new ArrayList<>();
        drawMutation(random, values, edges, 1);
        fixture.finishListFill(fixture.beginListFill(VERTEX, LABEL), LABEL, List.copyOf(edges), false, 1);
        int hitCount = 0;
        for (long timestamp = 2; timestamp < 60; timestamp++) {
            fixture.lock(timestamp, timestamp, drawMutation(random, values, edges, timestamp));
            fixture.release(timestamp, timestamp);
            fixture.mergeThrough(timestamp - random.nextInt(3));
            fixture.close(timestamp);
            AdjacencyQuery query = drawQuery(random);
            CacheFixture.Result<List<EdgeRecord>> result = fixture.lookUpEdges(VERTEX, query, timestamp);
            if (result.outcome() == Outcome.HIT) {
                hitCount++;
                assertSelection(query, result.value(), edges);
            }
        }
        assertThat(hitCount).isGreaterThanOrEqualTo(LIST_LENGTH - 1);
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

    private static Mutation drawMutation(Random random, List<Object> values, List<EdgeRecord> edges, long localId) {
        if (!edges.isEmpty() && random.nextInt(3) == 0) {
            return new Mutation.RemoveEdge(Direction.OUT, edges.remove(random.nextInt(edges.size())));
        }
        edges.add(new EdgeRecord(
                new EdgeKey(VERTEX, LABEL, ElementId.of(random.nextInt(3)), ElementId.of(localId), false),
                random.nextInt(10) == 0 ? Map.of() : Map.of(KEY, values.get(random.nextInt(values.size())))));
        return new Mutation.AddEdge(Direction.OUT, edges.getLast());
    }

    private static AdjacencyQuery drawQuery(Random random) {
        Operator operator =
                List.of(Operator.EQ, Operator.GT, Operator.GTE, Operator.LT).get(random.nextInt(4));
        Object operand = VALUES.get(random.nextInt(VALUES.size()));
        return new AdjacencyQuery(
                Direction.OUT,
                List.of(LABEL),
                null,
                random.nextInt(3) == 0 ? List.of() : List.of(PropertyFilter.of(KEY, operator, operand)),
                random.nextBoolean() ? null : random.nextBoolean() ? NEWEST_FIRST : new PropertyOrder(KEY, false),
                random.nextBoolean() ? AdjacencyQuery.NO_LIMIT : random.nextInt(LIST_LENGTH + 2),
                AdjacencyQuery.Output.EDGES,
                null);
    }

    private static AdjacencyQuery selectFirstEdges(int limit) {
        return AdjacencyQuery.of(Direction.OUT, List.of(UNORDERED_LABEL), limit, AdjacencyQuery.Output.EDGES);
    }

    private static VertexRecord createVertex(ElementId id) {
        return new VertexRecord(id, "account", Map.of(KEY, List.of(PropertyValue.of(0L))));
    }

    private static EdgeRecord createEdge(long neighbor) {
        return new EdgeRecord(
                new EdgeKey(VERTEX, UNORDERED_LABEL, ElementId.of(neighbor), ElementId.of(0), false), Map.of());
    }

    private static Mutation addEdge(long neighbor) {
        return new Mutation.AddEdge(Direction.OUT, createEdge(neighbor));
    }

    private static Mutation setValue(String key, Object value) {
        return new Mutation.SetProperty(VERTEX, key, List.of(PropertyValue.of(value)));
    }

    private void commit(long timestamp, Mutation... mutations) {
        fixture.lock(timestamp, timestamp, mutations);
        fixture.release(timestamp, timestamp);
        fixture.mergeThrough(timestamp);
    }

    private void fillRow(ElementId id) {
        fixture.fillRow(createVertex(id), 10);
    }

    private Outcome lookUpRow(ElementId id, long timestamp) {
        return fixture.lookUpRow(id, VertexQuery.WHOLE, timestamp).outcome();
    }

    private Object readValue(long timestamp) {
        CacheFixture.Result<VertexRecord> result =
                fixture.lookUpRow(VERTEX, new VertexQuery(List.of(), List.of(), true, List.of(KEY)), timestamp);
        assertThat(result.outcome()).isEqualTo(Outcome.HIT);
        return result.value().getValues(KEY).getFirst().value();
    }
}
