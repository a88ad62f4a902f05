package io.stratagraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.SimulatedRaftCluster.Member;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader that makes no progress is replaced, whether or not it still sends heartbeats. */
class StalledLeaderTest {
    private final SimulatedRaftCluster cluster = new SimulatedRaftCluster(1, 3, 3, 1, RaftOptions.DEFAULT);
    private final Simulation simulation = cluster.simulation;
    private final Member leader = cluster.members.getFirst();

    StalledLeaderTest() {
        cluster.waitUntilConverged(0);
    }

    @Test
    void replacesALeaderWhoseSyncDoesNotEnd() {
        leader.node.setSyncLatency(Duration.ofHours(1), Duration.ofHours(2));
        leader.getGroup(0).propose(cluster.createCommand(10));

        assertReplacedWithin(Duration.ofSeconds(1));
    }

    @Test
    void replacesALeaderThatAppliesNothing() {
        leader.stateMachines[0].isLoading = true;
        leader.getGroup(0).propose(cluster.createCommand(10));

        assertReplacedWithin(Duration.ofSeconds(12));
    }

    @Test
    void keepsALeaderWhoseFollowersAreAsSlow() {
        cluster.members.forEach(member -> member.node.setSyncLatency(Duration.ofSeconds(20), Duration.ofSeconds(21)));

        assertCommitsInItsTerm();
    }

    @ParameterizedTest
    @CsvSource({"1, 200, 1", "700, 900, 700", "1000, 1200, 400"})
    void keepsALeaderWhoseDiskIsOnlySlow(long minMillis, long maxMillis, long followerMillis) {
        cluster.members.forEach(member ->
                member.node.setSyncLatency(Duration.ofMillis(followerMillis), Duration.ofMillis(followerMillis + 1)));
        leader.node.setSyncLatency(Duration.ofMillis(minMillis), Duration.ofMillis(maxMillis));
        long term = leader.getGroup(0).getTerm();

        for (int count = 0; count < 300; count++) {
            leader.getGroup(0).propose(cluster.createCommand(10));
            simulation.runFor(Duration.ofMillis(70));
            assertThat(leader.getGroup(0).getTerm()).isEqualTo(term);
        }
    }

    @Test
    void earlierPausesOfAFollowerDoNotDelayTheElection() {
        for (int count = 0; count < 2; count++) {
            cluster.members.getLast().node.pause();
            simulation.runFor(Duration.ofSeconds(2));
            cluster.members.getLast().node.resume();
            simulation.runFor(Duration.ofSeconds(1));
        }
        leader.node.pause();

        assertReplacedWithin(Duration.ofSeconds(1));
    }

    @Test
    void keepsALeaderWhoseEntryIsStillInTransit() {
        cluster.members.stream()
                .skip(1)
                .forEach(member -> member.node.receiveSlowly(leader.node, Duration.ofSeconds(3)));

        assertCommitsInItsTerm();
    }

    @Test
    void keepsALeaderWhoseFollowersSendItLargeEntriesOfOtherGroups() {
        cluster.members.stream()
                .skip(1)
                .forEach(member -> leader.node.receiveSlowly(member.node, Duration.ofSeconds(3)));

        assertCommitsInItsTerm();
    }

    @Test
    void replacesAStalledLeaderWhoseNodeKeepsSendingLargeFramesOfOtherGroups() {
        leader.node.pause();

        for (int count = 0; count < 10; count++) {
            cluster.members.stream()
                    .skip(1)
                    .forEach(member -> member.node.receiveSlowly(leader.node, Duration.ofMillis(300)));
            simulation.runFor(Duration.ofMillis(299));
        }

        assertReplacedWithin(Duration.ZERO);
    }

    @Test
    void stepsDownOnlyForALeaderOfALaterTerm() {
        RaftGroup group = leader.getGroup(0);
        long term = group.getTerm();

        group.learnLeaderTerm(term);
        assertThat(group.isLeader()).isTrue();
        group.learnLeaderTerm(term + 1);

        assertThat(group.isLeader()).isFalse();
        assertThat(group.getTerm()).isEqualTo(term);
    }

    private void assertCommitsInItsTerm() {
        long term = leader.getGroup(0).getTerm();
        cluster.replicateCommands(0, 2, 10);
        assertThat(leader.getGroup(0).getTerm()).isEqualTo(term);
    }

    private void assertReplacedWithin(Duration timeout) {
        simulation.runFor(timeout);
        assertThat(cluster.findLeader(0)).get().isNotEqualTo(leader);
        cluster.replicateCommands(0, 10, 10);
    }
}
