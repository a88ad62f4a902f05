package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.Timestamps;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StableTimestampsTest {
    private static final long COMMIT_LATENCY = Timestamps.fromMillis(20);

    private final Simulation simulation = new Simulation(1);
    private final StableTimestamps stable =
            new StableTimestamps(simulation.addNode("front").start().getLoop(), _ -> new CompletableFuture<>());
    private long timestamp = COMMIT_LATENCY;

    @Test
    void addsTwoRoundsToTheLagOnlyWhileCachedReadsWait() {
        runCommits(Duration.ofMillis(4));
        assertThat(getLagMillis()).isBetween(19L, 20L);

        stable.recordSyncWait();
        assertThat(getLagMillis()).isBetween(27L, 28L);

        runCommits(Duration.ofMillis(4));
        assertThat(getLagMillis()).isBetween(19L, 20L);
    }

    @Test
    void slowRoundsAtMostDoubleTheLag() {
        runCommits(Duration.ofMillis(50));

        stable.recordSyncWait();

        assertThat(getLagMillis()).isBetween(39L, 40L);
    }

    private void runCommits(Duration roundDuration) {
        for (int count = 0; count < 200; count++) {
            simulation.runFor(Duration.ofMillis(10));
            timestamp += Timestamps.fromMillis(10);
            stable.acceptGrant(timestamp, 0, roundDuration.toNanos());
            stable.recordCommit(timestamp - COMMIT_LATENCY);
        }
    }

    private long getLagMillis() {
        return Timestamps.toMillis(stable.getWriteLag());
    }
}
