package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.VersionRange;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionMethods.ConfirmRequest;
import io.stratagraph.protocol.transaction.TransactionMethods.PrepareRequest;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.Isolation;
import io.stratagraph.transaction.SearchRefreshPolicy;
import io.stratagraph.transaction.VertexSearch;
import io.stratagraph.verification.index.IndexCluster.HeldMessages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that repeat their searches at the commit timestamp. Vertex n has the value n, and {@code other} never does. */
class SearchRefreshTest {
    private static final int PARTITION_COUNT = 24;
    private static final int VERTEX_COUNT = 100;
    private static final long FEED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final String ACTIVE = "active";
    private static final String NOTE = "note";

    /** The partitions that {@code front} has asked to vote. */
    private final Set<Integer> voters = new HashSet<>();

    private IndexCluster cluster;
    private Front front;
    private Front other;
    private long nextId = 10_000;

    @ParameterizedTest
    @CsvSource({"16, 16, 16", "18, 2, 3", "96, 2, 3"})
    void upsertVotesInFewPartitionsOfALargeCluster(int partitionCount, int minVoterCount, int maxVoterCount) {
        startCluster(3, partitionCount, FeatureVersion.SUPPORTED);

        cluster.simulation.await(startUpsert(front, 500));

        assertThat(voters).hasSizeBetween(minVoterCount, maxVoterCount);
        assertThat(other.find(500L)).hasSize(1);
    }

    @Test
    void writeWithoutASearchHasNoWitness() {
        startCluster();

        front.set(0, 500L);

        assertThat(voters).hasSize(1);
    }

    @Test
    void involvesEveryPartitionBeforeTheUpgradeIsFinalized() {
        startCluster(3, PARTITION_COUNT, new VersionRange(3, 3));

        cluster.simulation.await(startUpsert(front, 500));

        assertThat(voters).hasSize(PARTITION_COUNT);
    }

    @Test
    void involvesEveryPartitionForAScan() {
        startCluster();

        assertThat(front.tryCommit(searchAndAdd(Front.createQuery(PropertyFilter.of(NOTE, Operator.EQ, 1L)))))
                .isTrue();

        assertThat(voters).hasSize(PARTITION_COUNT);
    }

    @Test
    void involvesEveryPartitionAboveTheCandidateLimit() {
        startCluster();
        other.write(transaction -> IntStream.rangeClosed(0, 1_000).forEach(_ -> addVertex(transaction, 500)));

        assertThat(front.tryCommit(searchAndAdd(createActiveQuery(500)))).isTrue();

        assertThat(voters).hasSize(PARTITION_COUNT);
        assertThat(countRefreshes("too_large")).isOne();
    }

