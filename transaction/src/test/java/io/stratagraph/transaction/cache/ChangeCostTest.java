package io.stratagraph.transaction.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChangeCostTest {
    private static final int LARGE_VALUE_BYTES = 8 << 10;

    private final ChangeCost cost = new ChangeCost();

    @Test
    void risesFasterForLargeValuesAboveTheLimitAndFallsBelowIt() {
        runPeriod(ChangeCost.MAX_WORK_PER_PERIOD);
        assertThat(cost.chargeChange(LARGE_VALUE_BYTES)).isEqualTo(1);

        runPeriod(ChangeCost.MAX_WORK_PER_PERIOD + 1);
        assertThat(cost.chargeChange(0)).isEqualTo(2);
        assertThat(cost.chargeChange(LARGE_VALUE_BYTES)).isEqualTo(6);

        runPeriod(0);
        assertThat(cost.chargeChange(LARGE_VALUE_BYTES)).isEqualTo(1);
    }

    private void runPeriod(int changeCount) {
        for (int index = 0; index < changeCount; index++) {
            cost.chargeChange(0);
        }
        cost.endPeriod();
    }
}
