package io.stratagraph.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.Timestamps;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class TimestampOracleTest {
    @Property(seed = "1", tries = 20)
    void followsTheClockAtAnyGrantRate(@ForAll @IntRange(min = 100, max = 800_000) int grantsPerSecond) {
        SplittableRandom random = new SplittableRandom(grantsPerSecond);
        TimestampOracle oracle = new TimestampOracle(0, 0);
        long nowNanos = 0;
        long timestamp = 0;
        while (nowNanos < TimeUnit.SECONDS.toNanos(2)) {
            nowNanos += (long) (random.nextExponential() * 1e9 / grantsPerSecond);
            timestamp = oracle.issueTimestamp(0, Long.MAX_VALUE, nowNanos);
        }

        assertThat(timestamp - Timestamps.fromNanos(nowNanos)).isBetween(0L, Timestamps.fromMillis(1));
    }

    @Example
    void keepsAdvancingAfterAFloorAndReturnsToTheClock() {
        TimestampOracle oracle = new TimestampOracle(0, 0);
        oracle.issueTimestamp(Timestamps.fromMillis(1_000), Long.MAX_VALUE, 0);

        assertThat(LongStream.of(100, 2_000, 4_000, 5_000)
                        .map(millis -> oracle.issueTimestamp(0, Long.MAX_VALUE, TimeUnit.MILLISECONDS.toNanos(millis))))
                .containsExactly(
                        Timestamps.fromMillis(1_075),
                        Timestamps.fromMillis(2_500),
                        Timestamps.fromMillis(4_000),
                        Timestamps.fromMillis(5_000));
    }

    @Property(seed = "1", tries = 20)
    void exceedsFloorAndEarlierTimestampsWhateverTheClockDoes(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long previous = Timestamps.fromMillis(5);
        TimestampOracle oracle = new TimestampOracle(previous, 0);
        for (int count = 0; count < 200; count++) {
            long floor = random.nextBoolean() ? 0 : previous + random.nextLong(3 * Timestamps.ISSUE_STEP);
            long timestamp = oracle.issueTimestamp(floor, Long.MAX_VALUE, random.nextLong(-5_000, 5_000));

            assertThat(timestamp).isGreaterThan(Math.max(previous, floor));
            assertThat(timestamp % Timestamps.ISSUE_STEP).isZero();
            previous = timestamp;
        }
    }

    @Property(seed = "1", tries = 20)
    void stableTimestampIncreasesAndStaysWithinFloorAndLag(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long reservation = Timestamps.fromMillis(5);
        TimestampOracle oracle = new TimestampOracle(reservation, 0);
        long previous = reservation;
        for (long nowNanos = 0; nowNanos < 200_000_000; nowNanos += random.nextLong(2_000_000)) {
            long maxLag = random.nextLong(Timestamps.fromMillis(20));
            long floor = random.nextBoolean() ? 0 : previous + random.nextLong(Timestamps.fromMillis(3));
            long timestamp = oracle.issueTimestamp(floor, Long.MAX_VALUE, nowNanos);
            long stable = oracle.issueStableTimestamp(floor, maxLag);

            assertThat(stable).isBetween(previous + Timestamps.ISSUE_STEP, timestamp);
            assertThat(stable + Timestamps.ISSUE_STEP).isGreaterThan(Math.max(floor, timestamp - maxLag));
            previous = stable;
        }
    }
}
