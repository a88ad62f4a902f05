package io.stratagraph.front.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.server.request.RequestTable;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationDetectorTest {
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"200, 40, 10, true", "200, 40, 95, false", "1000, 1, 10, false", "1, 9000, 0, false"})
    void reportsOnlyASustainedDelayWithLittleProcessorTime(
            int tickCount, long delayMillis, int cpuPercent, boolean expected) {
        StarvationDetector detector = new StarvationDetector(nowNanos, () -> nowNanos * cpuPercent / 100);
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
        for (int count = 0; count < tickCount; count++) {
            nowNanos += RequestTable.TICK_NANOS + delayNanos;
            detector.recordDelay(nowNanos, delayNanos);
        }

        assertThat(detector.isStarved(nowNanos)).isEqualTo(expected);
        assertThat(detector.isStarved(nowNanos + TimeUnit.SECONDS.toNanos(5))).isFalse();
    }
}
