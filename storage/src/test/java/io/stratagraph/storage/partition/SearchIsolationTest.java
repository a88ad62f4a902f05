package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.KEY;
import static io.stratagraph.storage.partition.StorageClient.LABEL;
import static io.stratagraph.storage.partition.StorageClient.createVertex;
import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.TermFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.protocol.transaction.TransactionStatus.Aborted;
import io.stratagraph.protocol.transaction.TransactionStatus.Committed;
import io.stratagraph.protocol.transaction.TransactionStatus.Prepared;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.graph.Allocations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forces the orders in which a partition can meet a search and a write that adds a match to it. */
class SearchIsolationTest {
    private static final int[] ALL = {0, 1, 2};
    private static final long MATCH = 7;
    private static final PropertyFilter HAS_MATCH = PropertyFilter.of(KEY, Operator.EQ, MATCH);
    private static final SearchCondition SEARCH = createSearch(HAS_MATCH);
    private static final SearchCondition FLAGGED_SEARCH =
            createSearch(HAS_MATCH, PropertyFilter.of("flagged", Operator.EQ, true));

    /** Matches nothing. */
    private static final SearchCondition OTHER_SEARCH = createSearch(PropertyFilter.of(KEY, Operator.EQ, -1L));

    private static final SearchCondition WORD_SEARCH =
            new SearchCondition(false, List.of(LABEL), List.of(), null, new TermFilter("text", "words", "fox"));

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final ElementId vertex = client.addVertex(0, 1);

    @Test
    void rejectsSearchAfterAnAppliedMatchOfEachKind() {
        EdgeRecord edge =
                new EdgeRecord(new EdgeKey(vertex, LABEL, vertex, ElementId.of(1), false), Map.of(KEY, MATCH));
        for (Mutation write :
                List.of(createMatch(), setValue(vertex, MATCH), new Mutation.AddEdge(Direction.OUT, edge))) {
            TransactionKey key = client.createKey();
            client.commit(write);

            assertConflict(startSearch(
                    0,
                    key,
                    new SearchCondition(write instanceof Mutation.AddEdge, List.of(LABEL), List.of(HAS_MATCH), null)));
        }
    }

