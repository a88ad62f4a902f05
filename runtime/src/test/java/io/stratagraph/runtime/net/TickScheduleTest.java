package io.stratagraph.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickScheduleTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "1100000, 1", "1499999, 1", "1500000, 2", "9000000, 9"})
    void countsAnIntervalInTicksWhereverAnIterationEnds(long intervalNanos, int expectedTickCount) {
        TickSchedule ticks = new TickSchedule();
        long tickNanos = ticks.computeNextTickNanos(-5_000_000);

        for (long offsetNanos : new long[] {0, 700_000, TickSchedule.PERIOD_NANOS - 1}) {
            assertThat(ticks.addInterval(tickNanos + offsetNanos, intervalNanos))
                    .isEqualTo(tickNanos + expectedTickCount * TickSchedule.PERIOD_NANOS);
        }
    }
}
