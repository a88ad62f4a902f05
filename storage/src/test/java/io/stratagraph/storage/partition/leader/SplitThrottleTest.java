package io.stratagraph.storage.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitThrottleTest {
    private static final int ROUND_COUNT = 100;
    private static final int PAGE_BYTES = 160_000;
    private static final int SMALL_WRITE_BYTES = 1_000;
    private static final int LARGE_WRITE_BYTES = 10_000;

    /** Large writes get what small ones leave of half a page, and at least a sixteenth of it. */
    @ParameterizedTest
    @CsvSource({"0, 800", "40, 400", "80, 100", "150, 100"})
    void sharesTheReplayBetweenSmallAndLargeWrites(int smallWritesPerRound, int expectedLargeWriteCount) {
        SplitThrottle throttle = new SplitThrottle();
        throttle.turnOn();
        int largeWriteCount = 0;

        for (int round = 0; round < ROUND_COUNT; round++) {
            for (int index = 0; index < smallWritesPerRound; index++) {
                assertThat(throttle.tryAdmit(SMALL_WRITE_BYTES, 0)).isTrue();
            }
            throttle.recordReplay(PAGE_BYTES, PAGE_BYTES);
            while (throttle.tryAdmit(LARGE_WRITE_BYTES, 0)) {
                largeWriteCount++;
            }
        }

        assertThat(largeWriteCount).isEqualTo(expectedLargeWriteCount);
    }
}