    @Test
    void youngerSearchDiesAtAPreparedMatch() {
        client.prepare(client.createKey(), ALL, createMatch());

        assertConflict(startSearch(0, client.createKey(), SEARCH));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void olderSearchWaitsForTheOutcomeOfAPreparedMatch(boolean commits) {
        TransactionKey searcher = client.createKey();
        TransactionKey writer = client.createKey();
        Prepared write = (Prepared) cluster.await(startSearch(0, writer, OTHER_SEARCH, createMatch()));

        CompletableFuture<TransactionStatus> search = startSearch(0, searcher, SEARCH);
        assertWaits(search);
        client.resolve(0, writer, commits ? write.minCommitTimestamp() : ResolveRequest.ABORTED);

        assertThat(cluster.await(search)).isInstanceOf(commits ? Aborted.class : Prepared.class);
    }

    @Test
    void rejectsSearchAtEveryMomentBetweenTheDecisionAndTheLastSliceOfALargeCommit() {
        List<TransactionKey> searchers =
                Stream.generate(client::createKey).limit(100).toList();
        List<Mutation> writes = createOtherVertices(20_000);
        writes.add(createMatch());
        TransactionKey writer = client.createKey();
        Prepared write = (Prepared) cluster.await(
                client.startPrepare(0, writer, ALL, new PrepareRecord.Conditions(List.of(), List.of()), writes));
        client.resolve(0, writer, write.minCommitTimestamp());

        List<CompletableFuture<TransactionStatus>> searches = new ArrayList<>();
        for (TransactionKey searcher : searchers) {
            searches.add(startSearch(0, searcher, SEARCH));
            cluster.simulation.runFor(Duration.ofNanos(200_000));
        }

        searches.forEach(this::assertConflict);
    }

    @Test
    void preparedSearchKeepsMatchesOutUntilItsCommitAndBelowThem() {
        TransactionKey older = client.createKey();
        TransactionKey searcher = client.createKey();
        assertPrepared(startSearch(0, searcher, SEARCH));

        assertReadLocked(startSearch(0, client.createKey(), OTHER_SEARCH, createMatch()));
        CompletableFuture<TransactionStatus> olderWrite = client.startPrepare(older, ALL, List.of(), createMatch());
        CompletableFuture<TransactionStatus> localWrite =
                client.startPrepare(client.createKey(), new int[] {0}, List.of(), setValue(vertex, MATCH));
        assertWaits(olderWrite);
        assertWaits(localWrite);
        long commitTimestamp = client.getTimestamp() + 1;
        client.resolve(0, searcher, commitTimestamp);

        assertThat(((Prepared) cluster.await(olderWrite)).minCommitTimestamp()).isGreaterThan(commitTimestamp);
        assertThat(((Committed) cluster.await(localWrite)).commitTimestamp()).isGreaterThan(commitTimestamp);
    }

    @Test
    void exactlyOneOfTwoSearchesThatArriveInOppositeOrdersIsPreparedEverywhere() {
        TransactionKey older = client.createKey();
        TransactionKey younger = client.createKey();
        assertPrepared(startSearch(0, older, SEARCH, createMatch()));
        assertPrepared(startSearch(1, younger, SEARCH, createVertex(cluster.allocateVertexId(1), MATCH)));

        CompletableFuture<TransactionStatus> olderVote = startSearch(1, older, SEARCH);
        assertConflict(startSearch(0, younger, SEARCH));
        client.resolve(1, younger, ResolveRequest.ABORTED);

        assertPrepared(olderVote);
    }

    @Test
    void waitingMatchKeepsNewSearchesOut() {
        TransactionKey writer = client.createKey();
        TransactionKey searcher = client.createKey();
        assertPrepared(startSearch(0, searcher, SEARCH));
        CompletableFuture<TransactionStatus> write = client.startPrepare(writer, ALL, List.of(), createMatch());
        assertWaits(write);

        assertConflict(startSearch(0, client.createKey(), SEARCH));
        assertPrepared(startSearch(0, client.createKey(), OTHER_SEARCH));
        client.resolve(0, searcher, ResolveRequest.ABORTED);

        assertPrepared(write);
    }

    @Test
    void youngerWriteWithoutASearchNeverWaitsForAnUndecidedSearch() {
        assertPrepared(startSearch(0, client.createKey(), SEARCH));

        assertReadLocked(client.startPrepare(client.createKey(), ALL, List.of(), createMatch()));
    }

    @Test
    void newLeaderLocksTheSearchOfAPrepareRecord() {
        cluster.hold(TransactionMethods.FENCE, _ -> true);
        assertPrepared(startSearch(0, client.createKey(), SEARCH));
        cluster.changeLeader(0);

        assertConflict(startSearch(0, client.createKey(), OTHER_SEARCH, createMatch()));
    }

    @Test
    void rejectsSearchWhoseMatchIsCompletedByALateCommitFromBeforeItsSnapshot() {
        TransactionKey late = client.createKey();
        Prepared lateWrite = (Prepared) client.prepare(late, ALL, setValue(vertex, MATCH));
        TransactionKey searcher = client.createKey();
        client.commit(setFlag(vertex));
        client.resolve(0, late, lateWrite.minCommitTimestamp());

        assertConflict(startSearch(0, searcher, FLAGGED_SEARCH));
    }

    @Test
    void rejectsSearchWhoseMatchIsCreatedAndThenCompleted() {
        TransactionKey searcher = client.createKey();
        client.commit(setFlag(client.addVertex(0, MATCH)));

        assertConflict(startSearch(0, searcher, FLAGGED_SEARCH));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void rejectsTheLastOfASearchAndTwoPendingHalvesOfAMatch(int searchIndex) {
        List<Supplier<CompletableFuture<TransactionStatus>>> prepares = new ArrayList<>();
        for (Mutation half : List.of(setValue(vertex, MATCH), setFlag(vertex))) {
            prepares.add(() -> startSearch(0, client.createKey(), OTHER_SEARCH, half));
        }
        prepares.add(searchIndex, () -> startSearch(0, client.createKey(), FLAGGED_SEARCH));

        assertPrepared(prepares.get(0).get());
        assertPrepared(prepares.get(1).get());
        assertAborted(prepares.get(2).get(), searchIndex == 2 ? AbortReason.CONFLICT : AbortReason.READ_LOCKED);
    }

    @ParameterizedTest
    @CsvSource({"2000, 7, true", "2000, 8, false", "50000, 7, true", "50000, 8, false"})
    void testsALongRowThatWasWrittenBack(int length, long value, boolean conflicts) {
        TransactionKey searcher = client.createKey();
        client.commit(createLongVertex(value, length));
        cluster.runForMillis(2_000);

        assertThat(cluster.await(startSearch(0, searcher, SEARCH)))
                .isInstanceOf(conflicts ? Aborted.class : Prepared.class);
    }

    @Test
    void rejectsSearchWhoseMatchWasCollectedForItsSize() {
        TransactionKey searcher = client.createKey();
        client.commit(createMatch());
        for (int count = 0; count < 12; count++) {
            client.commit(new Mutation.SetProperty(vertex, "text", List.of(PropertyValue.of("x".repeat(500_000)))));
        }

        assertConflict(startSearch(0, searcher, SEARCH));
    }

    @Test
    void reportsCollectedHistoryAndNotAnAddedResult() {
        TransactionKey searcher = client.createKey();
        for (int count = 0; count < 12; count++) {
            client.commit(new Mutation.SetProperty(vertex, "text", List.of(PropertyValue.of("x".repeat(500_000)))));
        }

        assertThat(cluster.await(startSearch(0, searcher, SEARCH)))
                .isInstanceOfSatisfying(
                        Aborted.class,
                        aborted -> assertThat(aborted.message()).contains("older than the retained history"));
    }

    @Test
    void rejectsSearchWhoseMatchPrecedesTheRestartOfTheLeader() {
        TransactionKey searcher = client.createKey();
        client.commit(createMatch());
        cluster.runForMillis(1_500);
        SimulatedNode node = cluster.getOtherNodes(cluster.getLeader(0)).getFirst();
        cluster.flushStore(node);
        node.kill();
        cluster.start(node);
        cluster.waitUntilReady();
        cluster.moveLeader(0, node);

        assertConflict(startSearch(0, searcher, SEARCH));
    }

    @Test
    void acceptsSearchBesideWritesOfOtherValuesKeysLabelsAndHalfAMatch() {
        ElementId card = cluster.allocateVertexId(0);
        ElementId unflagged = client.addVertex(0, 1);
        TransactionKey searcher = client.createKey();
        client.commit(new Mutation.CreateVertex(new VertexRecord(card, "card", Map.of())));
        client.commit(createOtherVertices(10_000).toArray(Mutation[]::new));
        List<Mutation> writes = List.of(
                setValue(vertex, 8), setFlag(vertex), setValue(card, MATCH), setFlag(card), setValue(unflagged, MATCH));
        writes.forEach(client::commit);
        Runnable prepareWrites = () ->
                writes.forEach(write -> assertPrepared(client.startPrepare(client.createKey(), ALL, List.of(), write)));

        prepareWrites.run();
        assertPrepared(startSearch(0, searcher, FLAGGED_SEARCH));
        prepareWrites.run();
    }

    @ParameterizedTest
    @CsvSource({"1, 100, false", "1, 100000, true", "200, 100, true"})
    void assumesThatAPendingWriteOfMuchTextMatchesAWordSearch(int valueCount, int wordCount, boolean conflicts) {
        TransactionKey writer = client.createKey();
        Mutation[] writes = createTexts(valueCount, wordCount, "other");
        assertPrepared(startSearch(0, writer, OTHER_SEARCH, writes));

        assertThat(cluster.await(startSearch(0, client.createKey(), WORD_SEARCH)))
                .isInstanceOf(conflicts ? Aborted.class : Prepared.class);
    }

    @ParameterizedTest
    @CsvSource({"100, false", "100000, true"})
    void assumesThatALongTextMatchesAPendingWordSearch(int wordCount, boolean conflicts) {
        assertPrepared(startSearch(0, client.createKey(), WORD_SEARCH));

        assertThat(cluster.await(startSearch(0, client.createKey(), OTHER_SEARCH, createTexts(1, wordCount, "other"))))
                .isInstanceOf(conflicts ? Aborted.class : Prepared.class);
    }

    @ParameterizedTest
    @CsvSource({"1, 100000, fox", "1, 100000, other", "200, 100, fox", "200, 100, other"})
    void testsCommittedTextsOfAnyLengthExactly(int valueCount, int wordCount, String lastWord) {
        List<TransactionKey> searchers = List.of(client.createKey(), client.createKey());
        client.commit(createTexts(valueCount, wordCount, lastWord));

        for (TransactionKey searcher : searchers) {
            assertThat(cluster.await(startSearch(0, searcher, WORD_SEARCH)))
                    .isInstanceOf(lastWord.equals("fox") ? Aborted.class : Prepared.class);
            cluster.runForMillis(200);
        }
    }

    /** What a prepare with searches, and one with writes, can meet in a partition. */
    enum Scenario {
        SEARCH_AFTER_COMMITTED_WRITE,
        SEARCH_AFTER_PENDING_WRITE,
        WRITE_AFTER_PENDING_SEARCH
    }

    @ParameterizedTest
    @EnumSource(Scenario.class)
    void manyRangesConflictExactlyWithTheLargeWritesThatMatchOne(Scenario scenario) {
        Random random = new Random(1);
        List<ElementId> ids = commitVertices(40);
        for (int round = 0; round < 60; round++) {
            // The ranges are [4 * index, 4 * index + 2).
            List<Mutation> writes = new ArrayList<>();
            for (ElementId id : ids) {
                writes.add(createRandomWrite(random, id, 4L * random.nextInt(60) + 2));
            }
            boolean hasMatch = random.nextBoolean();
            if (hasMatch) {
                int index = random.nextInt(ids.size());
                writes.set(
                        index, createRandomWrite(random, ids.get(index), random.nextInt(60) * 4L + random.nextInt(2)));
            }
            List<SearchCondition> searches = new ArrayList<>(createRanges(false));
            searches.addAll(createRanges(true));

            assertThat(runScenario(scenario, searches, writes, Runnable::run))
                    .as("round=%d", round)
                    .isInstanceOf(hasMatch ? Aborted.class : Prepared.class);
        }
    }

    /** Allocations stand for processor time, and do not depend on the host's load. */
    @ParameterizedTest
    @EnumSource(Scenario.class)
    void sixtyRangesBesideALargeWriteCostAboutAsMuchAsOne(Scenario scenario) {
        List<Mutation> writes = new ArrayList<>();
        commitVertices(5_000).forEach(id -> writes.add(setValue(id, 4L * (writes.size() % 60) + 2)));
        List<SearchCondition> ranges = createRanges(false);
        List<Long> allocatedBytes = new ArrayList<>();

        for (List<SearchCondition> searches : List.of(ranges.subList(0, 1), ranges)) {
            assertThat(runScenario(
                            scenario,
                            searches,
                            writes,
                            prepare -> allocatedBytes.add(Allocations.measureBytes(prepare))))
                    .isInstanceOf(Prepared.class);
        }

        assertThat(allocatedBytes.getLast()).isLessThan(allocatedBytes.getFirst() + 1_000L * writes.size());
    }

    /** Each write passes one filter of each search, so no index excludes a pair. */
    @ParameterizedTest
    @EnumSource(Scenario.class)
    void testsManyPairsOfWriteAndSearchInManyTasks(Scenario scenario) {
        List<ElementId> ids = commitVertices(3_000);
        List<Mutation> writes = ids.stream().map(SearchIsolationTest::setFlag).toList();
        List<SearchCondition> searches = createRanges(false).stream()
                .map(range -> createSearch(range.filters().getFirst(), PropertyFilter.of("flagged", Operator.EQ, true)))
                .toList();
        List<Long> taskCounts = new ArrayList<>();

        for (List<SearchCondition> tested : List.of(searches.subList(0, 1), searches)) {
            List<Long> counts = new ArrayList<>();
            // Timers of the cluster add tasks to some runs.
            for (int run = 0; run < 3; run++) {
                assertThat(runScenario(scenario, tested, writes, prepare -> {
                            long startCount = cluster.simulation.getTaskCount();
                            prepare.run();
                            counts.add(cluster.simulation.getTaskCount() - startCount);
                        }))
                        .isInstanceOf(Prepared.class);
            }
            taskCounts.add(Collections.min(counts));
        }

        long maxPairsPerTask = 5_000;
        assertThat(taskCounts.getLast() - taskCounts.getFirst())
                .isGreaterThan((searches.size() - 1L) * writes.size() / maxPairsPerTask);
        client.commit(setValue(ids.getLast(), 4L * (searches.size() - 1)));
        assertThat(runScenario(scenario, searches, writes, Runnable::run)).isInstanceOf(Aborted.class);
    }

    /** Returns the vote on the second transaction, whose prepare is passed to {@code prepareRunner}, and then aborts what is pending. */
    private TransactionStatus runScenario(
            Scenario scenario,
            List<SearchCondition> searches,
            List<Mutation> writes,
            Consumer<Runnable> prepareRunner) {
        List<TransactionKey> keys = List.of(client.createKey(), client.createKey());
        Function<TransactionKey, CompletableFuture<TransactionStatus>> search =
                key -> client.startPrepare(0, key, ALL, new PrepareRecord.Conditions(List.of(), searches), List.of());
        Function<TransactionKey, CompletableFuture<TransactionStatus>> write =
                key -> client.startPrepare(0, key, ALL, new PrepareRecord.Conditions(List.of(), List.of()), writes);
        boolean searchesFirst = scenario == Scenario.WRITE_AFTER_PENDING_SEARCH;
        if (scenario == Scenario.SEARCH_AFTER_COMMITTED_WRITE) {
            client.commit(writes.toArray(Mutation[]::new));
        } else {
            assertPrepared((searchesFirst ? search : write).apply(keys.getFirst()));
        }
        List<TransactionStatus> votes = new ArrayList<>();
        prepareRunner.accept(() -> votes.add(cluster.await((searchesFirst ? write : search).apply(keys.getLast()))));
        keys.forEach(key -> client.resolve(0, key, ResolveRequest.ABORTED));
        cluster.runForMillis(100);
        return votes.getFirst();
    }

    private List<ElementId> commitVertices(int count) {
        List<ElementId> ids =
                Stream.generate(() -> cluster.allocateVertexId(0)).limit(count).toList();
        client.commit(ids.stream().map(id -> createVertex(id, -1)).toArray(Mutation[]::new));
        return ids;
    }

    private Mutation createRandomWrite(Random random, ElementId id, long value) {
        return switch (random.nextInt(4)) {
            case 0 -> setValue(id, value);
            case 1 -> createVertex(cluster.allocateVertexId(0), value);
            case 2 -> createLongVertex(value, 2_000);
            default ->
                new Mutation.AddEdge(
                        Direction.OUT,
                        new EdgeRecord(
                                new EdgeKey(id, LABEL, id, cluster.allocateVertexId(0), false), Map.of(KEY, value)));
        };
    }

    private static List<SearchCondition> createRanges(boolean findsEdges) {
        return IntStream.range(0, 60)
                .mapToObj(index -> new PropertyFilter(
                        KEY,
                        List.of(
                                new ValuePredicate(Operator.GTE, 4 * index),
                                new ValuePredicate(Operator.LT, 4 * index + 2))))
                .map(range -> new SearchCondition(findsEdges, List.of(LABEL), List.of(range), null))
                .toList();
    }

    /** Returns {@code valueCount} new vertices with distinct texts. Only the last has {@code lastWord}. */
    private Mutation[] createTexts(int valueCount, int wordCount, String lastWord) {
        return IntStream.rangeClosed(1, valueCount)
                .mapToObj(index -> "word ".repeat(wordCount) + (index == valueCount ? lastWord : index))
                .map(text -> new Mutation.CreateVertex(new VertexRecord(
                        cluster.allocateVertexId(0), LABEL, Map.of("text", List.of(PropertyValue.of(text))))))
                .toArray(Mutation[]::new);
    }

    private static SearchCondition createSearch(PropertyFilter... filters) {
        return new SearchCondition(false, List.of(LABEL), List.of(filters), null);
    }

    private static Mutation setFlag(ElementId id) {
        return new Mutation.SetProperty(id, "flagged", List.of(PropertyValue.of(true)));
    }

    private Mutation createMatch() {
        return createVertex(cluster.allocateVertexId(0), MATCH);
    }

    private Mutation createLongVertex(long value, int length) {
        return new Mutation.CreateVertex(new VertexRecord(
                cluster.allocateVertexId(0),
                LABEL,
                Map.of(KEY, List.of(PropertyValue.of(value)), "text", List.of(PropertyValue.of("x".repeat(length))))));
    }

    private List<Mutation> createOtherVertices(int count) {
        return Stream.generate(() -> createVertex(cluster.allocateVertexId(0), 1))
                .limit(count)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private CompletableFuture<TransactionStatus> startSearch(
            int partition, TransactionKey key, SearchCondition search, Mutation... writes) {
        return client.startPrepare(
                partition, key, ALL, new PrepareRecord.Conditions(List.of(), List.of(search)), List.of(writes));
    }

    private void assertWaits(CompletableFuture<TransactionStatus> vote) {
        cluster.runForMillis(50);
        assertThat(vote).isNotDone();
    }

    private void assertPrepared(CompletableFuture<TransactionStatus> vote) {
        assertThat(cluster.await(vote)).isInstanceOf(Prepared.class);
    }

    private void assertConflict(CompletableFuture<TransactionStatus> vote) {
        assertAborted(vote, AbortReason.CONFLICT);
    }

    private void assertReadLocked(CompletableFuture<TransactionStatus> vote) {
        assertAborted(vote, AbortReason.READ_LOCKED);
    }

    private void assertAborted(CompletableFuture<TransactionStatus> vote, AbortReason reason) {
        assertThat(cluster.await(vote))
                .isInstanceOfSatisfying(
                        Aborted.class, aborted -> assertThat(aborted.reason()).isEqualTo(reason));
    }
}
