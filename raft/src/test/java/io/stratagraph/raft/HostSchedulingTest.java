package io.stratagraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.SimulatedRaftCluster.Member;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** How a host batches its messages under load, and that load alone deposes no leader. */
class HostSchedulingTest {
    private final SimulatedRaftCluster cluster = new SimulatedRaftCluster(1, 3, 3, 1, RaftOptions.DEFAULT);
    private final Simulation simulation = cluster.simulation;

    @Test
    void manyProposalsShareEachAppend() {
        cluster.waitUntilConverged(0);
        RaftGroup leader = cluster.waitForLeader(0).getGroup(0);
        AtomicInteger messageCount = new AtomicInteger();
        simulation.getNetwork().addInterceptor(_ -> {
            messageCount.incrementAndGet();
            return false;
        });

        for (int count = 0; count < 5000; count++) {
            leader.propose(cluster.createCommand(100));
            simulation.runFor(Duration.ofNanos(200_000));
        }

        assertThat(messageCount).hasValueLessThan(2200);
        assertThat(leader.getStatus().commitIndex()).isGreaterThan(4900);
    }

    @Test
    void secondsOfQueuedCommitsAndReadsCauseNoElection() {
        cluster.waitUntilConverged(0);
        RaftGroup leader = cluster.waitForLeader(0).getGroup(0);
        for (Member member : cluster.members) {
            member.node.setLoopConditions(new LoopConditions(
                    Duration.ofMillis(2), Duration.ofMillis(8), 1, LoopConditions.DEFAULT.requestMemoryBytes()));
            for (int count = 0; count < 3000; count++) {
                member.runtime.getLoop().execute(WorkClass.COMMIT, () -> {});
                member.runtime.getLoop().execute(WorkClass.SHORT_READ, () -> {});
                leader.propose(cluster.createCommand(100));
            }
        }

        simulation.runFor(Duration.ofSeconds(3));

        assertThat(cluster.members)
                .allMatch(member -> member.runtime.getLoop().getQueueDelayNanos(WorkClass.COMMIT) > 0);
        assertThat(leader.getStatus().commitIndex())
                .isEqualTo(leader.getStatus().lastIndex());
        cluster.waitUntilConverged(0);
        assertThat(cluster.histories.getFirst().leadersByTerm).hasSize(1);
    }
}
