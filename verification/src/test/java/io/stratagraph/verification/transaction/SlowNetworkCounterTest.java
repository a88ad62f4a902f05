package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.WriteOptions;
import io.stratagraph.verification.index.Front;
import io.stratagraph.verification.index.IndexCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
                .isLessThan(Duration.ofMillis((4L * laneCount + 8) * roundTripMillis));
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
            Front lane = lanes.get(simulation.getRandom().nextInt(lanes.size()));
            simulation.schedule(Duration.ofMillis(millis).toNanos(), () -> startIncrement(lane, options));
        }
        simulation.runUntil(() -> results.size() + errors.size() == REQUEST_COUNT);
        results.sort(null);
        successLatencies.sort(null);
        failureLatencies.sort(null);
    }

    private void startIncrement(Front lane, WriteOptions options) {
        long startNanos = simulation.getNanos();
        lane.startTransaction(options, SlowNetworkCounterTest::incrementCounter).whenComplete((value, error) -> {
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
