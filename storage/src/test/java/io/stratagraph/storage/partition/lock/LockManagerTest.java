package io.stratagraph.storage.partition.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.storage.partition.lock.PendingTransaction.Phase;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored vertices have no properties. A transaction with a lower id is older. */
class LockManagerTest {
    private static final ElementId VERTEX = ElementId.of(0);
    private static final int LARGE_UPDATE_COUNT = 5_000;
    private static final int SEARCH_COUNT = 60;
    private static final int MUTATION_BYTES = 10;

    /** What a transaction of the table does to {@link #VERTEX}. */
    enum Access {
        READ,
        WRITE,
        WRITE_OTHER_KEY,
        SEARCH,
        MARK,
        RENEW_MARK
    }

    private final FakePartition partition = new FakePartition();
    private final LockManager manager = new LockManager(new LockTable(new UnusedEdgeKeys()), partition);

    /** Each transaction has two participants, unless a column names it as single. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # held  | phase      | requested       | older | single  | canWait | expected
            READ    | PREPARED   | READ            | false |         | true    | none
            WRITE   | PREPARED   | WRITE           | false |         | true    | none
            SEARCH  | PREPARED   | SEARCH          | false |         | true    | none
            READ    | PREPARED   | WRITE_OTHER_KEY | false |         | true    | none
            SEARCH  | PREPARED   | WRITE_OTHER_KEY | false |         | true    | none
            WRITE   | PREPARED   | READ            | true  |         | true    | wait
            WRITE   | PREPARED   | READ            | true  |         | false   | CONFLICT
            WRITE   | PREPARED   | READ            | false |         | true    | CONFLICT
            WRITE   | PREPARED   | READ            | false | request | true    | wait
            WRITE   | PREPARED   | READ            | false | holder  | true    | wait
            WRITE   | RESOLVING  | READ            | false |         | true    | wait
            WRITE   | PREPARED   | SEARCH          | true  |         | true    | wait
            WRITE   | PREPARED   | SEARCH          | false |         | true    | CONFLICT
            READ    | PREPARED   | WRITE           | true  |         | true    | wait
            READ    | PREPARED   | WRITE           | false |         | true    | READ_LOCKED
            READ    | PREPARED   | WRITE           | false |         | false   | CONFLICT
            READ    | RECOVERING | WRITE           | false |         | true    | CONFLICT
            SEARCH  | PREPARED   | WRITE           | true  |         | true    | wait
            SEARCH  | PREPARED   | WRITE           | false |         | true    | READ_LOCKED
            SEARCH  | RECOVERING | WRITE           | false |         | true    | CONFLICT
            MARK    | PREPARED   | RENEW_MARK      | true  |         | true    | wait
            MARK    | PREPARED   | RENEW_MARK      | false |         | true    | CONFLICT
            """)
    void decidesByAccessAgeAndPhase(
            Access held,
            Phase phase,
            Access requested,
            boolean isOlder,
            String single,
            boolean canWait,
            String expected) {
        lock(createRequest(2, held, "holder".equals(single))).phase = phase;

        LockRequest request = createRequest(isOlder ? 1 : 3, requested, "request".equals(single));

        assertThat(describeBlocker(manager.findBlocker(request, 0, canWait))).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ", "SEARCH"})
    void waitingWriterExcludesOnlyYoungerReaders(Access read) {
        PendingTransaction reader = lock(createRequest(3, read, false));
        LockRequest writer = createRequest(2, Access.WRITE, false);
        assertThat(manager.findBlocker(writer, 0, true)).isEqualTo(new Blocker.Wait(reader));

        assertThat(decideRequest(createRequest(1, read, false))).isEqualTo("none");
        assertThat(decideRequest(createRequest(4, read, false))).isEqualTo("CONFLICT");
        reader.phase = Phase.RECOVERING;
        assertThat(decideRequest(createRequest(5, read, false))).isEqualTo("none");
        reader.phase = Phase.PREPARED;
        manager.withdraw(writer.record().key());
        assertThat(decideRequest(createRequest(6, read, false))).isEqualTo("none");
    }

    @Test
    void waitsForWritesThatMayExceedTheVertexSizeTogether() {
        lock(createRequest(2, Access.WRITE, false));

        partition.freeBytes = 2 * MUTATION_BYTES;
        assertThat(decideRequest(createRequest(1, Access.WRITE, false))).isEqualTo("none");
        partition.freeBytes--;
        assertThat(decideRequest(createRequest(1, Access.WRITE, false))).isEqualTo("wait");
    }

    @Test
    void ignoresASearcherThatCannotCommitAtTheTimestampOfTheWrite() {
        LockRequest searcher = createRequest(2, Access.SEARCH, false);
        lock(searcher);
        long maxTimestamp = searcher.record().getMaxSearchCommitTimestamp();
        LockRequest writer = createRequest(1, Access.WRITE, false);

        assertThat(manager.findBlocker(writer, maxTimestamp, true)).isInstanceOf(Blocker.Wait.class);
        assertThat(manager.findBlocker(writer, maxTimestamp + 1, true)).isEqualTo(Blocker.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void testsEachPairOnceAndAtMostOneSlicePerTask(boolean isUpdateHeld) {
        lock(isUpdateHeld ? createLargeUpdate(1) : createRangeSearches(1));

        assertThat(decideRequest(isUpdateHeld ? createRangeSearches(2) : createLargeUpdate(2)))
                .isEqualTo("none");

        assertThat(partition.testCount).isEqualTo(LARGE_UPDATE_COUNT * SEARCH_COUNT);
        assertThat(partition.maxTaskTestCount).isLessThanOrEqualTo(MatchTest.Slice.MAX_UNIT_COUNT);
    }

    @Test
    void testsAWaitingLargeWriterForOneSlice() {
        lock(createRequest(2, List.of(new ReadCondition.Property(VERTEX, "status")), List.of(), List.of(), false));
        assertThat(decideRequest(createLargeUpdate(1))).isEqualTo("wait");

        assertThat(decideRequest(createRangeSearches(3))).isEqualTo("none");

        assertThat(partition.maxTaskTestCount).isBetween(1, MatchTest.Slice.MAX_UNIT_COUNT);
    }

    @Test
    void findsAMatchInTheLastSlice() {
        lock(createLargeUpdate(2));
        lock(createWrite(3, LARGE_UPDATE_COUNT - 1, "x", SEARCH_COUNT - 1));

        assertThat(decideRequest(createRangeSearches(1))).isEqualTo("wait");
    }

    /** The first slice has tested vertex 0 against the search for x=0. */
    @Test
    void rejectsATentativeSearchIfALaterWriteCompletesAMatch() {
        lock(createLargeUpdate(1));
        LockRequest searcher = startTentative(createRangeSearches(2));

        assertThat(decideRequest(createWrite(3, 0, "x", 0))).isEqualTo("none");

        assertThat(decideRequest(searcher)).isEqualTo("CONFLICT");
    }

