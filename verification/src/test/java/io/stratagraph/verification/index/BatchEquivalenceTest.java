package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.query.language.Query;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.Isolation;
import io.stratagraph.verification.transaction.ScriptRunner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request in a batch of contended writes gets the result, isolation, deadline and failure that it would get alone. */
@Tag("slow")
class BatchEquivalenceTest {
    private static final int VERTEX_COUNT = 200;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private record Snapshot(long count, long version) {}

    private IndexCluster cluster;
    private Simulation simulation;
    private ScriptRunner runner;
    private Random random;
    private long counter;
    private final List<CompletableFuture<?>> requests = new ArrayList<>();
    private final IdentityHashMap<GraphTransaction, Integer> requestCounts = new IdentityHashMap<>();

    private void startCluster(long seed) {
        cluster = new IndexCluster(seed, new ClusterShape(5, 1, 10, 3, 1));
        simulation = cluster.simulation;
        runner = new ScriptRunner(VERTEX_COUNT, cluster);
        random = new Random(seed);
        counter = findVertex(id -> !isLostInOutage(id));
        runner.runScript("g.V().property('count', 0L).property('version', 0L).iterate()");
        simulation
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE.withLatency(Duration.ofMillis(1), Duration.ofMillis(2)));
    }

    /** {@code count} and {@code version} only increase, so one of any two states has the lower of both. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void readsOnlyStatesThatTheGraphHad(long seed) {
        startCluster(seed);
        List<Snapshot> snapshots = new ArrayList<>();
        Front writer = cluster.addFront(false);
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        repeat(seed % 2 == 0 ? 40 : 2, 2_000, version -> {
            // Concurrent blind writes may commit in either order.
            if (writes.isEmpty() || writes.getLast().isDone()) {
                writes.add(writer.startWrite(transaction ->
                        transaction.setProperty(ElementId.of(counter), "version", Front.toProperties((long) version))));
            }
        });
        String readBoth = ".union(values('count'), values('version'))";
        repeat(
                1,
                2_000,
                _ -> runner.front
                        .startRead(TIMEOUT, transaction -> startScript(transaction, "g.V(%d)".formatted(counter)))
                        .thenAccept(results -> snapshots.add(toSnapshot((Vertex) results.getFirst(), 0))));
        repeat(2, 2_000, _ -> {
            if (random.nextBoolean()) {
                send(Isolation.SERIALIZABLE, TIMEOUT, createIncrement())
                        .thenAccept(results -> snapshots.add(toSnapshot((Vertex) results.getFirst(), 1)));
            } else {
                send(Isolation.SNAPSHOT, TIMEOUT, createIncrement() + readBoth)
                        .thenAccept(results ->
                                snapshots.add(new Snapshot((Long) results.get(0) - 1, (Long) results.get(1))));
            }
        });
        waitForRequests();

        assertThat(requests).allMatch(request -> request.state() == Future.State.SUCCESS);
        assertThat(requestCounts.values()).anyMatch(count -> count > 1);
        snapshots.sort(Comparator.comparingLong(Snapshot::count).thenComparingLong(Snapshot::version));
        assertThat(snapshots).isSortedAccordingTo(Comparator.comparingLong(Snapshot::version));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void duplicatesNoUpsertUnderSnapshotIsolation(long seed) {
        startCluster(seed);
        String lookup = "outE('holds').has('kind', within('bonus', 'referral'))";
        String addEdge = ".addE('holds').to(V(199)).property('kind', '%s').count()";
        String upsert = ".V(%d).not(" + lookup + ").not(V(%d)." + lookup + ")" + addEdge.formatted("bonus");
        repeat(3, 4_000, _ -> send(Isolation.SNAPSHOT, TIMEOUT, createIncrement() + ".count()"));
        repeat(100, 4_000, round -> {
            long first = 100 + 2L * round;
            long second = first + 1;
            String note = ".V(%d)".formatted(second) + addEdge.formatted("note");
            send(Isolation.SNAPSHOT, TIMEOUT, createIncrement() + note);
            send(Isolation.SNAPSHOT, TIMEOUT, createIncrement() + upsert.formatted(first, second));
            send(Isolation.SNAPSHOT, TIMEOUT, createIncrement() + note);
            simulation.schedule(
                    Duration.ofMillis(random.nextInt(5, 40)).toNanos(),
                    () -> send(Isolation.SNAPSHOT, TIMEOUT, "g" + upsert.formatted(second, first)));
        });
        waitForRequests();

        assertThat(runner.runScript("g.E().has('kind', 'bonus').count()").results())
                .containsExactly(40L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void outlastsAnElectionBesideRequestsWithShortTimeouts(long seed) {
        startCluster(seed);
        List<CompletableFuture<?>> longRequests = new ArrayList<>();
        repeat(2, 12_000, _ -> {
            Duration timeout = Duration.ofMillis(random.nextBoolean() ? 560 : 20_000);
            CompletableFuture<?> request = send(Isolation.SERIALIZABLE, timeout, createIncrement() + ".count()");
            if (timeout.toSeconds() > 1) {
                longRequests.add(request);
            }
        });
        for (int round = 0; round < 4; round++) {
            simulation.runFor(Duration.ofMillis(random.nextInt(800, 1_200)));
            SimulatedNode leader = cluster.getLeader(getPartition(counter));
            leader.pause();
            simulation.runFor(Duration.ofMillis(1_500));
            leader.resume();
        }
        waitForRequests();

        assertThat(longRequests).map(BatchEquivalenceTest::describeOutcome).doesNotContain("UNKNOWN_OUTCOME");
    }

    /** The outcome of each request depends only on its kind, so a run of single requests gives the expected ones. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void failsOnlyTheRequestsThatFailAlone(long seed) {
        startCluster(seed);
        long healthy = findVertex(id -> !isLostInOutage(id) && getPartition(id) != getPartition(counter));
        long lostId = LongStream.range(VERTEX_COUNT, 2 * VERTEX_COUNT)
                .filter(this::isLostInOutage)
                .findFirst()
                .orElseThrow();
        long takenId = findVertex(id -> !isLostInOutage(id) && id != counter);
        List<String> suffixes = List.of(
                "",
                ".V(%d).property('version', 1L)".formatted(healthy),
                ".addV('order').property(T.id, %d)".formatted(lostId),
                ".addV('order').property(T.id, %d)".formatted(takenId),
                ".property('value', 'text')");
        startKnownOutage();
        List<String> expected = new ArrayList<>();
        for (String suffix : suffixes) {
            CompletableFuture<?> single =
                    send(Isolation.SERIALIZABLE, TIMEOUT, createIncrement() + suffix + ".count()");
            simulation.runUntil(single::isDone);
            expected.add(describeOutcome(single));
        }

        List<String> differences = new ArrayList<>();
        repeat(4, 2_000, _ -> {
            int kind = random.nextInt(10) > 0 ? random.nextInt(2) : random.nextInt(suffixes.size());
            CompletableFuture<?> request =
                    send(Isolation.SERIALIZABLE, TIMEOUT, createIncrement() + suffixes.get(kind) + ".count()");
            request.whenComplete((_, error) -> {
                if (!describeOutcome(request).equals(expected.get(kind))) {
                    differences.add(suffixes.get(kind) + ": " + error);
                }
            });
        });
        waitForRequests();

        assertThat(expected)
                .containsExactly("SUCCESS", "SUCCESS", "RETRYABLE", "CONSTRAINT_VIOLATION", "INVALID_REQUEST");
        assertThat(requestCounts.values()).anyMatch(count -> count > 1);
        assertThat(differences).isEmpty();
    }

    /** Single requests would commit about 100 times a second. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsItsRateBesideBlindWritesOfWhatItReads(boolean readsEdges) {
        startCluster(1);
        Front writer = cluster.addFront(false);
        long buyer = findVertex(id -> getPartition(id) != getPartition(counter));
        Duration timeout = Duration.ofSeconds(2);
        repeat(
                2,
                3_000,
                _ -> requests.add(writer.startTransaction(timeout, transaction -> {
                    if (readsEdges) {
                        transaction.addEdge(new EdgeRecord(
                                new EdgeKey(
                                        ElementId.of(buyer),
                                        "paid",
                                        ElementId.of(counter),
                                        ElementId.of(random.nextLong()),
                                        false),
                                Map.of()));
                    } else {
                        transaction.setProperty(ElementId.of(counter), "version", Front.toProperties(1L));
                    }
                    return CompletableFuture.completedFuture(null);
                })));
        repeat(
                1,
                3_000,
                _ -> send(
                        readsEdges ? Isolation.SNAPSHOT : Isolation.SERIALIZABLE,
                        timeout,
                        createIncrement() + (readsEdges ? ".inE('paid').limit(10).count()" : "")));
        waitForRequests();

        assertThat(requests.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .map(CompletableFuture::exceptionNow)
                        .limit(3))
                .isEmpty();
    }

    @Test
    void chargesEachRequestForItsOwnWrites() {
        startCluster(1);
        String script =
                createIncrement() + ".addV('order').property('note', '%s').count()".formatted("x".repeat(30_000));
        List<LongSupplier> meters = new ArrayList<>();
        List<Long> charges = new ArrayList<>();
        repeat(
                1,
                200,
                _ -> requests.add(runner.front.startTransaction(transaction -> {
                    requestCounts.merge(transaction, 1, Integer::sum);
                    LongSupplier meter = transaction.createMemoryMeter();
                    meters.add(meter);
                    return startScript(transaction, script).thenRun(() -> charges.add(meter.getAsLong()));
                })));
        waitForRequests();

        assertThat(requestCounts.values()).anyMatch(count -> count > 3);
        assertThat(charges).allMatch(byteCount -> byteCount > 30_000 && byteCount < 40_000);
        assertThat(meters).allMatch(meter -> meter.getAsLong() < 40_000);
    }

    @Test
    void writeToAPartitionThatWasLostLongAgoLocksNoHealthyVertex() {
        startCluster(1);
        startKnownOutage();
        String payment =
                "g.V(%d).addE('paid').to(V(%d)).iterate()".formatted(findVertex(this::isLostInOutage), counter);

        CompletableFuture<?> refused = send(Isolation.SERIALIZABLE, Duration.ofSeconds(3), payment);
        waitForRequests();

        assertThat(describeOutcome(refused)).isEqualTo("RETRYABLE");
        assertThat(runner.runScript("g.V(%d).inE('paid').count()".formatted(counter))
                        .results())
                .containsExactly(0L);
    }

    /** Ends two nodes, lets one write to each of their common partitions fail, and leaves the front server idle. */
    private void startKnownOutage() {
        cluster.storageNodes.subList(3, 5).forEach(SimulatedNode::kill);
        simulation.runFor(Duration.ofSeconds(3));
        LongStream.range(0, VERTEX_COUNT)
                .filter(this::isLostInOutage)
                .forEach(id -> send(
                        Isolation.SERIALIZABLE,
                        Duration.ofSeconds(3),
                        "g.V(%d).property('version', 1L).iterate()".formatted(id)));
        waitForRequests();
        simulation.runFor(Duration.ofSeconds(2));
    }

    private String createIncrement() {
        return "g.V(%d).property('count', union(values('count'), constant(1L)).sum())".formatted(counter);
    }

    /** Returns the state that a request read, from the vertex that it returned after {@code incrementCount} increments. */
    private static Snapshot toSnapshot(Vertex vertex, int incrementCount) {
        return new Snapshot(vertex.<Long>value("count") - incrementCount, vertex.<Long>value("version"));
    }

    private CompletableFuture<List<Object>> send(Isolation isolation, Duration timeout, String script) {
        CompletableFuture<List<Object>> request = runner.front.startTransaction(timeout, transaction -> {
            requestCounts.merge(transaction, 1, Integer::sum);
            transaction.setIsolation(isolation);
            return startScript(transaction, script);
        });
        requests.add(request);
        return request;
    }

    private CompletableFuture<List<Object>> startScript(GraphTransaction transaction, String script) {
        return runner.startQuery(transaction, Query.fromScript(script, Map.of()))
                .thenApply(ScriptRunner.Outcome::results);
    }

    private void repeat(int periodMillis, int durationMillis, IntConsumer action) {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        requests.add(ended);
        for (int index = 0; index < durationMillis / periodMillis; index++) {
            int repetition = index;
            simulation.schedule(
                    Duration.ofMillis((long) index * periodMillis).toNanos(), () -> action.accept(repetition));
        }
        simulation.schedule(Duration.ofMillis(durationMillis).toNanos(), () -> ended.complete(null));
    }

    private void waitForRequests() {
        while (!requests.stream().allMatch(CompletableFuture::isDone)) {
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    private static String describeOutcome(CompletableFuture<?> request) {
        return request.handle((_, error) -> {
                    ErrorCode code = error == null ? null : ((StratagraphException) Futures.unwrap(error)).getCode();
                    return code == null ? "SUCCESS" : code.name();
                })
                .join();
    }

    private long findVertex(LongPredicate condition) {
        return LongStream.range(0, VERTEX_COUNT).filter(condition).findFirst().orElseThrow();
    }

    private int getPartition(long id) {
        return runner.front.view.getMap().getPartitionOfSlot(ElementId.of(id).getSlot());
    }

    private boolean isLostInOutage(long id) {
        ClusterMap map = runner.front.view.getMap();
        return map.listReplicas(getPartition(id)).containsAll(List.of("storage4", "storage5"));
    }
}
