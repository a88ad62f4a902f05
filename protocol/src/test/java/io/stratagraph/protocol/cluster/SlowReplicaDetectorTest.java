package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowReplicaDetectorTest {
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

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