    @Test
    void blocksAWriteThatCompletesAMatchWithATentativeUpdate() {
        lock(createRangeSearches(3));
        LockRequest update = startTentative(createLargeUpdate(2));

        assertThat(decideRequest(createWrite(4, 0, "x", 0))).isEqualTo("READ_LOCKED");
        manager.withdraw(update.record().key());
        assertThat(decideRequest(createWrite(5, 0, "x", 0))).isEqualTo("none");
    }

    @Test
    void laterSearchesTestATentativeUpdateInsteadOfDelayingIt() {
        PendingTransaction earlier = lock(createRangeSearches(1));
        LockRequest update = startTentative(createLargeUpdate(2));
        SearchCondition match = createSearch(PropertyFilter.of("status", Operator.EQ, 1L));

        assertThat(decideRequest(createRequest(3, List.of(), List.of(), List.of(match), false)))
                .isEqualTo("CONFLICT");
        LockRequest later = createRangeSearches(4);
        assertThat(decideRequest(later)).isEqualTo("none");
        lock(later);
        manager.unlock(earlier);

        assertThat(manager.findBlocker(update, 0, true)).isEqualTo(Blocker.NONE);
    }

    @Test
    void keepsTestingAnUpdateThatTakesItsLocksMeanwhile() {
        PendingTransaction earlier = lock(createRangeSearches(1));
        LockRequest update = startTentative(createLargeUpdate(3));
        List<SearchCondition> searches = new ArrayList<>(createRangeSearches(2).searches());
        searches.add(createSearch(PropertyFilter.of("status", Operator.EQ, 1L)));
        LockRequest searcher = startTentative(createRequest(2, List.of(), List.of(), searches, false));

        manager.unlock(earlier);
        assertThat(decideRequest(update)).isEqualTo("none");
        lock(update);

        assertThat(decideRequest(searcher)).isEqualTo("wait");
    }

    private LockRequest startTentative(LockRequest request) {
        assertThat(manager.findBlocker(request, 0, true)).isInstanceOf(Blocker.Yield.class);
        return request;
    }

