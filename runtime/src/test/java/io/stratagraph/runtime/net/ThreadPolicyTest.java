package io.stratagraph.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThreadPolicyTest {
    private final ThreadPolicy policy = new ThreadPolicy(1, 3);

    @Test
    void addsThreadsWithinAFewWindowsOfSaturation() {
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
        recordWindows(20, 0.5, 1, 0, 0);
        assertThat(policy.getThreadCount()).isEqualTo(3);
    }

    @Test
    void removesThreadsOneAtATimeAfterLastingLightLoad() {
        recordWindows(5, 1, 1, 0, 0);

        recordWindows(ThreadPolicy.SHRINK_WINDOW_COUNT - 2, 0.4, 0.4, 0.4, 0.4);
        recordWindows(1, 1, 1, 1, 1);
        assertThat(policy.getThreadCount()).isEqualTo(3);
        recordWindows(1, 0.4, 0.4, 0.4, 0.4);
        assertThat(policy.getThreadCount()).isEqualTo(2);
        recordWindows(3 * ThreadPolicy.SHRINK_WINDOW_COUNT, 0.5, 0.5, 0.3, 0);
        assertThat(policy.getThreadCount()).isEqualTo(1);
    }

    @Test
    void keepsThreadsThatWouldOverloadOneTogether() {
        recordWindows(5, 1, 1, 0, 0);

        recordWindows(3 * ThreadPolicy.SHRINK_WINDOW_COUNT, 0.65, 0.65, 0, 0.5);

        assertThat(policy.getThreadCount()).isEqualTo(3);
    }

    @Test
    void seldomRepeatsARemovalThatOverloadedTheRemainingThread() {
        ThreadPolicy twoThreads = new ThreadPolicy(1, 2);
        int removalCount = 0;

        for (int window = 0; window < 100 * ThreadPolicy.SHRINK_WINDOW_COUNT; window++) {
            if (twoThreads.getThreadCount() == 1) {
                twoThreads.recordWindow(0.88, 0.88, 0);
            } else {
                twoThreads.recordWindow(0.55, 0.55, 0.45);
                removalCount += twoThreads.getThreadCount() == 1 ? 1 : 0;
            }
        }

        assertThat(removalCount).isEqualTo(2);
    }

    private void recordWindows(int count, double foregroundUtilization, double... utilizations) {
        for (int window = 0; window < count; window++) {
            policy.recordWindow(foregroundUtilization, utilizations);
        }
    }
}
