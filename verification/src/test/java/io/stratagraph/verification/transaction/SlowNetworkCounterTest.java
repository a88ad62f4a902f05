package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.ForeignVertexException;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.WriteOptions;
import io.stratagraph.verification.index.Front;
import io.stratagraph.verification.index.IndexCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Increments one counter 1,000 times per simulated second, with a delay on every link. */
@Tag("slow")
class SlowNetworkCounterTest {
    private static final ElementId COUNTER = ContendedWritesTest.COUNTER;
    private static final int REQUEST_COUNT = 6_000;

    private final IndexCluster cluster = new IndexCluster(1, 3, 1);
    private final Simulation simulation = cluster.simulation;
    private final List<Long> results = new ArrayList<>();
    private final List<Duration> successLatencies = new ArrayList<>();
    private final List<Duration> failureLatencies = new ArrayList<>();
    private final List<ErrorCode> errors = new ArrayList<>();

    /** Each lane holds the lock for three round trips, and a request waits for at most one batch of each. */
    @ParameterizedTest
    @CsvSource({"1, 20", "4, 20", "12, 20", "24, 20", "4, 60"})
    void commitsEveryIncrementWithinOneBatchOfEachLane(int laneCount, int roundTripMillis) {
        List<Front> lanes = startLanes(laneCount, roundTripMillis);

        runIncrements(lanes, WriteOptions.DEFAULT);

        assertThat(errors).isEmpty();
        assertThat(results)
                .isEqualTo(LongStream.rangeClosed(1, REQUEST_COUNT).boxed().toList());
        assertThat(successLatencies.get(REQUEST_COUNT * 99 / 100))
                .isLessThan(computeMaxLatency(laneCount, roundTripMillis));
    }

    /** Every tenth increment is also sent to the same lane again, and to a random one. Each copy takes a batch of its own. */
    @Test
    void batchesIncrementsWithIdempotencyKeysAndAppliesEachOnce() {
        List<Front> lanes = startLanes(4, 20);
        Map<String, Set<Long>> resultsByKey = new HashMap<>();
        int requestCount = 0;
        for (int index = 0; index < REQUEST_COUNT; index++) {
            String key = "increment" + index;
            Front first = drawLane(lanes);
            for (Front lane : index % 10 == 0 ? List.of(first, first, drawLane(lanes)) : List.of(first)) {
                requestCount++;
                simulation.schedule(
                        Duration.ofMillis(index).toNanos(),
                        () -> recordOutcome(lane.startTransactionOnce(key, SlowNetworkCounterTest::incrementCounter))
                                .thenAccept(resultsByKey.computeIfAbsent(key, _ -> new HashSet<>())::add));
            }
        }

        waitForOutcomes(requestCount);

        assertThat(errors).isEmpty();
        assertThat(resultsByKey.values()).allMatch(values -> values.size() == 1);
        assertThat(results.stream().distinct().toList())
                .isEqualTo(LongStream.rangeClosed(1, REQUEST_COUNT).boxed().toList());
        assertThat(successLatencies.get(requestCount * 99 / 100))
                .isLessThan(computeMaxLatency(4, 20).multipliedBy(3));
    }

    @Test
    void takesOneTurnForAllLanesOfAFrontServer() {
        int lanesPerServer = 4;
        List<Front> lanes = startLanes(48, 20);
        for (int millis = 0; millis < REQUEST_COUNT; millis++) {
            int laneIndex = simulation.getRandom().nextInt(lanes.size());
            Front lane = lanes.get(laneIndex);
            Front owner = lanes.get(laneIndex - laneIndex % lanesPerServer);
            simulation.schedule(
                    Duration.ofMillis(millis).toNanos(),
                    () -> recordOutcome(lane.startTransaction(
                                    _ -> lane.equals(owner), SlowNetworkCounterTest::incrementCounter)
                            .exceptionallyCompose(error -> Futures.unwrap(error) instanceof ForeignVertexException
                                    ? owner.startTransaction(SlowNetworkCounterTest::incrementCounter)
                                    : CompletableFuture.failedFuture(error))));
        }

        waitForOutcomes(REQUEST_COUNT);

        assertThat(results)
                .isEqualTo(LongStream.rangeClosed(1, REQUEST_COUNT).boxed().toList());
        assertThat(successLatencies.get(REQUEST_COUNT * 99 / 100))
                .isLessThan(computeMaxLatency(lanes.size() / lanesPerServer, 20));
    }

