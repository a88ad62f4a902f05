package io.stratagraph.bench.capacity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.stratagraph.bench.report.Measurements;
import io.stratagraph.bench.report.ResourceUsage;
import io.stratagraph.bench.report.RunResult;
import io.stratagraph.bench.run.RunPlan;
import io.stratagraph.bench.traffic.Category;
import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.model.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class CapacityBenchmarkTest {
    private static final int TRIAL_COUNT = 18;
    private static final int OPERATION_COUNT = 200;
    private static final double CORES_PER_RATE = 1e-4;

    @Property(tries = 60, seed = "1")
    void findsTheCapacityAlthoughOneTrialMissesByChance(
            @ForAll @IntRange(min = 8_000, max = 150_000) int capacity, @ForAll @IntRange(max = 27) int missedIndex)
            throws Exception {
        AtomicInteger trialIndex = new AtomicInteger();
        CapacityReport report = findCapacity(
                plan -> createResult(plan, trialIndex.getAndIncrement() != missedIndex && plan.rate() <= capacity, 0));
        CapacityReport.Headline headline = Objects.requireNonNull(report.headline());
        assertThat(headline.operationsPerSecond()).isBetween((long) (capacity * 0.9), (long) capacity);
        assertThat(headline.operationsPerSecondPerCore()).isEqualTo(10_000);
        assertThat(report.formatText().lines().toList().getLast())
                .startsWith("capacity=%d per_core=10000 front_us=100.0 ".formatted(headline.operationsPerSecond()));
    }

    @Test
    void measuresSlowAndFastServersAfterEquallyManyWrites() throws Exception {
        List<List<Double>> writesPerEdge = new ArrayList<>();
        for (int capacity : List.of(15_000, 140_000)) {
            CapacityReport report = findCapacity(plan -> createResult(plan, plan.rate() <= capacity, 0));
            writesPerEdge.add(
                    report.trials().stream().map(Trial.Summary::writesPerEdge).toList());
        }
        assertThat(writesPerEdge.getFirst()).isEqualTo(writesPerEdge.getLast());
    }

    @Test
    void measuresFixedRatesAfterEquallyManyWrites() throws Exception {
        CapacityReport report =
                createBenchmark(plan -> createResult(plan, true, 0)).measureRates(List.of(100, 900, 400), 4);
        assertThat(report.rates())
                .extracting(figures -> figures.report().offeredRate())
                .containsExactly(100, 900, 400);
        assertThat(report.rates()).allSatisfy(figures -> {
            assertThat(figures.writesPerEdge())
                    .isCloseTo(report.rates().getFirst().writesPerEdge(), within(1e-9));
            assertThat(figures.report().durationSeconds()).isEqualTo(4);
            assertThat(figures.report().eventsPerOperation().get("frames")).isCloseTo(2, within(1e-9));
        });
        assertThat(report.finalCheckCount()).isEqualTo(7);
    }

    @Test
    void discardsTrialsWithStolenTime() throws Exception {
        AtomicInteger trialIndex = new AtomicInteger();
        CapacityReport report = findCapacity(plan -> trialIndex.getAndIncrement() % 3 == 2
                ? createResult(plan, false, 5)
                : createResult(plan, plan.rate() <= 45_000, 0));
        CapacityReport.Headline headline = Objects.requireNonNull(report.headline());
        assertThat(report.discardedTrialCount()).isEqualTo(TRIAL_COUNT / 3);
        assertThat(headline.operationsPerSecond()).isBetween(42_000L, 45_000L);
        assertThat(headline.stolenPercent()).isZero();
    }

    @Test
    void reportsNoCapacityUnlessTrialsPassAndMiss() throws Exception {
        assertThat(findCapacity(plan -> createResult(plan, true, 0)).headline()).isNull();
        assertThat(findCapacity(plan -> createResult(plan, false, 0)).headline())
                .isNull();
        assertThat(findCapacity(plan -> createResult(plan, false, 5)).formatText())
                .contains("every measured trial was discarded");
    }

    @Test
    void failsAtTheFirstWrongAnswer() {
        assertThatThrownBy(() -> findCapacity(plan -> {
                    RunResult result = createResult(plan, true, 5);
                    result.measurements().recordWrongAnswer("id=7 is missing");
                    return result;
                }))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("id=7 is missing");
    }

    private static CapacityReport findCapacity(CapacityBenchmark.TrialRunner runner) throws Exception {
        return createBenchmark(runner).findCapacity(TRIAL_COUNT, OPERATION_COUNT);
    }

    private static CapacityBenchmark createBenchmark(CapacityBenchmark.TrialRunner runner) {
        return new CapacityBenchmark(
                new CapacityBenchmark.Settings(1000, 0, 20_000, 0, 7, 2, Category::getLatencyLimitMillis),
                runner,
                _ -> {});
    }

    private static RunResult createResult(RunPlan plan, boolean isWithinLimits, double stolenPercent) {
        Measurements measurements = new Measurements(false);
        for (int index = 0; index < plan.measuredOperationCount(); index++) {
            measurements.recordSuccess(Operation.ONE_HOP, 0, isWithinLimits ? 5_000 : 50_000);
        }
        ResourceUsage.Tier tier =
                new ResourceUsage.Tier(1, plan.rate() * CORES_PER_RATE, 0, Map.of("frames", 2.0 * plan.rate()), 0, 0);
        return new RunResult(
                plan.rate(),
                (double) plan.measuredOperationCount() / plan.rate(),
                1000,
                plan.finalCheckCount(),
                true,
                measurements,
                new ResourceUsage(Map.of("front", tier), List.of(), 1, new ResourceUsage.Host(32, 10, stolenPercent)));
    }
}
