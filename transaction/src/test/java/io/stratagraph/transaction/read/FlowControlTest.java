package io.stratagraph.transaction.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlowControlTest {
    private static final long LONG_DELAY_NANOS = 5 * ReadWindow.TARGET_DELAY_NANOS;

    private final ReadWindow window = new ReadWindow(0);
    private long nowNanos;

    @Test
    void windowIgnoresIsolatedSlowResponses() {
        for (int count = 0; count < 100; count++) {
            recordResponses(LONG_DELAY_NANOS, 1);
            assertThat(window.isCongested(nowNanos)).isFalse();
            recordResponses(0, 2);
        }

        assertThat(window.getLimit()).isEqualTo(ReadWindow.MAX_LIMIT);
    }

    @Test
    void windowShrinksUnderAStandingDelayAndRecovers() {
        recordResponses(LONG_DELAY_NANOS, 40);

        assertThat(window.getLimit()).isEqualTo(ReadWindow.MIN_LIMIT);
        assertThat(window.getStandingDelayNanos(nowNanos)).isEqualTo(LONG_DELAY_NANOS);
        assertThat(window.isCongested(nowNanos + 2 * ReadWindow.MAX_REPORT_AGE_NANOS))
                .isFalse();

        recordResponses(0, 40);

        assertThat(window.getLimit()).isEqualTo(ReadWindow.MAX_LIMIT);
    }

    @Test
    void budgetAllowsABurstAndThenATenthOfTheReads() {
        ResendBudget budget = new ResendBudget(0);
        nowNanos = TimeUnit.DAYS.toNanos(1);
        assertThat(countResends(budget)).isEqualTo(ResendBudget.BURST_COUNT);

        IntStream.range(0, 1000).forEach(_ -> budget.recordRead());

        assertThat(countResends(budget)).isEqualTo(100);
    }

    private long countResends(ResendBudget budget) {
        return Stream.generate(() -> budget.tryResend(nowNanos))
                .takeWhile(isAllowed -> isAllowed)
                .count();
    }

    private void recordResponses(long delayNanos, int count) {
        for (int index = 0; index < count; index++) {
            nowNanos += ReadWindow.INTERVAL_NANOS / 5;
            window.recordQueueDelay(delayNanos, nowNanos);
        }
    }
}
