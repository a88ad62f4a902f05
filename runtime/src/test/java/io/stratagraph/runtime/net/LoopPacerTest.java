package io.stratagraph.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopPacerTest {
    private static final long MAX_TICK_NANOS = 500_000;
    private static final long WORK_NANOS = 20_000;

    private final LoopPacer pacer = new LoopPacer(MAX_TICK_NANOS, 0);
    private long nowNanos;

    @Test
    void addsNoDelayAtLowLoad() {
        assertThat(runForOneSecond(2_000)).isZero();
    }

    @Test
    void fillsTheTickUnderLoadAndStopsWhenTheLoadEnds() {
        assertThat(runForOneSecond(100_000)).isEqualTo(MAX_TICK_NANOS - WORK_NANOS);
        assertThat(runForOneSecond(100)).isZero();
    }

    @Test
    void doesNotSleepAfterAnIterationLongerThanTheTick() {
        runForOneSecond(100_000);
        assertThat(pacer.endIteration(nowNanos + MAX_TICK_NANOS)).isZero();
    }

    @Test
    void neverSleepsLongerThanOneTick() {
        runForOneSecond(100_000);
        for (int i = 0; i < 10; i++) {
            assertThat(pacer.endIteration(nowNanos)).isLessThanOrEqualTo(MAX_TICK_NANOS);
        }
    }

    /** Delivers evenly spaced messages and returns the last sleep. */
    private long runForOneSecond(int messageRate) {
        long intervalNanos = 1_000_000_000L / messageRate;
        long endNanos = nowNanos + 1_000_000_000L;
        long sleepNanos = 0;
        for (long arrivalNanos = nowNanos; nowNanos < endNanos; nowNanos += sleepNanos) {
            for (nowNanos = Math.max(nowNanos, arrivalNanos); arrivalNanos <= nowNanos; arrivalNanos += intervalNanos) {
                pacer.recordMessages(1);
            }
            nowNanos += WORK_NANOS;
            sleepNanos = pacer.endIteration(nowNanos);
        }
        return sleepNanos;
    }
}
