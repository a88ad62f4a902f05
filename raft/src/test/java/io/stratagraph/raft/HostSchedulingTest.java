package io.stratagraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.SimulatedRaftCluster.Member;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a host batches its messages under load, and that load alone deposes no leader. */
class HostSchedulingTest {
    private final SimulatedRaftCluster cluster = new SimulatedRaftCluster(1, 3, 3, 1, RaftOptions.DEFAULT);
    private final Simulation simulation = cluster.simulation;

    @ParameterizedTest
    @CsvSource({"100, 2200", "1000, 1250"})
    void manyProposalsShareEachAppend(int commandBytes, int maxMessageCount) {
        cluster.waitUntilConverged(0);
        RaftGroup leader = cluster.waitForLeader(0).getGroup(0);
        AtomicInteger messageCount = new AtomicInteger();
        simulation.getNetwork().addInterceptor(_ -> {
            messageCount.incrementAndGet();
            return false;
        });

        for (int count = 0; count < 5000; count++) {
            leader.propose(cluster.createCommand(commandBytes));
            simulation.runFor(Duration.ofNanos(200_000));
        }

        assertThat(messageCount).hasValueLessThan(maxMessageCount);
        assertThat(leader.getStatus().commitIndex()).isGreaterThan(4900);
    }

    @Test
    void idleLeaderProposesAndSendsWithoutDelay() {
        cluster.waitUntilConverged(0);
        simulation.runFor(Duration.ofSeconds(1));
        RaftGroup leader = cluster.waitForLeader(0).getGroup(0);
        long expectedIndex = leader.getStatus().lastIndex() + 1;

        leader.runBeforeReplication(() -> leader.propose(cluster.createCommand(100)));
        simulation.runFor(Duration.ofMillis(1));

        assertThat(cluster.members)
                .allMatch(member -> member.getGroup(0).getStatus().lastIndex() == expectedIndex);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerCollectsEntriesOnlyWithoutReaders(boolean hasReaders) {
        cluster.waitUntilConverged(0);
        RaftGroup leader = cluster.waitForLeader(0).getGroup(0);
        RaftGroup follower = cluster.members.stream()
                .map(member -> member.getGroup(0))
                .filter(group -> !group.isLeader())
                .findFirst()
                .orElseThrow();
        if (hasReaders) {
            follower.learnCommitIndex(leader.getTerm(), leader.getStatus().commitIndex());
        }

        long maxUnappliedCount = 0;
        for (int count = 0; count < 100; count++) {
            leader.propose(cluster.createCommand(100));
            simulation.runFor(Duration.ofMillis(5));
            GroupStatus status = follower.getStatus();
            maxUnappliedCount = Math.max(maxUnappliedCount, status.commitIndex() - status.appliedIndex());
        }

        // A tick spans ten proposals.
        assertThat(maxUnappliedCount).isBetween(hasReaders ? 0L : 8L, hasReaders ? 1L : 11L);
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
