package io.stratagraph.verification.faults.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.bench.report.Measurements;
import io.stratagraph.bench.traffic.Operation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of 30 seconds has 100 reads of 15 ms, so a p99 of up to 30 ms is normal and the limit is 20 ms. */
class TrafficWindowsTest {
    private static final int SECOND_COUNT = 30;

    private final Measurements measurements = new Measurements(true);
    private final TrafficWindows windows = new TrafficWindows(measurements, SECOND_COUNT);

    TrafficWindowsTest() {
        IntStream.range(0, SECOND_COUNT).forEach(second -> addReads(second, 100, 15));
    }

    @Test
    void p99IsBackOnlyAfterTenNormalSeconds() {
        addReads(5, 10, 500);
        addReads(6, 10, 25);
        assertThat(windows.findSecondsUntilNormal(5, 18)).isEqualTo(1);

        addReads(12, 10, 40);
        assertThat(windows.findSecondsUntilNormal(5, 18)).isInfinite();
        assertThat(windows.findSecondsUntilNormal(5, SECOND_COUNT)).isEqualTo(8);
        assertThat(windows.findLongestSlowInterval()).isEqualTo(2);
        assertThat(windows.findWorstSecond()).isEqualTo(5);
    }

    @Test
    void failuresAndSlowAnswersAreNotTimely() {
        IntStream.range(0, 25).forEach(_ -> measurements.recordFailure(Operation.ONE_HOP, 7, 5_000_000, "refused"));
        addReads(8, 50, 150);

        assertThat(windows.countFailures(7)).isEqualTo(25);
        assertThat(windows.countFailures(8)).isZero();
        assertThat(windows.findMaxFailurePercent(0)).isEqualTo(20);
        assertThat(windows.computeRateWithin(100, 7, 9)).isEqualTo(100);
        assertThat(windows.formatSeconds(6, 8)).isEqualTo("15 /20.0%");
    }

    private void addReads(int second, int count, int latencyMillis) {
        IntStream.range(0, count)
                .forEach(_ -> measurements.recordSuccess(Operation.ONE_HOP, second, latencyMillis * 1_000L));
    }
}
