package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowReplicaDetectorTest {
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int REPLICA_COUNT = 200;

    private final SlowReplicaDetector detector = new SlowReplicaDetector();
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"60, 2, true", "20, 2, false", "420, 400, false", "900, 400, true"})
    void comparesWithTheMedian(long latencyMillis, long medianMillis, boolean expectsSlow) {
        for (int round = 0; round < SlowReplicaDetector.REQUIRED_ROUND_COUNT; round++) {
            assertThat(detector.isSlow()).isFalse();
            recordRound(latencyMillis, medianMillis);
        }

        assertThat(detector.isSlow()).isEqualTo(expectsSlow);
    }

    @Test
    void ignoresIsolatedSlowRounds() {
        for (int round = 1; round < 100; round++) {
            assertThat(recordRound(round % SlowReplicaDetector.REQUIRED_ROUND_COUNT == 0 ? 2 : 500, 2))
                    .isFalse();
        }
    }

    @Test
    void staysSlowJustBelowTheThreshold() {
        runUntilChange(60);
        for (int round = 0; round < 100; round++) {
            assertThat(recordRound(20, 2)).isFalse();
        }
    }

    @Test
    void doublesTheAvoidanceOnlyForAnEarlyRecurrence() {
        assertThat(measureAvoidanceNanos()).isEqualTo(SlowReplicaDetector.MIN_AVOIDANCE_NANOS);
        assertThat(measureAvoidanceNanos()).isEqualTo(2 * SlowReplicaDetector.MIN_AVOIDANCE_NANOS);
        nowNanos += SlowReplicaDetector.MAX_AVOIDANCE_NANOS;
        assertThat(measureAvoidanceNanos()).isEqualTo(SlowReplicaDetector.MIN_AVOIDANCE_NANOS);
    }

    @Test
    void avoidsAlmostNoReplicaAmongEqualOnesWithJitter() {
        assertThat(countAvoidances(0, 0)).isLessThan(REPLICA_COUNT / 20);
    }

    @Test
    void keepsAvoidingAReplicaThatIsSlowInHalfOfTheRounds() {
        assertThat(countAvoidances(0.5, 400)).isBetween(REPLICA_COUNT, 3 * REPLICA_COUNT);
    }

    /** Returns how often the first replicas of many partitions begin to be avoided in ten minutes, at a mean jitter of 25 ms. */
    private static int countAvoidances(double delayProbability, long delayMillis) {
        Random random = new Random(1);
        int avoidanceCount = 0;
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            LatencyBaseline baseline = new LatencyBaseline();
            SlowReplicaDetector firstDetector = new SlowReplicaDetector();
            for (long nanos = 0; nanos < TimeUnit.MINUTES.toNanos(10); nanos += ROUND_NANOS) {
                List<Long> latencies = Stream.of(random.nextDouble() < delayProbability ? delayMillis : 0L, 0L, 0L)
                        .map(millis -> (long) (1e6 * (5 + millis + 25 * random.nextExponential())))
                        .toList();
                boolean hasChanged =
                        firstDetector.recordRound(latencies.getFirst(), baseline.recordRound(latencies), nanos);
                avoidanceCount += hasChanged && firstDetector.isSlow() ? 1 : 0;
            }
        }
        return avoidanceCount;
    }

    private long measureAvoidanceNanos() {
        runUntilChange(60);
        return runUntilChange(2);
    }

    private long runUntilChange(long latencyMillis) {
        long startNanos = nowNanos;
        while (!recordRound(latencyMillis, 2)) {
            assertThat(nowNanos - startNanos).isLessThan(SlowReplicaDetector.MAX_AVOIDANCE_NANOS);
        }
        return nowNanos - startNanos;
    }

    private boolean recordRound(long latencyMillis, long medianMillis) {
        nowNanos += ROUND_NANOS;
        return detector.recordRound(
                TimeUnit.MILLISECONDS.toNanos(latencyMillis), TimeUnit.MILLISECONDS.toNanos(medianMillis), nowNanos);
    }
}