    /** Makes the calls of an admission, each of which is one task. */
    private String decideRequest(LockRequest request) {
        partition.startTask();
        Blocker blocker = manager.findBlocker(request, 0, true);
        if (blocker instanceof Blocker.Yield) {
            do {
                partition.startTask();
            } while (manager.testNextSlice(request, 0));
            return decideRequest(request);
        }
        return describeBlocker(blocker);
    }

    private static String describeBlocker(Blocker blocker) {
        return switch (blocker) {
            case Blocker.None _ -> "none";
            case Blocker.Wait _ -> "wait";
            case Blocker.Yield _ -> "yield";
            case Blocker.Reject reject -> reject.rejection().reason().name();
        };
    }

    private PendingTransaction lock(LockRequest request) {
        PendingTransaction transaction = new PendingTransaction(
                new PreparedTransaction(request.record(), 0, request.mutations()),
                request.accessSets(),
                0,
                null,
                Phase.PREPARED);
        manager.lock(transaction, request.searches());
        return transaction;
    }

    /** Each update passes one filter of each of {@link #createRangeSearches}. */
    private static LockRequest createLargeUpdate(long id) {
        List<Mutation> updates = LongStream.range(0, LARGE_UPDATE_COUNT)
                .mapToObj(vertex -> createUpdate(vertex, "status", 1))
                .toList();
        return createRequest(id, List.of(), updates, List.of(), false);
    }

    private static LockRequest createRangeSearches(long id) {
        List<SearchCondition> searches = LongStream.range(0, SEARCH_COUNT)
                .mapToObj(value -> createSearch(
                        PropertyFilter.of("status", Operator.EQ, 1L),
                        PropertyFilter.of("x", Operator.GTE, value),
                        PropertyFilter.of("x", Operator.LTE, value)))
                .toList();
        return createRequest(id, List.of(), List.of(), searches, false);
    }

    private static LockRequest createWrite(long id, long vertex, String key, long value) {
        return createRequest(id, List.of(), List.of(createUpdate(vertex, key, value)), List.of(), false);
    }

    private static Mutation createUpdate(long vertex, String key, long value) {
        return new Mutation.SetProperty(ElementId.of(vertex), key, List.of(PropertyValue.of(value)));
    }

    private static SearchCondition createSearch(PropertyFilter... filters) {
        return new SearchCondition(false, List.of(), List.of(filters), null);
    }

    private static LockRequest createRequest(long id, Access access, boolean hasSingleParticipant) {
        List<Mutation> mutations = switch (access) {
            case WRITE -> List.of(createUpdate(0, "x", 1));
            case WRITE_OTHER_KEY -> List.of(createUpdate(0, "y", 1));
            case MARK, RENEW_MARK -> List.of(new Mutation.MarkVertex(VERTEX, access == Access.RENEW_MARK));
            case READ, SEARCH -> List.of();
        };
        return createRequest(
                id,
                access == Access.READ ? List.of(new ReadCondition.Property(VERTEX, "x")) : List.of(),
                mutations,
                access == Access.SEARCH ? List.of(createSearch(PropertyFilter.of("x", Operator.EQ, 1L))) : List.of(),
                hasSingleParticipant);
    }

    private static LockRequest createRequest(
            long id,
            List<ReadCondition> reads,
            List<Mutation> mutations,
            List<SearchCondition> searches,
            boolean hasSingleParticipant) {
        PrepareRecord record = new PrepareRecord(
                new TransactionKey(id, id),
                0,
                0,
                600,
                hasSingleParticipant ? new int[] {0} : new int[] {0, 1},
                new byte[MUTATION_BYTES],
                new byte[0]);
        return new LockRequest(record, mutations, AccessSet.createAll(reads, mutations), searches);
    }

    private static final class FakePartition implements LockManager.Partition {
        long freeBytes = Integer.MAX_VALUE;
        int testCount;
        int maxTaskTestCount;
        private int taskTestCount;

        void startTask() {
            taskTestCount = 0;
        }

        @Override
        public long getFreeBytes(ElementId vertex) {
            return freeBytes;
        }

        @Override
        public boolean mayMatchVertex(
                ElementId vertex, SearchCondition search, BiPredicate<String, Predicate<Object>> hasOtherValue) {
            testCount++;
            maxTaskTestCount = Math.max(maxTaskTestCount, ++taskTestCount);
            return search.testProperties(hasOtherValue);
        }
    }

    private static final class UnusedEdgeKeys implements EdgeKeySource {
        @Override
        public byte[] findLimitKey(ReadOperation.Adjacency read, ElementId vertex, long timestamp) {
            throw new UnsupportedOperationException();
        }

        @Override
        public byte[] findEdgeKey(Mutation.AddEdge addition) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long getSchemaVersion() {
            throw new UnsupportedOperationException();
        }
    }
}
