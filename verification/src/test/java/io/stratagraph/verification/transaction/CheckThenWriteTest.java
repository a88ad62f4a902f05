package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.Isolation;
import io.stratagraph.verification.index.Front;
import io.stratagraph.verification.index.IndexCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Closed-loop clients send 500 payments to one seller, and first read some of its payments. */
class CheckThenWriteTest {
    private static final ElementId SELLER = ElementId.of(0);
    private static final int CLIENT_COUNT = 16;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final AdjacencyQuery NEWEST = createQuery(List.of());
    private static final AdjacencyQuery PAST = createQuery(List.of(PropertyFilter.of("sequence", Operator.LT, 0L)));

    private final IndexCluster cluster = new IndexCluster(1, 3, 1);
    private final List<Front> lanes =
            Stream.generate(() -> cluster.addFront(false)).limit(2).toList();
    private final List<ErrorCode> errors = new ArrayList<>();
    private long attemptCount;
    private boolean isStopped;

    CheckThenWriteTest() {
        lanes.getFirst().addVertices(CLIENT_COUNT + 1, _ -> 0L);
    }

    @Test
    void checksOfAPastWindowDoNotConflict() {
        assertThat(runClients(PAST, Isolation.SERIALIZABLE, () -> TIMEOUT)).hasSize(countAttemptsAtValidSnapshots());
    }

    @Test
    void checksUnderSnapshotIsolationDoNotConflict() {
        assertThat(runClients(NEWEST, Isolation.SNAPSHOT, () -> TIMEOUT)).hasSize(countAttemptsAtValidSnapshots());
    }

    @Test
    void snapshotChecksAreNotValidatedIfTheAddedEdgeFailsTheirFilters() {
        assertThat(tryCommitBesidePayment(List.of(
                        PropertyFilter.of("status", Operator.WITHIN, List.of("fraud", "chargeback")),
                        PropertyFilter.of("status", Operator.WITHOUT, List.of("ok")),
                        PropertyFilter.of("status", Operator.NEQ, "ok"),
                        PropertyFilter.of("status", Operator.GT, "ok"),
                        PropertyFilter.of("status", Operator.STARTING_WITH, "f"),
                        PropertyFilter.of("disputed", Operator.EXISTS, true))))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 64, 100})
    void snapshotLookupOfTheAddedEdgeIsValidatedAfterOtherChecks(int checkCount) {
        Stream<PropertyFilter> checks = IntStream.range(0, checkCount)
                .mapToObj(index -> PropertyFilter.of("key" + index, Operator.EXISTS, true));
        PropertyFilter lookup = PropertyFilter.of("status", Operator.WITHIN, List.of("ok", "pending"));

        assertThat(tryCommitBesidePayment(
                        Stream.concat(checks, Stream.of(lookup)).toList()))
                .isFalse();
    }

    @Test
    void checksOfTheNewestEdgesAreQueuedAndEachSeesItsPredecessor() {
        List<Long> sequences = runClients(NEWEST, Isolation.SERIALIZABLE, () -> TIMEOUT);

        assertThat(errors).isEmpty();
        assertThat(sequences).doesNotHaveDuplicates();
        // One attempt finds the queue, and one runs in a batch.
        assertThat(attemptCount).isLessThan(3L * sequences.size());
    }

    @Test
    void requestsThatWaitedUntilNearTheirDeadlineAreRefusedInsteadOfPrepared() {
        List<Long> sequences = runClients(
                NEWEST,
                Isolation.SERIALIZABLE,
                () -> attemptCount < 10 * CLIENT_COUNT
                        ? TIMEOUT
                        : Duration.ofMillis(cluster.simulation.getRandom().nextInt(1, 100)));

        assertThat(sequences).doesNotHaveDuplicates();
        assertThat(errors).containsOnly(ErrorCode.RETRYABLE);
    }

    /** Runs one read for each of {@code filters} under snapshot isolation, and adds a payment after a concurrent one. */
    private boolean tryCommitBesidePayment(List<PropertyFilter> filters) {
        Front front = lanes.getFirst();
        GraphTransaction transaction = front.beginTransaction();
        transaction.setIsolation(Isolation.SNAPSHOT);
        for (PropertyFilter filter : filters) {
            AdjacencyQuery check = new AdjacencyQuery(
                    Direction.IN, List.of("paid"), null, List.of(filter), null, 1, AdjacencyQuery.Output.EDGES, null);
            front.run(() -> transaction.getReader().readEdges(List.of(SELLER), check));
        }
        transaction.addEdge(createPayment(1));
        front.write(other -> other.addEdge(createPayment(2)));
        return front.tryCommit(transaction);
    }

    private static EdgeRecord createPayment(long buyerId) {
        EdgeKey key = new EdgeKey(ElementId.of(buyerId), "paid", SELLER, ElementId.of(buyerId), false);
        return new EdgeRecord(key, Map.of("status", "ok"));
    }

    /** Returns the sequence numbers of the committed payments. */
    private List<Long> runClients(AdjacencyQuery check, Isolation isolation, Supplier<Duration> timeouts) {
        List<Long> sequences = new ArrayList<>();
        List<CompletableFuture<Void>> clients = IntStream.rangeClosed(1, CLIENT_COUNT)
                .mapToObj(buyer -> repeatUntilStopped(() -> lanes.get(buyer % lanes.size())
                        .startTransaction(timeouts.get(), transaction -> {
                            transaction.setIsolation(isolation);
                            return checkAndPay(transaction, check, ElementId.of(buyer));
                        })
                        .thenAccept(sequences::add)))
                .toList();
        cluster.simulation.runUntil(() -> sequences.size() + errors.size() >= 500);
        isStopped = true;
        clients.forEach(cluster.simulation::await);
        return sequences;
    }

    private int countAttemptsAtValidSnapshots() {
        return (int) (attemptCount
                - lanes.stream()
                        .mapToLong(lane -> lane.getCount("stratagraph.front.stale.snapshots"))
                        .sum());
    }

    private CompletableFuture<Void> repeatUntilStopped(Supplier<CompletableFuture<Void>> request) {
        return isStopped
                ? CompletableFuture.completedFuture(null)
                : request.get()
                        .exceptionally(error -> {
                            errors.add(((StratagraphException) Futures.unwrap(error)).getCode());
                            return null;
                        })
                        .thenCompose(_ -> repeatUntilStopped(request));
    }

    private CompletableFuture<Long> checkAndPay(GraphTransaction transaction, AdjacencyQuery check, ElementId buyer) {
        EdgeKey key = new EdgeKey(buyer, "paid", SELLER, ElementId.of(++attemptCount), false);
        return transaction
                .getReader()
                .readEdges(List.of(SELLER), check)
                .thenCompose(pages -> pages.getFirst().collectItems(1))
                .thenApply(newest -> {
                    long sequence = newest.isEmpty()
                            ? 1
                            : (Long) newest.getFirst().properties().get("sequence") + 1;
                    transaction.addEdge(new EdgeRecord(key, Map.of("sequence", sequence)));
                    return sequence;
                });
    }

    private static AdjacencyQuery createQuery(List<PropertyFilter> filters) {
        return new AdjacencyQuery(
                Direction.IN,
                List.of("paid"),
                null,
                filters,
                new PropertyOrder("sequence", true),
                10,
                AdjacencyQuery.Output.EDGES,
                null);
    }
}
