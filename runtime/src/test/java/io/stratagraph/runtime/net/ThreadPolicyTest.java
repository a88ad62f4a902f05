package io.stratagraph.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThreadPolicyTest {
    private final ThreadPolicy policy = new ThreadPolicy(1, 3);

    @Test
    void addsThreadsWithinAFewWindowsOfSaturation() {
        recordWindows(3, 1, 0, 0);

        assertThat(policy.getThreadCount()).isEqualTo(3);
    }

    @Test
    void addsNoThreadForOnePause() {
        recordWindows(10, 0.3, 0, 0);
        recordWindows(1, 1, 0, 0);
        recordWindows(1, 0.3, 0, 0);

        assertThat(policy.getThreadCount()).isEqualTo(1);
    }

    @Test
    void removesThreadsOneAtATimeAfterLastingLightLoad() {
        recordWindows(3, 1, 0, 0);

        recordWindows(ThreadPolicy.SHRINK_WINDOW_COUNT - 2, 0.2, 0.2, 0.2);
        recordWindows(1, 0.9, 0.9, 0.9);
        assertThat(policy.getThreadCount()).isEqualTo(3);
        recordWindows(1, 0.2, 0.2, 0.2);
        assertThat(policy.getThreadCount()).isEqualTo(2);
        recordWindows(3 * ThreadPolicy.SHRINK_WINDOW_COUNT, 0.3, 0.1, 0);
        assertThat(policy.getThreadCount()).isEqualTo(1);
    }

    @Test
    void keepsThreadsThatWouldOverloadOneTogether() {
        recordWindows(3, 1, 0, 0);

        recordWindows(3 * ThreadPolicy.SHRINK_WINDOW_COUNT, 0.4, 0, 0.35);

        assertThat(policy.getThreadCount()).isEqualTo(3);
    }

    private void recordWindows(int count, double... utilizations) {
        for (int window = 0; window < count; window++) {
            policy.recordWindow(utilizations);
        }
    }
}
