package io.stratagraph.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplicationPacerTest {
    private static final long MAX_SKEW_NANOS = TimeUnit.MICROSECONDS.toNanos(300);
    private static final int SKIPPED_SYNC_COUNT = 100;

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.addNode("storage").start().getLoop();

    /** A log that always has something to sync. */
    private final class BusyLog {
        final List<Long> syncNanos = new ArrayList<>();
        private final ReplicationPacer pacer;
        private final int syncBytes;

        BusyLog(String nodeName, int syncBytes) {
            this.syncBytes = syncBytes;
            pacer = new ReplicationPacer(loop, nodeName, 2, () -> 0, this::startDueSyncs);
            loop.execute(this::startDueSyncs);
            simulation.runFor(Duration.ofNanos(1_100_000));
        }

        long countSyncsNear(BusyLog other) {
            return syncNanos.stream()
                    .skip(SKIPPED_SYNC_COUNT)
                    .limit(100)
                    .filter(nanos -> other.syncNanos.stream().anyMatch(near -> Math.abs(near - nanos) < MAX_SKEW_NANOS))
                    .count();
        }

        private void startDueSyncs() {
            while (pacer.tryStartSync()) {
                syncNanos.add(loop.getNanos());
                pacer.onSyncStarted(syncBytes);
            }
        }
    }

    @Test
    void logsOfOneNodeSyncTogetherWhateverTheirStartAndRate() {
        BusyLog first = new BusyLog("storage1", 10_000);
        BusyLog second = new BusyLog("storage1", 5_000);
        BusyLog light = new BusyLog("storage1", 100);
        BusyLog foreign = new BusyLog("storage2", 10_000);

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(first.countSyncsNear(second)).isEqualTo(100);
        assertThat(first.countSyncsNear(light)).isEqualTo(100);
        assertThat(light.countSyncsNear(first)).isEqualTo(50);
        assertThat(first.countSyncsNear(foreign)).isZero();
    }
}