    @Test
    @ExpectedToFail(
            value = "Each front server takes the lock in turn; see docs/known-issues.md",
            withExceptions = AssertionError.class)
    void commitsWithinASecondThroughManyFrontServers() {
        runIncrements(startLanes(48, 20), WriteOptions.DEFAULT);

        assertThat(successLatencies.get(results.size() * 99 / 100)).isLessThan(Duration.ofSeconds(1));
    }

    /** A request with options of its own shares no batch, so the counter takes 17 a second. */
    @Test
    void refusesAtOnceWhatCannotReachTheHeadOfTheQueue() {
        List<Front> lanes = startLanes(1, 20);

        runIncrements(lanes, WriteOptions.DEFAULT.withoutByteLimits());

        assertThat(errors).containsOnly(ErrorCode.RETRYABLE);
        assertThat(failureLatencies.get(errors.size() * 95 / 100)).isLessThan(Duration.ofMillis(200));
        assertThat(results).hasSizeGreaterThan(100).doesNotHaveDuplicates();
        assertThat(lanes.getFirst().read(ContendedWritesTest::readCounter)).isEqualTo(results.size());
    }

    @Test
    void spendsNoBatchOnRequestsThatHaveTimedOut() {
        Front lane = startLanes(1, 20).getFirst();
        for (int index = 0; index < 200; index++) {
            lane.startTransaction(Duration.ofMillis(400), SlowNetworkCounterTest::incrementCounter);
        }
        simulation.runFor(Duration.ofMillis(400));

        CompletableFuture<Long> increment = lane.startTransaction(SlowNetworkCounterTest::incrementCounter);
        simulation.runFor(Duration.ofMillis(300));

        assertThat(increment).isCompleted();
    }

    private static Duration computeMaxLatency(int laneCount, int roundTripMillis) {
        return Duration.ofMillis((4L * laneCount + 8) * roundTripMillis);
    }

    private List<Front> startLanes(int laneCount, int roundTripMillis) {
        List<Front> lanes = IntStream.range(0, laneCount)
                .mapToObj(_ -> cluster.addFront(false))
                .toList();
        lanes.getFirst().addVertices(1, _ -> 0L);
        Duration latency = Duration.ofMillis(roundTripMillis).dividedBy(2);
        simulation
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE.withLatency(latency, latency.plusNanos(500_000)));
        return lanes;
    }

    /** Fills the result lists, in ascending order. */
    private void runIncrements(List<Front> lanes, WriteOptions options) {
        for (int millis = 0; millis < REQUEST_COUNT; millis++) {
            Front lane = drawLane(lanes);
            simulation.schedule(
                    Duration.ofMillis(millis).toNanos(),
                    () -> recordOutcome(lane.startTransaction(options, SlowNetworkCounterTest::incrementCounter)));
        }
        waitForOutcomes(REQUEST_COUNT);
    }

    private Front drawLane(List<Front> lanes) {
        return lanes.get(simulation.getRandom().nextInt(lanes.size()));
    }

    private void waitForOutcomes(int requestCount) {
        simulation.runUntil(() -> results.size() + errors.size() == requestCount);
        results.sort(null);
        successLatencies.sort(null);
        failureLatencies.sort(null);
    }

    private CompletableFuture<Long> recordOutcome(CompletableFuture<Long> increment) {
        long startNanos = simulation.getNanos();
        return increment.whenComplete((value, error) -> {
            Duration latency = Duration.ofNanos(simulation.getNanos() - startNanos);
            if (error == null) {
                results.add(value);
                successLatencies.add(latency);
            } else {
                errors.add(((StratagraphException) Futures.unwrap(error)).getCode());
                failureLatencies.add(latency);
            }
        });
    }

    private static CompletableFuture<Long> incrementCounter(GraphTransaction transaction) {
        return ContendedWritesTest.readCounter(transaction).thenApply(value -> {
            transaction.setProperty(COUNTER, Front.KEY, Front.toProperties(value + 1));
            return value + 1;
        });
    }
}
