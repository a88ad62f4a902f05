package io.stratagraph.front.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaneSelectorTest {
    private static final int LANE_COUNT = 4;
    private static final int REQUESTS_PER_WINDOW = 2_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] busyNanos = new long[LANE_COUNT];
    private final List<LaneSelector> selectors = IntStream.range(0, LANE_COUNT)
            .mapToObj(index -> new LaneSelector(index, LANE_COUNT, lane -> busyNanos[lane], 0))
            .toList();
    private long nowNanos;
    private int forwardedCount;
    private boolean prefersFirstLane;
    private int requestCount;

    @ParameterizedTest
    @CsvSource({"3, 0, 0, 0", "1.5, 1.5, 0, 0", "1.1, 0.8, 0.8, 0.3"})
    void evensTheLoadOfUnevenConnectionsWithinOneSecond(double first, double second, double third, double fourth) {
        double[] utilizations = runWindows(20, first, second, third, fourth);

        assertThat(Arrays.stream(utilizations).max().orElseThrow()).isLessThan(0.75 + 2 * LaneSelector.TOLERANCE);
    }

    @ParameterizedTest
    @CsvSource({"0.45, 0, 0, 0", "0.8, 0.8, 0.8, 0.75", "2, 2, 2, 2"})
    void forwardsNothingOfLightOrEvenLoad(double first, double second, double third, double fourth) {
        runWindows(100, first, second, third, fourth);

        assertThat(forwardedCount).isZero();
    }

    @Test
    void stopsForwardingWhenTheLoadFalls() {
        runWindows(20, 3, 0, 0, 0);
        runWindows(30, 0.1, 0, 0, 0);
        forwardedCount = 0;

        runWindows(1, 0.1, 0, 0, 0);

        assertThat(forwardedCount).isZero();
    }

    @Test
    void runsLightLoadOnTheFirstLane() {
        prefersFirstLane = true;

        double[] utilizations = runWindows(10, 0.05, 0.05, 0.05, 0.05);

        assertThat(Arrays.stream(utilizations).skip(1).sum()).isZero();
    }

    @Test
    void keepsRequestsWhileTheFirstLaneIsBusy() {
        prefersFirstLane = true;
        runWindows(1, 0.3, 0.05, 0.05, 0.05);
        forwardedCount = 0;

        runWindows(10, 0.3, 0.05, 0.05, 0.05);

        assertThat(forwardedCount).isZero();
    }

    @Test
    void keepsBurstThatNoWindowHasMeasured() {
        prefersFirstLane = true;
        requestCount = LaneSelector.MAX_LIGHT_REQUEST_COUNT;

        runWindows(1, 0, 1, 1, 1);

        assertThat(forwardedCount).isZero();
    }

    /** Each element of {@code loads} is the work that arrives at one lane, in cores. Returns each lane's work in the last window. */
    private double[] runWindows(int windowCount, double... loads) {
        double[] utilizations = new double[LANE_COUNT];
        for (int window = 0; window < windowCount; window++) {
            Arrays.fill(utilizations, 0);
            for (int source = 0; source < LANE_COUNT; source++) {
                for (int request = 0; request < loads[source] * REQUESTS_PER_WINDOW; request++) {
                    int target = selectors.get(source).selectLane(nowNanos, random, prefersFirstLane, requestCount);
                    utilizations[target] += 1.0 / REQUESTS_PER_WINDOW;
                    forwardedCount += target == source ? 0 : 1;
                }
            }
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                busyNanos[lane] += (long) (Math.min(1, utilizations[lane]) * LaneSelector.WINDOW_NANOS);
            }
            nowNanos += LaneSelector.WINDOW_NANOS;
        }
        return utilizations;
    }
}
