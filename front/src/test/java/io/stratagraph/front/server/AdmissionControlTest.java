package io.stratagraph.front.server;

import static io.stratagraph.front.server.AdmissionControl.BURST_LIMIT;
import static io.stratagraph.front.server.AdmissionControl.BURST_NANOS;
import static io.stratagraph.front.server.AdmissionControl.SUSTAINED_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
    private long slowReadCount;
    private final AdmissionControl admission = new AdmissionControl(() -> slowReadCount);

    private long admitUpTo(int offeredCount, long nowNanos) {
        return IntStream.range(0, offeredCount)
                .filter(_ -> admission.tryAdmit(nowNanos, 100))
                .count();
    }

    private void releaseRequests(int count) {
        IntStream.range(0, count).forEach(_ -> admission.release(100));
    }

    @Test
    void admitsABurstUpToItsLimit() {
        assertThat(admitUpTo(2 * BURST_LIMIT, 0)).isEqualTo(BURST_LIMIT);
    }

    @Test
    void admitsOneHugeRequestAtATimeBesideSmallOnes() {
        assertThat(admission.tryAdmit(0, Integer.MAX_VALUE)).isTrue();
        assertThat(admission.tryAdmit(0, Integer.MAX_VALUE)).isFalse();
        assertThat(admitUpTo(10, 0)).isEqualTo(10);
        admission.release(Integer.MAX_VALUE);
        assertThat(admission.tryAdmit(0, Integer.MAX_VALUE)).isTrue();
    }

    @Test
    void shedsASustainedBacklogUntilRefusalsHaveStopped() {
        admitUpTo(2 * SUSTAINED_LIMIT, 0);
        assertThat(admitUpTo(1, BURST_NANOS + 1)).isZero();
        releaseRequests(2 * SUSTAINED_LIMIT);
        assertThat(admitUpTo(2 * SUSTAINED_LIMIT, BURST_NANOS + 2)).isEqualTo(SUSTAINED_LIMIT);
        releaseRequests(SUSTAINED_LIMIT);
        assertThat(admitUpTo(2 * SUSTAINED_LIMIT, 3 * BURST_NANOS)).isEqualTo(2 * SUSTAINED_LIMIT);
    }

    @Test
    void lowersLimitWhileReadsAreSlowAndRaisesItAfterwards() {
        AdmissionControl control = new AdmissionControl(() -> slowReadCount);
        for (int step = 0; step < 30; step++) {
            slowReadCount++;
            refill(control, step);
        }
        assertThat(control.getActiveCount()).isEqualTo(AdmissionControl.MIN_LIMIT);

        for (int step = 30; step < 45; step++) {
            refill(control, step);
        }
        assertThat(control.getActiveCount()).isEqualTo(AdmissionControl.SUSTAINED_LIMIT);
    }

    /** Ends every request, and admits new ones until one is refused. */
    private static void refill(AdmissionControl control, int step) {
        while (control.getActiveCount() > 0) {
            control.release(0);
        }
        while (control.tryAdmit(step * AdmissionControl.ADJUSTMENT_NANOS, 0)) {
            assertThat(control.getActiveCount()).isLessThanOrEqualTo(AdmissionControl.BURST_LIMIT);
        }
    }
}
