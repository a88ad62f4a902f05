package io.stratagraph.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThreadPolicyTest {
    private static final int WINDOWS_PER_MINUTE = 2400;

    private final ThreadPolicy policy = new ThreadPolicy(1, 3);

    @Test
    void addsThreadsWithinAFewWindowsOfSaturation() {
        recordWindows(50, 0.5, 0.5, 0, 0);
        recordWindows(5, 1, 1, 0, 0);

        assertThat(policy.getThreadCount()).isEqualTo(3);
    }

    @Test
    void addsNoThreadForOnePause() {
        recordWindows(100, 0.6, 0.6, 0, 0);
        recordWindows(1, 1, 1, 0, 0);
        recordWindows(1, 0.6, 0.6, 0, 0);

        assertThat(policy.getThreadCount()).isEqualTo(1);
    }

    @Test
    void addsThreadsOnlyForBackgroundWorkThatLasts() {
        recordWindows(100, 0.5, 0.5, 0, 0);

        recordWindows(8, 0.5, 1, 0, 0);
        assertThat(policy.getThreadCount()).isEqualTo(1);
        recordWindows(24, 0.5, 1, 0, 0);
        assertThat(policy.getThreadCount()).isEqualTo(3);
    }

    @Test
    void removesThreadsOneAtATimeAfterLastingLightLoad() {
        recordWindows(6, 1, 1, 0, 0);

        recordWindows(ThreadPolicy.MIN_PERIOD_WINDOW_COUNT - 2, 0.4, 0.4, 0.4, 0.4);
        recordWindows(1, 1, 1, 1, 1);
        assertThat(policy.getThreadCount()).isEqualTo(3);
        recordWindows(1, 0.4, 0.4, 0.4, 0.4);
        assertThat(policy.getThreadCount()).isEqualTo(2);
        recordWindows(3 * ThreadPolicy.MIN_PERIOD_WINDOW_COUNT, 0.5, 0.5, 0.3, 0);
        assertThat(policy.getThreadCount()).isEqualTo(1);
    }

    @Test
    void keepsThreadsThatWouldOverloadOneTogether() {
        recordWindows(6, 1, 1, 0, 0);

        recordWindows(3 * ThreadPolicy.MIN_PERIOD_WINDOW_COUNT, 0.65, 0.65, 0, 0.5);

        assertThat(policy.getThreadCount()).isEqualTo(3);
    }

    @Test
    void seldomRepeatsARemovalThatOverloadedTheRemainingThread() {
        ThreadPolicy twoThreads = new ThreadPolicy(1, 2);
        int removalCount = 0;

        for (int window = 0; window < 10 * WINDOWS_PER_MINUTE; window++) {
            if (twoThreads.getThreadCount() == 1) {
                twoThreads.recordWindow(0.88, 0.88, 0);
            } else {
                twoThreads.recordWindow(0.55, 0.55, 0.45);
                removalCount += twoThreads.getThreadCount() == 1 ? 1 : 0;
            }
        }

        // Four attempts within a minute, and then one per minute.
        assertThat(removalCount).isEqualTo(13);
    }

    @Test
    void removesTheThreadsOfEachBurstWithinASecond() {
        ThreadPolicy twoThreads = new ThreadPolicy(1, 2);
        for (int burst = 0; burst < 10; burst++) {
            IntStream.range(0, 200).forEach(_ -> twoThreads.recordWindow(0.7, 0.7, 0));
            IntStream.range(0, 3).forEach(_ -> twoThreads.recordWindow(1, 1, 0));
            assertThat(twoThreads.getThreadCount()).isEqualTo(2);
            IntStream.range(0, 40).forEach(_ -> twoThreads.recordWindow(0.5, 0.5, 0.4));
            assertThat(twoThreads.getThreadCount()).isEqualTo(1);
        }
    }

    private void recordWindows(int count, double foregroundUtilization, double... utilizations) {
        for (int window = 0; window < count; window++) {
            policy.recordWindow(foregroundUtilization, utilizations);
        }
    }
}