    @ParameterizedTest
    @CsvSource({"false, -1, false", "false, 500, true", "true, 500, false", "true, -1, true"})
    void limitedSearchConflictsOnlyWithAMatchBeforeItsEnd(boolean descending, long value, boolean commits) {
        startCluster();
        VertexQuery query = Front.createQuery(PropertyFilter.of(KEY, Operator.LT, 1000L));
        GraphTransaction transaction =
                searchAndAdd(reader -> reader.planOrderedSearch(query, new PropertyOrder(KEY, descending), true), 2);

        other.write(writer -> addVertex(writer, value));

        assertThat(front.tryCommit(transaction)).isEqualTo(commits);
        assertThat(countRefreshes(commits ? "unchanged" : "phantom")).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unreadVertexAtTheBoundConflictsOnlyIfItMovesAhead(boolean movesAhead) {
        startCluster();
        other.setAll(3, -5L);
        GraphTransaction transaction = searchAndAdd(
                reader -> reader.planOrderedSearch(Front.createQuery(), new PropertyOrder(KEY, false), true), 1);

        other.set(2, movesAhead ? -6L : -5L);

        assertThat(front.tryCommit(transaction)).isEqualTo(!movesAhead);
    }

    @ParameterizedTest
    @CsvSource({"words, red fox, false", "words, red hen, true", "prefix, foxes, false", "fuzzy, fix, false"})
    void repeatsATermSearch(String mode, String text, boolean commits) {
        startCluster();
        other.applySchema(Front.createIndex(NOTE, IndexType.TEXT, false));
        Map<String, String> parameters = Map.of("label", Front.LABEL, "property", NOTE, mode, "fox");
        GraphTransaction transaction = searchAndAdd(reader -> reader.planTermSearch(parameters), 1);

        other.write(writer -> writer.setProperty(ElementId.of(7), NOTE, Front.toProperties(text)));

        assertThat(front.tryCommit(transaction)).isEqualTo(commits);
        assertThat(countRefreshes(commits ? "unchanged" : "phantom")).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void findsAMatchThatAnUnindexedKeyCompletes(boolean writesThatVertex) {
        startCluster();
        GraphTransaction transaction = searchAndAdd(createActiveQuery(7));
        transaction.setProperty(ElementId.of(writesThatVertex ? 7 : 8), NOTE, Front.toProperties(1L));

        other.write(writer -> writer.setProperty(ElementId.of(7), ACTIVE, Front.toProperties(true)));

        assertThat(front.tryCommit(transaction)).isFalse();
    }

    /** The tested values of all results exceed one read. */
    @ParameterizedTest
    @ValueSource(longs = {0, 20, 39, 50})
    void comparesEveryResultWithLargeValues(long changedId) {
        startCluster();
        for (long id = 0; id < 40; id++) {
            ElementId vertex = ElementId.of(id);
            other.write(writer -> writer.setProperty(vertex, NOTE, Front.toProperties("x".repeat(300_000))));
        }
        GraphTransaction transaction = front.beginTransaction();
        transaction.setIsolation(Isolation.SNAPSHOT);
        VertexQuery query = Front.createQuery(
                PropertyFilter.of(KEY, Operator.LT, 40L), PropertyFilter.of(NOTE, Operator.EXISTS, true));
        front.run(() -> Front.search(transaction, reader -> reader.planSearch(query), Integer.MAX_VALUE));
        transaction.addVertex(
                new VertexRecord(
                        ElementId.of(nextId),
                        Front.LABEL,
                        Map.of(KEY, Front.toProperties(1L), NOTE, Front.toProperties("y"))),
                false);

        other.write(writer -> writer.setProperty(ElementId.of(changedId), NOTE, Front.toProperties("z")));

        assertThat(front.tryCommit(transaction)).isEqualTo(changedId >= 40);
        assertThat(countRefreshes(changedId >= 40 ? "unchanged" : "phantom")).isOne();
    }

    @Test
    void blindWriteStillConflictsWithNoOtherBlindWrite() {
        startCluster();
        GraphTransaction transaction = searchAndAdd(createQuery(500));
        transaction.setProperty(ElementId.of(7), NOTE, Front.toProperties(1L));

        other.write(writer -> writer.setProperty(ElementId.of(7), NOTE, Front.toProperties(2L)));

        assertThat(front.tryCommit(transaction)).isTrue();
        assertThat(findNotes(1)).containsExactly(7L);
    }

    /** The removal commits at the timestamp of the searching write, and the feed may order it after that write. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reliesOnARemovalWithItsOwnTimestampOnlyWithoutAChangeFeed(boolean hasFeed) {
        startCluster();
        setFeed(hasFeed);
        GraphTransaction transaction = searchAndAdd(createQuery(500));
        other.set(7, 500L);
        GraphTransaction removal = searchAndAdd(createQuery(600));
        removal.setProperty(ElementId.of(7), KEY, Front.toProperties(7L));

        assertThat(commitWithEqualVotes(transaction, removal)).containsExactly(!hasFeed, true);
    }

    /** The feed must not be able to order the searching write between an addition and a removal of a match. Their ids decide which is last. */
    @Test
    void followsAnAdditionAndARemovalWithEqualVotesInTheChangeFeed() {
        startCluster();
        setFeed(true);
        FeedMerger feed = new FeedMerger(other.view);
        int committedCount = 0;
        for (long value = 500; value < 520; value++) {
            GraphTransaction transaction = searchAndAdd(createQuery(value));
            GraphTransaction addition = front.beginTransaction();
            addition.setProperty(ElementId.of(7), KEY, Front.toProperties(value));
            GraphTransaction removal = front.beginTransaction();
            removal.setProperty(ElementId.of(7), KEY, Front.toProperties(7L));
            FeedCursor start =
                    other.run(() -> feed.findCurrentCursor(other.getLoop().getNanos() + FEED_TIMEOUT_NANOS));

            List<Boolean> results = commitWithEqualVotes(transaction, addition, removal);

            cluster.runForSeconds(1);
            assertThat(results).containsExactly(other.find(value).isEmpty(), true, true);
            if (results.getFirst()) {
                committedCount++;
                List<Long> timestamps = other
                        .run(() -> feed.readPage(start, 1 << 20, other.getLoop().getNanos() + FEED_TIMEOUT_NANOS))
                        .transactions()
                        .stream()
                        .map(fed -> fed.version().commitTimestamp())
                        .toList();
                long vote = timestamps.getFirst();
                assertThat(timestamps).containsExactly(vote, vote, vote + 1);
            }
        }
        assertThat(committedCount).isPositive();
    }

    /** Vertex 7 matches between the two other writes, and neither before nor after both. */
    @Test
    void avoidsTheTimestampOfTwoWritesThatCompleteAndRemoveAMatch() {
        startCluster();
        setFeed(true);
        GraphTransaction transaction = searchAndAdd(createActiveQuery(7));
        GraphTransaction completion = searchAndAdd(Front.createQuery(PropertyFilter.of(NOTE, Operator.EQ, 1L)));
        completion.setProperty(ElementId.of(7), ACTIVE, Front.toProperties(true));
        GraphTransaction removal = front.beginTransaction();
        front.run(() -> Front.search(removal, reader -> reader.planSearch(createQuery(601)), 1));
        removal.setProperty(ElementId.of(7), KEY, Front.toProperties(8L));

        commitWithEqualVotes(transaction, completion, removal);

        assertThat(countRefreshes("unfinished")).isOne();
    }

    @Test
    void stopsRefreshingWhileNoRefreshFinishes() {
        startCluster();
        HeldMessages refreshes = holdRefreshes();
        for (long value = 500; value < 504; value++) {
            cluster.simulation.await(startUpsert(front, value));
        }
        List<CompletableFuture<?>> upserts = LongStream.range(600, 620)
                .<CompletableFuture<?>>mapToObj(value -> startUpsert(front, value))
                .toList();
        upserts.forEach(cluster.simulation::await);
        assertThat(countRefreshes("unfinished")).isEqualTo(8);

        refreshes.release();
        cluster.runForSeconds(1);
        voters.clear();
        cluster.simulation.await(startUpsert(front, 700));
        cluster.simulation.await(startUpsert(front, 701));

        assertThat(countRefreshes("unchanged")).isEqualTo(2);
        assertThat(voters).hasSizeLessThanOrEqualTo(6);
    }

    /** With the same commit timestamp, the transaction ids would decide which value stays. */
    @Test
    void blindWriteOfTheSameKeyWaitsForTheConfirmation() {
        startCluster();
        GraphTransaction transaction = searchAndAdd(createQuery(500));
        transaction.setProperty(ElementId.of(7), NOTE, Front.toProperties(1L));
        HeldMessages confirms = cluster.hold(TransactionMethods.CONFIRM, SimulatedMessage::isRequest);
        CompletableFuture<Void> commit = startCommit(transaction, confirms);

        CompletableFuture<Void> write =
                other.startWrite(writer -> writer.setProperty(ElementId.of(7), NOTE, Front.toProperties(2L)));
        cluster.simulation.runFor(Duration.ofMillis(100));

        assertThat(write).isNotDone();
        confirms.release();
        cluster.simulation.await(commit.thenCompose(_ -> write));
        assertThat(findNotes(2)).containsExactly(7L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void racingUpsertsLeaveOneVertex(boolean mixesProtocols) {
        startCluster();
        Front second = mixesProtocols ? other : addRefreshingFront();
        List<CompletableFuture<?>> upserts = new ArrayList<>();

        for (long value = 500; value < 520; value++) {
            for (Front server : List.of(front, second, front, second)) {
                upserts.add(startUpsert(server, value));
            }
            cluster.simulation.runFor(Duration.ofMillis(value % 5));
        }

        upserts.forEach(cluster.simulation::await);
        assertThat(LongStream.range(500, 520).mapToObj(other::find)).allMatch(ids -> ids.size() == 1);
    }

    /** Neither creates what it searched for, so only the refreshes can keep both from committing. */
    @Test
    void oneOfTwoWritesThatAddAMatchForEachOtherCommits() {
        startCluster();
        GraphTransaction first = searchAndAdd(createQuery(500));
        GraphTransaction second = searchAndAdd(createQuery(501));
        addVertex(first, 501);
        addVertex(second, 500);

        List<Boolean> results = front.run(() -> Futures.collectAll(List.of(first, second).stream()
                .map(transaction -> front.transactions.commit(transaction).handle((_, error) -> error == null))
                .toList()));

        assertThat(results).containsExactlyInAnyOrder(true, false);
        assertThat(voters).hasSizeLessThan(PARTITION_COUNT / 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void validatesInEveryPartitionAfterTwoUnfinishedRefreshes(boolean addsMatch) {
        startCluster();
        GraphTransaction transaction = searchAndAdd(createQuery(500));
        HeldMessages refreshes = holdRefreshes();
        other.set(7, addsMatch ? 500L : 501L);

        assertThat(front.tryCommit(transaction)).isEqualTo(!addsMatch);

        assertThat(refreshes.messages()).isNotEmpty();
        assertThat(countRefreshes("unfinished")).isEqualTo(2);
        assertThat(voters).hasSize(PARTITION_COUNT);
    }

    /** The match has no posting. The leader of the written partition has not learned of the drop, and so prepares the write. */
    @Test
    void doesNotCommitByARefreshOfADroppedIndex() {
        startCluster();
        SimulatedNode staleLeader = getLeader(nextId);
        long matchId = LongStream.range(0, VERTEX_COUNT)
                .filter(id -> !getLeader(id).equals(staleLeader))
                .findFirst()
                .orElseThrow();
        GraphTransaction transaction = searchAndAdd(createQuery(500));
        cluster.holdTimestamps(
                message -> message.isRequest() && message.getSource().equals(staleLeader));

        other.run(
                () -> new SchemaStore(other.view).apply(new SchemaSpec(List.of(), List.of()), ApplyOptions.ALLOW_DROP));
        other.set(matchId, 500L);

        assertThat(front.tryCommit(transaction)).isFalse();
        assertThat(countRefreshes("unfinished")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recoveryCommitsOnlyWhatTheWitnessHasLogged(boolean reachesWitness) {
        startCluster();
        GraphTransaction transaction = searchAndAdd(createQuery(500));
        startCommit(
                transaction,
                cluster.hold(TransactionMethods.CONFIRM, message -> message.isRequest() != reachesWitness));

        front.node.kill();

        other.publishSnapshot();
        assertThat(other.find(2000L)).hasSize(reachesWitness ? 1 : 0);
        other.assertAllReplicasExact();
    }

    @Test
    void witnessRefusesAConfirmationThatFollowsItsFence() {
        startCluster();
        GraphTransaction transaction = searchAndAdd(createQuery(500));
        HeldMessages confirms = cluster.hold(TransactionMethods.CONFIRM, SimulatedMessage::isRequest);
        CompletableFuture<Void> commit = startCommit(transaction, confirms);

        other.publishSnapshot();
        assertThat(other.find(2000L)).isEmpty();
        confirms.release();

        // The next attempt commits.
        cluster.simulation.await(commit);
        assertThat(countRefreshes("unchanged")).isEqualTo(2);
        assertThat(other.find(2000L)).hasSize(1);
    }

    @Test
    void commitsOnceAlthoughTheWitnessLeaderPauses() {
        startCluster();
        GraphTransaction transaction = searchAndAdd(createQuery(500));
        HeldMessages confirms = cluster.hold(TransactionMethods.CONFIRM, SimulatedMessage::isRequest);
        CompletableFuture<Void> commit = startCommit(transaction, confirms);
        SimulatedNode witnessLeader = confirms.messages().getFirst().getTarget();

        witnessLeader.pause();
        confirms.release();
        cluster.simulation.await(commit);
        witnessLeader.resume();

        cluster.runForSeconds(3);
        assertThat(other.find(2000L)).hasSize(1);
        other.assertAllReplicasExact();
    }

    @Test
    void upsertsSucceedWhileAStorageNodeRestarts() {
        startCluster(6, 96, FeatureVersion.SUPPORTED);
        SimulatedNode restarted = cluster.storageNodes.getLast();
        List<CompletableFuture<?>> upserts = new ArrayList<>();

        for (long value = 500; value < 700; value++) {
            upserts.add(startUpsert(front, value));
            cluster.simulation.runFor(Duration.ofMillis(20));
            if (value == 520) {
                restarted.kill();
            } else if (value == 620) {
                cluster.startStorageNode(restarted);
            }
        }

        upserts.forEach(cluster.simulation::await);
        VertexQuery query = Front.createQuery(PropertyFilter.of(KEY, Operator.GTE, 500L));
        assertThat(other.search(reader -> reader.planSearch(query), Integer.MAX_VALUE))
                .hasSize(200);
    }

    private void startCluster() {
        startCluster(3, PARTITION_COUNT, FeatureVersion.SUPPORTED);
    }

    private void startCluster(int storageCount, int partitionCount, VersionRange featureVersions) {
        cluster = new IndexCluster(1, new ClusterShape(storageCount, 2, partitionCount, 3, 2), featureVersions);
        other = cluster.addFront(false);
        other.applySchema(Front.createIndex(KEY, IndexType.LONG, false));
        other.addVertices(VERTEX_COUNT, id -> id);
        front = addRefreshingFront();
        cluster.simulation.getNetwork().addInterceptor(message -> {
            if (message.isRequest() && message.getSource().equals(front.node)) {
                switch (message.decodeRequest().orElse(null)) {
                    case PrepareRequest prepare -> voters.add(prepare.partition());
                    case ConfirmRequest confirm -> voters.add(confirm.partition());
                    case null, default -> {}
                }
            }
            return false;
        });
    }

    private void setFeed(boolean hasFeed) {
        SchemaSpec schema = new SchemaSpec(
                List.of(Front.createIndex(KEY, IndexType.LONG, false), Front.createIndex(NOTE, IndexType.LONG, false)),
                List.of());
        other.applySchema(schema.withFeed(hasFeed ? new FeedConfig(3600) : null));
        cluster.runForSeconds(2);
    }

    /** Returns whether each of {@code transactions} has committed. */
    private List<Boolean> commitWithEqualVotes(GraphTransaction... transactions) {
        HeldMessages prepares = cluster.hold(TransactionMethods.PREPARE, SimulatedMessage::isRequest);
        List<CompletableFuture<Void>> commits = Stream.of(transactions)
                .map(transaction -> startCommit(transaction, prepares))
                .toList();
        cluster.simulation.runFor(Duration.ofMillis(20));
        // The search gives every partition the same highest timestamp, and so the same vote.
        other.publishSnapshot();
        other.find(0L);
        prepares.release();
        return commits.stream()
                .map(commit -> cluster.simulation.await(commit.handle((_, error) -> error == null)))
                .toList();
    }

    private SimulatedNode getLeader(long vertexId) {
        return cluster.getLeader(
                front.view.getMap().getPartitionOfSlot(ElementId.of(vertexId).getSlot()));
    }

    private Front addRefreshingFront() {
        return cluster.addFront(false, LoopConditions.DEFAULT, SearchRefreshPolicy.LARGE_CLUSTERS);
    }

    private long countRefreshes(String outcome) {
        return (long) front.runtime
                .getMeterRegistry()
                .counter("stratagraph.front.search.refreshes", "outcome", outcome)
                .count();
    }

    private HeldMessages holdRefreshes() {
        return cluster.hold(
                IndexMethods.SEARCH,
                message -> message.decodeRequest().orElse(null) instanceof SearchRequest request
                        && request.readTimestamp() % Timestamps.ISSUE_STEP != 0);
    }

    /** Returns once {@code held} has a message. */
    private CompletableFuture<Void> startCommit(GraphTransaction transaction, HeldMessages held) {
        CompletableFuture<Void> commit =
                Futures.callOnLoop(front.getLoop(), () -> front.transactions.commit(transaction));
        cluster.simulation.runUntil(() -> !held.messages().isEmpty());
        return commit;
    }

    private CompletableFuture<?> startUpsert(Front server, long value) {
        return server.startTransaction(transaction -> Front.search(
                        transaction, reader -> reader.planSearch(createQuery(value)), 2)
                .thenAccept(hits -> {
                    if (hits.isEmpty()) {
                        addVertex(transaction, value);
                    }
                }));
    }

    private List<Long> findNotes(long note) {
        VertexQuery query = Front.createQuery(PropertyFilter.of(NOTE, Operator.EQ, note));
        return Front.getIds(other.search(reader -> reader.planSearch(query), Integer.MAX_VALUE));
    }

    private static VertexQuery createQuery(long value) {
        return Front.createQuery(PropertyFilter.of(KEY, Operator.EQ, value));
    }

    private static VertexQuery createActiveQuery(long value) {
        return Front.createQuery(
                PropertyFilter.of(KEY, Operator.EQ, value), PropertyFilter.of(ACTIVE, Operator.EQ, true));
    }

    private GraphTransaction searchAndAdd(VertexQuery query) {
        return searchAndAdd(reader -> reader.planSearch(query), Integer.MAX_VALUE);
    }

    /** Begins a transaction that searches, and then adds a vertex with the value 2000. */
    private GraphTransaction searchAndAdd(Function<GraphReader, VertexSearch> planner, int limit) {
        GraphTransaction transaction = front.beginTransaction();
        front.run(() -> Front.search(transaction, planner, limit));
        addVertex(transaction, 2000);
        return transaction;
    }

    private void addVertex(GraphTransaction transaction, long value) {
        transaction.addVertex(
                new VertexRecord(ElementId.of(nextId++), Front.LABEL, Map.of(KEY, Front.toProperties(value))), false);
    }
}
