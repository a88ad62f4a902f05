package io.stratagraph.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stratagraph.runtime.NodeAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SendPacerTest {
    private static final int CORE_COUNT = 4;
    private static final long MAX_INTERVAL_NANOS = 24_000_000;

    private long nowNanos;
    private long cpuNanos;
    private int frameCount;
    private final SendPacer pacer = new SendPacer(CORE_COUNT, MAX_INTERVAL_NANOS, () -> cpuNanos, 0);

    @ParameterizedTest
    @ValueSource(ints = {5, 34, 70})
    void convergesToTheFrameBudgetAndReturnsToZero(int peerCount) {
        sendForOneSecond(peerCount, 100_000, 0.9);
        assertThat((double) pacer.getIntervalNanos())
                .isCloseTo(peerCount * 1e9 / (SendPacer.BUSY_FRAME_BUDGET * CORE_COUNT), withinPercentage(10));

        sendForOneSecond(peerCount, 2_000, 0.05);
        assertThat(pacer.getIntervalNanos()).isZero();
    }

    @Test
    void keepsTheIntervalWhileSaturatedLoopsSendFewFrames() {
        sendForOneSecond(20, 2_000, 1);
        assertThat((double) pacer.getIntervalNanos())
                .isCloseTo(20 * 1e9 / (SendPacer.BUSY_FRAME_BUDGET * CORE_COUNT), withinPercentage(10));
    }

    @Test
    void spendsIdleCpuOnLatency() {
        sendForOneSecond(10, 12_000, 0.1);
        assertThat(pacer.getIntervalNanos()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void delaysOnlyClientsWhoseRequestsOverlap(int clientCount) {
        sendForOneSecond(20, 100_000, 0.9);
        pacer.recordRequestFrame(nowNanos + SendPacer.WINDOW_NANOS);
        cpuNanos += SendPacer.WINDOW_NANOS;
        pacer.recordClientRequest(clientCount * SendPacer.WINDOW_NANOS);
        pacer.recordPacedRequestFrame(new NodeAddress("localhost", 1), nowNanos + 2 * SendPacer.WINDOW_NANOS);
        assertThat(pacer.getIntervalNanos() > 0).isEqualTo(clientCount > 1);
    }

    @Test
    void followsTheIntervalOfItsCallers() {
        pacer.recordResponseFrame(8_000_000, SendPacer.WINDOW_NANOS);
        assertThat(pacer.getIntervalNanos()).isBetween(6_000_000L, 7_999_999L);
    }

    @Test
    void sendsFewerFramesToASlowPeerOnlyWhileBusy() {
        assertThat(pacer.getConnectionIntervalNanos(18_000_000)).isZero();
        sendForOneSecond(20, 100_000, 0.9);
        assertThat(pacer.getConnectionIntervalNanos(1_000_000)).isEqualTo(pacer.getIntervalNanos());
        assertThat(pacer.getConnectionIntervalNanos(4_000_000)).isEqualTo(6_000_000);
    }

    @Test
    void forgetsOnePauseWithinAFewRoundTrips() {
        long estimateNanos = pacer.smoothRoundTrip(1_000_000, 5_000_000_000L);
        for (int count = 0; count < 6; count++) {
            estimateNanos = pacer.smoothRoundTrip(estimateNanos, 1_000_000);
        }
        assertThat(estimateNanos).isBetween(1_000_000L, 2_000_000L);
    }

    @Test
    void neverExceedsTheMaximumInterval() {
        sendForOneSecond(500, 100_000, 0.9);
        assertThat(pacer.getIntervalNanos()).isEqualTo(MAX_INTERVAL_NANOS);
    }

    private void sendForOneSecond(int peerCount, int messageRate, double utilization) {
        for (long endNanos = nowNanos + 1_000_000_000; nowNanos < endNanos; ) {
            long gapNanos = Math.max(1_000_000_000 / messageRate, pacer.getIntervalNanos() / peerCount);
            nowNanos += gapNanos;
            cpuNanos += (long) (gapNanos * utilization);
            pacer.recordPacedRequestFrame(new NodeAddress("localhost", 1 + frameCount++ % peerCount), nowNanos);
        }
    }
}
