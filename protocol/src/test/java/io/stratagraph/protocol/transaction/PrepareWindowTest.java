package io.stratagraph.protocol.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.CongestionWindow;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PrepareWindowTest {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Simulation simulation = new Simulation(1);
    private final PrepareWindow window =
            new PrepareWindow(simulation.addNode("front").start().getLoop());

    @Test
    void admitsWaitersInOrderAsPreparesEnd() {
        fillMinimalWindow();
        CompletableFuture<?> first = window.waitForCapacity(TIMEOUT_NANOS).thenRun(window::beginPrepare);
        CompletableFuture<Boolean> second = window.waitForCapacity(TIMEOUT_NANOS);

        window.endPrepare(null);

        assertThat(first).isCompleted();
        assertThat(second).isNotDone();
        assertThat(simulation.await(second)).isFalse();
    }

    @Test
    void opensOnceTheQueueIsGone() {
        fillMinimalWindow();

        reportQueueDelay(0, 1);

        assertThat(window.isFull()).isFalse();
    }

    private void fillMinimalWindow() {
        reportQueueDelay(100, 15);
        for (int count = 0; count < PrepareWindow.MIN_LIMIT; count++) {
            assertThat(window.isFull()).isFalse();
            window.beginPrepare();
        }
        assertThat(window.isFull()).isTrue();
    }

    private void reportQueueDelay(long delayMillis, int intervalCount) {
        for (int interval = 0; interval < intervalCount; interval++) {
            window.beginPrepare();
            simulation.runFor(Duration.ofNanos(CongestionWindow.INTERVAL_NANOS));
            window.endPrepare(new TransactionMethods.PrepareResponse(new TransactionStatus.Prepared(1), delayMillis));
        }
    }
}
