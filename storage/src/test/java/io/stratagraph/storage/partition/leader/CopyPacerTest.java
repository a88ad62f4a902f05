package io.stratagraph.storage.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CopyPacerTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop;
    private final CopyPacer pacer;
    private boolean hasReads;

    CopyPacerTest() {
        SimulatedNode node = simulation.addNode("source");
        node.setLoopConditions(LoopConditions.DEFAULT.withMaxTaskTime(Duration.ofNanos(200_000)));
        loop = node.start().getLoop();
        pacer = new CopyPacer(loop);
    }

    @Test
    void slowsDownWhileReadsWaitAndRecoversAfterwards() {
        assertThat(copyPages(100, 2)).isEqualTo(4);

        startReads();
        assertThat(copyPages(5, 2)).isGreaterThanOrEqualTo(64);

        hasReads = false;
        assertThat(copyPages(100, 2)).isEqualTo(4);
    }

    @Test
    void limitsThePauseAfterASlowPage() {
        assertThat(copyPages(1, 1_000)).isEqualTo(TimeUnit.NANOSECONDS.toMillis(CopyPacer.MAX_PAUSE_NANOS));
    }

    /** Keeps 100 reads queued, which take about 10 ms. */
    private void startReads() {
        hasReads = true;
        for (int index = 0; index < 100; index++) {
            loop.execute(this::queueRead);
        }
    }

    private void queueRead() {
        if (hasReads) {
            loop.execute(WorkClass.SHORT_READ, this::queueRead);
        }
    }

    /** Returns the pause after the last page, in milliseconds. */
    private long copyPages(int pageCount, long pageMillis) {
        long startNanos = 0;
        for (int index = 0; index < pageCount; index++) {
            startNanos = loop.getNanos();
            simulation.await(Futures.callOnLoop(
                    loop, () -> pacer.pauseAfterPage(loop.getNanos() - TimeUnit.MILLISECONDS.toNanos(pageMillis))));
        }
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - startNanos);
    }
}
