package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.Slots;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.WriteOptions;
import io.stratagraph.verification.index.Front;
import io.stratagraph.verification.index.IndexCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Increments one counter 1,000 times per simulated second through many lanes. */
@Tag("slow")
class ContendedWritesTest {
    static final ElementId COUNTER = ElementId.of(0);
    private static final int LANE_COUNT = 12;
    private static final int REQUEST_COUNT = 3_000;

    private final IndexCluster cluster = new IndexCluster(1, 3, 1);
    private final Simulation simulation = cluster.simulation;
    private final List<Front> lanes = IntStream.range(0, LANE_COUNT)
            .mapToObj(_ -> cluster.addFront(false))
            .toList();
    private final List<Long> results = new ArrayList<>();
    private final List<ErrorCode> errors = new ArrayList<>();
    private final List<Long> latencyNanos = new ArrayList<>();

    ContendedWritesTest() {
        lanes.getFirst().applySchema(Front.createIndex("number", IndexType.LONG, false));
        lanes.getFirst().addVertices(1, _ -> 0L);
    }

    @Test
    void returnsEachValueOnceAndStarvesNoLane() {
        runIncrements((_, _) -> {});

        assertThat(results).isEqualTo(getSequence(REQUEST_COUNT));
        assertThat(Duration.ofNanos(latencyNanos.get(REQUEST_COUNT * 99 / 100))).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void failsOnlyTheInvalidRequestsOfABatch() {
        // The invalid value would be overwritten by the next request of the same batch.
        runIncrements((transaction, newValue) -> transaction.setProperty(
                COUNTER, "number", Front.toProperties(newValue == REQUEST_COUNT - 99 ? "text" : newValue)));

        assertThat(results).isEqualTo(getSequence(REQUEST_COUNT - 100));
        assertThat(errors).hasSize(100).containsOnly(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void queuedRequestKeepsItsOptionsAndSharesNoTransaction() {
        Set<GraphTransaction> withOptions = new HashSet<>();
        Set<GraphTransaction> shared = new HashSet<>();
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        // Only a transaction without byte limits accepts a list of this size.
        List<String> largeValue = Collections.nCopies(2, "x".repeat(1_000_000));
        simulation.schedule(
                Duration.ofSeconds(1).toNanos(),
                () -> writes.add(lanes.getFirst()
                        .startTransaction(
                                WriteOptions.DEFAULT.withoutByteLimits(),
                                transaction -> readCounter(transaction).thenAccept(value -> {
                                    withOptions.add(transaction);
                                    transaction.setProperty(COUNTER, Front.KEY, Front.toProperties(value));
                                    transaction.addVertex(
                                            new VertexRecord(
                                                    ElementId.of(1),
                                                    "document",
                                                    Map.of("large", Front.toProperties(largeValue))),
                                            false);
                                }))));

        runIncrements((transaction, _) -> shared.add(transaction));

        simulation.await(writes.getFirst());
        assertThat(withOptions).hasSizeGreaterThan(1).doesNotContainAnyElementsOf(shared);
    }

    @Test
    void losesNoIncrementWhenMessagesAreLostAndTheLeaderDies() {
        simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withFaults(0.002, 0.02, 0.02));
        simulation.schedule(Duration.ofSeconds(1).toNanos(), cluster.getLeader(getPartition(COUNTER))::crash);
        runIncrements((_, _) -> {});

        long unknownCount =
                errors.stream().filter(ErrorCode.UNKNOWN_OUTCOME::equals).count();
        assertThat(results).doesNotHaveDuplicates().hasSizeGreaterThan(REQUEST_COUNT / 2);
        assertThat(lanes.getFirst().read(ContendedWritesTest::readCounter))
                .isBetween((long) results.size(), results.size() + unknownCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestsThatKeepConflictingElsewhereDoNotDelayTheOthers(boolean searches) {
        scheduleConflictingRequests(searches, LANE_COUNT);

        runIncrements((_, _) -> {});

        assertThat(results).isEqualTo(getSequence(REQUEST_COUNT));
        assertThat(Duration.ofNanos(Collections.max(latencyNanos))).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void laterReadersOfAConflictingKeyAbortNoBatchOfTheOthers() {
        Set<GraphTransaction> conflicting = scheduleConflictingRequests(false, 1);
        Set<GraphTransaction> shared = new HashSet<>();

        runIncrements((transaction, _) -> shared.add(transaction));
        shared.retainAll(conflicting);

        assertThat(results).isEqualTo(getSequence(REQUEST_COUNT));
        assertThat(shared).hasSizeLessThan(3);
    }

    /** Blind writes make the counter itself the key of a group, which the increments and the conflicting requests all read. */
    @Test
    void requestsThatKeepConflictingLeaveTheGroupOfAnEarlierConflict() {
        Front lane = lanes.getFirst();
        for (int millis = 0; millis < 500 + REQUEST_COUNT; millis += 2) {
            simulation.schedule(
                    Duration.ofMillis(millis).toNanos(),
                    () -> lane.startTransaction(transaction -> readKey(transaction, COUNTER, "second")
                            .thenRun(() -> transaction.setProperty(COUNTER, "second", Front.toProperties(1L)))));
        }
        for (int millis = 0; millis < 300; millis += 3) {
            simulation.schedule(
                    Duration.ofMillis(millis).toNanos(), () -> lane.startTransaction(ContendedWritesTest::copyCounter));
            simulation.schedule(Duration.ofMillis(millis).toNanos(), () -> setFlag(lanes.getLast(), COUNTER, true));
        }
        simulation.runFor(Duration.ofMillis(500));
        scheduleConflictingRequests(false, 1);

        runIncrements((_, _) -> {});

        assertThat(results).isEqualTo(getSequence(REQUEST_COUNT));
        assertThat(Duration.ofNanos(Collections.max(latencyNanos))).isLessThan(Duration.ofSeconds(2));
    }

    /** Each slow request fills a batch by itself, and a request with so short a timeout shares none. */
    @Test
    void slowRequestsThatConflictElsewhereAreGroupedWithoutAMixedBatch() {
        Front lane = lanes.getFirst();
        ElementId busy = addBusyVertex(1);
        for (int index = 0; index < 30; index++) {
            AtomicInteger attemptCount = new AtomicInteger();
            // The first conflict is on the counter, which queues the request.
            lane.startTransaction(transaction -> {
                ElementId conflicting = attemptCount.getAndIncrement() == 0 ? COUNTER : busy;
                return readKey(transaction, busy, "flag")
                        .thenCompose(_ -> readCounter(transaction))
                        .thenCompose(_ -> setFlag(lane, conflicting, true))
                        .thenCompose(
                                _ -> lane.getLoop().delay(Duration.ofMillis(40).toNanos()))
                        .thenCompose(_ -> copyCounter(transaction));
            });
        }
        simulation.runFor(Duration.ofSeconds(4));

        CompletableFuture<Void> copy = lane.startTransaction(Duration.ofMillis(450), ContendedWritesTest::copyCounter);
        simulation.runFor(Duration.ofMillis(450));

        assertThat(copy).isCompleted();
    }

    /** A conflict with a lock names the whole vertex, of which the later requests read only a key that nobody writes. */
    @Test
    void laterReadersOfAnUnchangedKeyAreNotStarvedByRequestsThatConflictOnItsVertex() {
        Front writer = cluster.addFront(false);
        ElementId busy = addBusyVertex(1);
        ElementId other = addBusyVertexInOtherPartition(busy);
        // Each write has several participants, so a younger batch is rejected at its lock.
        scheduleBlindWrites(writer, busy, other);
        List<CompletableFuture<Void>> laterReads = new ArrayList<>();
        // The first conflict in a lane is either with a lock or with a commit, so several lanes take part.
        for (int index = 0; index < 4; index++) {
            Front lane = lanes.get(index);
            simulation.schedule(
                    Duration.ofMillis(500 + 100L * index).toNanos(),
                    () -> lane.startTransaction(transaction -> readKey(transaction, busy, "flag")
                            .thenCompose(_ -> setFlag(lane, busy, false))
                            .thenCompose(_ -> copyCounter(transaction))));
            for (int millis = 1_500; millis < 2_500; millis += 40) {
                simulation.schedule(
                        Duration.ofMillis(millis).toNanos(),
                        () -> laterReads.add(lane.startTransaction(transaction ->
                                readKey(transaction, busy, "name").thenCompose(_ -> copyCounter(transaction)))));
            }
        }

        runIncrements((_, _) -> {});

        assertThat(laterReads)
                .hasSize(100)
                .filteredOn(read -> read.state() != Future.State.SUCCESS)
                .hasSizeLessThan(20);
    }

    /** The locks of the blind writes overlap, so the vertex is never unlocked. */
    @Test
    void rejectsAWaitingPrepareOnceAHolderHasChangedWhatItRead() {
        Front writer = cluster.addFront(false);
        Front reader = lanes.getFirst();
        ElementId busy = addBusyVertex(1);
        scheduleBlindWrites(writer, busy, addBusyVertexInOtherPartition(busy));
        simulation.runFor(Duration.ofMillis(500));
        GraphTransaction transaction = reader.beginTransaction();
        reader.run(() -> readKey(transaction, busy, "flag"));
        transaction.setProperty(busy, "copy", Front.toProperties(true));

        CompletableFuture<Void> commit =
                Futures.callOnLoop(reader.getLoop(), () -> reader.transactions.commit(transaction));
        simulation.runFor(Duration.ofMillis(50));

        assertThat(commit).isCompletedExceptionally();
        assertThat(commit.exceptionNow()).hasMessageContaining("What the transaction read changed");
    }

    private void scheduleBlindWrites(Front writer, ElementId first, ElementId second) {
        for (int millis = 0; millis < REQUEST_COUNT; millis++) {
            simulation.schedule(
                    Duration.ofMillis(millis).toNanos(),
                    () -> writer.startTransaction(transaction -> {
                        transaction.setProperty(first, "flag", Front.toProperties(true));
                        transaction.setProperty(second, "flag", Front.toProperties(true));
                        return CompletableFuture.completedFuture(null);
                    }));
        }
    }

    private ElementId addBusyVertexInOtherPartition(ElementId busy) {
        return addBusyVertex(LongStream.range(2, 100)
                .filter(id -> getPartition(ElementId.of(id)) != getPartition(busy))
                .findFirst()
                .orElseThrow());
    }

    private ElementId addBusyVertex(long id) {
        ElementId busy = ElementId.of(id);
        simulation.await(lanes.getFirst().startTransaction(transaction -> {
            transaction.addVertex(new VertexRecord(busy, "busy", Map.of()), false);
            return CompletableFuture.completedFuture(null);
        }));
        return busy;
    }

    private static int getPartition(ElementId vertex) {
        return Slots.getPartition(vertex.getSlot(), 3);
    }

    private static CompletableFuture<?> readKey(GraphTransaction transaction, ElementId vertex, String key) {
        return transaction
                .getReader()
                .readVertices(List.of(vertex), new VertexQuery(List.of(), List.of(), true, List.of(key)));
    }

    /** Ten times a second, one of the first {@code laneCount} lanes gets a request that writes the counter and always conflicts. Returns the growing set of their transactions. */
    private Set<GraphTransaction> scheduleConflictingRequests(boolean searches, int laneCount) {
        Set<GraphTransaction> transactions = new HashSet<>();
        ElementId busy = addBusyVertex(1);
        VertexQuery search =
                new VertexQuery(List.of("busy"), List.of(PropertyFilter.of("flag", Operator.EQ, true)), true, null);
        for (int millis = 0; millis < REQUEST_COUNT; millis += 100) {
            Front lane = lanes.get(millis / 100 % laneCount);
            simulation.schedule(
                    Duration.ofMillis(millis).toNanos(),
                    () -> lane.startTransaction(transaction -> {
                        transactions.add(transaction);
                        CompletableFuture<?> check = searches
                                ? transaction.getReader().findVertices(search, 1)
                                : transaction.getReader().readVertices(List.of(busy), VertexQuery.WHOLE);
                        return check.thenCompose(_ -> setFlag(lane, busy, true))
                                .thenCompose(_ -> setFlag(lane, busy, false))
                                .thenCompose(_ -> copyCounter(transaction));
                    }));
        }
        return transactions;
    }

    @Test
    void slowRequestsDoNotHoldTheQueue() {
        int[] attemptCounts = new int[LANE_COUNT];
        for (int index = 0; index < LANE_COUNT; index++) {
            int laneIndex = index;
            Front lane = lanes.get(index);
            // All but the first become slow only once they are queued.
            simulation.schedule(
                    Duration.ofMillis(500 + 150L * index).toNanos(),
                    () -> lane.startTransaction(transaction -> lane.getLoop()
                            .delay(
                                    attemptCounts[laneIndex]++ == Math.min(1, laneIndex)
                                            ? Duration.ofSeconds(2).toNanos()
                                            : 0)
                            .thenCompose(_ -> transaction
                                    .getReader()
                                    .readVertices(
                                            List.of(COUNTER),
                                            new VertexQuery(List.of(), List.of(), true, List.of("other"))))
                            .thenRun(() -> transaction.setProperty(COUNTER, "result", Front.toProperties(1L)))));
        }

        runIncrements((_, _) -> {});

        assertThat(results).isEqualTo(getSequence(REQUEST_COUNT));
        assertThat(Duration.ofNanos(Collections.max(latencyNanos))).isLessThan(Duration.ofSeconds(1));
        assertThat(attemptCounts[0]).isOne();
    }

    @Test
    void slowRequestThatCommitsIsNotReportedAsAborted() {
        List<CompletableFuture<AtomicBoolean>> commits = new ArrayList<>();
        for (int index = 0; index < LANE_COUNT; index++) {
            Front lane = lanes.get(index);
            AtomicInteger attemptCount = new AtomicInteger();
            simulation.schedule(
                    Duration.ofMillis(500 + 150L * index).toNanos(),
                    () -> commits.add(lane.startTransaction(transaction -> {
                        AtomicBoolean isReported = new AtomicBoolean();
                        transaction.addAbortListener(() -> isReported.set(true));
                        return lane.getLoop()
                                .delay(
                                        attemptCount.getAndIncrement() == 0
                                                ? 0
                                                : Duration.ofMillis(300).toNanos())
                                .thenCompose(_ -> transaction
                                        .getReader()
                                        .readVertices(
                                                List.of(COUNTER),
                                                new VertexQuery(List.of(), List.of(), true, List.of("other"))))
                                .thenRun(() -> transaction.setProperty(COUNTER, "result", Front.toProperties(1L)))
                                .thenApply(_ -> isReported);
                    })));
        }

        runIncrements((_, _) -> {});

        assertThat(commits)
                .hasSize(LANE_COUNT)
                .noneMatch(commit -> simulation.await(commit).get());
    }

    private static CompletableFuture<Void> setFlag(Front lane, ElementId vertex, boolean value) {
        return lane.startTransaction(transaction -> {
            transaction.setProperty(vertex, "flag", Front.toProperties(value));
            return CompletableFuture.completedFuture(null);
        });
    }

    private static CompletableFuture<Void> copyCounter(GraphTransaction transaction) {
        return readCounter(transaction)
                .thenAccept(value -> transaction.setProperty(COUNTER, "copy", Front.toProperties(value)));
    }

    /** Fills the result lists, in ascending order. {@code extraWrite} gets each attempt and its new value. */
    private void runIncrements(BiConsumer<GraphTransaction, Long> extraWrite) {
        for (int i = 0; i < REQUEST_COUNT; i++) {
            Front lane = lanes.get(simulation.getRandom().nextInt(LANE_COUNT));
            simulation.schedule(Duration.ofMillis(i).toNanos(), () -> startIncrement(lane, extraWrite));
        }
        simulation.runUntil(() -> latencyNanos.size() == REQUEST_COUNT);
        results.sort(null);
    }

    private void startIncrement(Front lane, BiConsumer<GraphTransaction, Long> extraWrite) {
        long startNanos = simulation.getNanos();
        lane.startTransaction(transaction -> readCounter(transaction).thenApply(value -> {
                    transaction.setProperty(COUNTER, Front.KEY, Front.toProperties(value + 1));
                    extraWrite.accept(transaction, value + 1);
                    return value + 1;
                }))
                .whenComplete((value, error) -> {
                    latencyNanos.add(simulation.getNanos() - startNanos);
                    if (error == null) {
                        results.add(value);
                    } else {
                        errors.add(((StratagraphException) Futures.unwrap(error)).getCode());
                    }
                });
    }

    static CompletableFuture<Long> readCounter(GraphTransaction transaction) {
        return transaction
                .getReader()
                .readVertices(List.of(COUNTER), VertexQuery.WHOLE)
                .thenApply(vertices -> (Long)
                        vertices.getFirst().getValues(Front.KEY).getFirst().value());
    }

    private static List<Long> getSequence(long last) {
        return LongStream.rangeClosed(1, last).boxed().toList();
    }
}
