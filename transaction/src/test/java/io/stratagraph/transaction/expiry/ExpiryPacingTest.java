package io.stratagraph.transaction.expiry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryPacingTest {
    private static final int ROUND_COUNT = 20_000;
    private static final int REMOVED_PER_ROUND = 1_000;

    private final ExpiryPacing pacing = new ExpiryPacing();

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000, 3_000, 10_000, 50_000})
    void removesFasterThanElementsAreAdded(int addedPerSecond) {
        double totalSeconds = 0;
        double roundSeconds = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            long addedCount = Math.round(addedPerSecond * roundSeconds);
            roundSeconds = pacing.chargeRound(REMOVED_PER_ROUND, REMOVED_PER_ROUND, addedCount) / 1e9;
            totalSeconds += roundSeconds;
        }
        assertThat(ROUND_COUNT * REMOVED_PER_ROUND / totalSeconds)
                .isCloseTo(ExpiryPacing.BACKLOG_REMOVAL_RATE + addedPerSecond, withinPercentage(5));
    }

    @Test
    void scansAtTheIdleRateIfNothingHasExpired() {
        assertThat(pacing.chargeRound(0, (long) ExpiryPacing.IDLE_SCAN_RATE, 50_000))
                .isEqualTo(1_000_000_000);
    }
}
