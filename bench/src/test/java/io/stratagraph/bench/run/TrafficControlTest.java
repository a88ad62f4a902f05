package io.stratagraph.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.bench.traffic.Schedule;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrafficControlTest {
    private static final int RATE = 30_000;

    private final TrafficControl control = new TrafficControl();

    @Test
    void lowerRateKeepsTheShareOfWrites() {
        Schedule schedule = new Schedule(1, 0, 0, RATE, 59L * RATE, 1);

        control.setMaxRate(7_000);

        long[] sent = LongStream.range(0, schedule.operationCount())
                .filter(index -> !control.skipsOperation(schedule, index))
                .toArray();
        assertThat(sent).hasSize(59 * 7_000);
        assertThat(LongStream.of(sent).filter(schedule::isWrite).count()).isEqualTo(15 * 7_000);
    }

    @Test
    void stopKeepsExactlyTheOperationsThatWereDue() {
        Schedule schedule = new Schedule(1, 0, EpochClock.getMicros() - 1_000_000, RATE, 3_600L * RATE, 1);
        assertThat(control.getOperationCount(schedule)).isEqualTo(schedule.operationCount());
        long minCount = schedule.countDueOperations(EpochClock.getMicros());

        control.stopTraffic();
        long maxCount = schedule.countDueOperations(EpochClock.getMicros());
        control.stopTraffic();

        assertThat(control.getOperationCount(schedule))
                .isBetween(minCount, maxCount)
                .isGreaterThan(RATE);
    }
}
