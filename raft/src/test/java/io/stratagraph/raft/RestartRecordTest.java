package io.stratagraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.SimulatedRaftCluster.Member;
import io.stratagraph.simulation.SimulatedNode.DiskImage;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A process that restarts without a reboot continues its incarnation, if and only if its disk is current. */
class RestartRecordTest {
    private final SimulatedRaftCluster cluster = new SimulatedRaftCluster(1, 3, 3, 1, RaftOptions.MINIMAL);
    private final Simulation simulation = cluster.simulation;
    private final Member leader = cluster.members.get(0);
    private final Member follower = cluster.members.get(1);
    private final Member third = cluster.members.get(2);

    RestartRecordTest() {
        cluster.waitUntilConverged(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerAndLeaderResumeWhileTheThirdReplicaIsDown(boolean defersResume) {
        cluster.histories.getFirst().defersResume = defersResume;
        third.node.crash();
        for (Member member : List.of(follower, leader, follower)) {
            cluster.replicateCommands(0, 100, 1000);
            long incarnation = member.getGroup(0).getIncarnation();

            member.node.kill();
            member.start();

            assertThat(member.getGroup(0).getIncarnation()).isEqualTo(incarnation);
            assertThat(member.getGroup(0).isLeader()).isFalse();
            assertThat(member.getGroup(0).hasRejoined()).isFalse();
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(cluster.findLeader(0)).isPresent();
            assertThat(member.getGroup(0).hasRejoined()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 2100, 2200, 2300, 2400, 2500})
    void replicaThatKeptRunningWinsTheFirstElectionAfterARestart(int downMillis) {
        third.node.crash();
        cluster.replicateCommands(0, 10, 10);
        simulation.runFor(Duration.ofSeconds(1));
        long term = leader.getGroup(0).getTerm();
        leader.node.kill();
        simulation.runFor(Duration.ofMillis(downMillis));

        leader.start();
        simulation.runFor(Duration.ofMillis(250));

        assertThat(cluster.findLeader(0)).contains(follower);
        assertThat(follower.getGroup(0).getTerm()).isEqualTo(term + 1);
    }

    /** The follower returns to a snapshot of its machine, so the others elect a leader without entries that the former one has applied. */
    @Test
    void resumedReplicaDiscardsAStateWithEntriesThatTheGroupHasLost() {
        simulation.getNetwork().isolate(third.node);
        Runnable restoreMachine = follower.node.captureMachine();
        cluster.replicateCommands(0, 3, 10);
        leader.stateMachines[0].requestCheckpoint();
        simulation.runFor(Duration.ofSeconds(1));
        leader.node.kill();
        follower.node.kill();
        restoreMachine.run();
        cluster.histories.getFirst().hashesByIndex.clear();
        follower.start();
        simulation.getNetwork().heal();
        cluster.replicateCommands(0, 10, 10);

        leader.start();
        cluster.waitUntilConverged(0);

        assertThat(leader.stateMachines[0].getHash()).isEqualTo(follower.stateMachines[0].getHash());
    }

    @Test
    void restartOfAllProcessesNeedsNoUnanimousElection() {
        cluster.histories.getFirst().reportedEpochs.clear();
        cluster.members.forEach(member -> member.stateMachines[0].requestCheckpoint());
        simulation.runFor(Duration.ofSeconds(1));

        cluster.members.forEach(member -> member.node.kill());
        cluster.members.forEach(Member::start);
        cluster.waitUntilConverged(0);

        assertThat(cluster.histories.getFirst().reportedEpochs).isEmpty();
    }

    @Test
    void rebootWaitsForTheThirdReplica() {
        third.node.crash();
        follower.node.crash();
        follower.start();

        requireNoLeader();
    }

    @Test
    void diskWithoutTheLastAcknowledgedEntryElectsNobody() {
        simulation.getNetwork().isolate(third.node);
        DiskImage oldDisk = follower.node.captureDisk();
        cluster.replicateCommands(0, 1, 10);

        leader.node.crash();
        restartWithDisk(follower, oldDisk);
        simulation.getNetwork().heal();

        requireNoLeader();
    }

    /** A known limit: the restart record returns together with the disk, so the two replicas without the entry elect a leader. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void memorySnapshotWithoutTheLastAcknowledgedEntryElectsNobody() {
        restoreFollowerAfterAnEntry(() -> {});
        requireNoLeader();
    }

    @Test
    void memorySnapshotOfOverAMinuteAgoElectsNobody() {
        restoreFollowerAfterAnEntry(() -> simulation.runFor(Duration.ofSeconds(61)));
        requireNoLeader();
    }

    @Test
    void memorySnapshotElectsNobodyBesideAnotherRestartedReplica() {
        cluster.histories.getFirst().defersResume = true;
        restoreFollowerAfterAnEntry(() -> {
            third.node.kill();
            third.start();
        });
        requireNoLeader();

        leader.start();
        cluster.waitUntilConverged(0);
    }

    /** Its clocks and connections are those of a running process that returns from a snapshot. */
    @Test
    void processThatHasSkippedAMinuteAndLostItsConnectionsElectsNobody() {
        follower.node.pause();
        leader.node.crash();
        simulation.runFor(Duration.ofMillis(100));
        follower.node.resetConnections();
        follower.node.setWallClockError(Duration.ofSeconds(61));
        follower.node.resume();

        requireNoLeader();
    }

    @Test
    void soleVoterThatWasPausedLongAgoStaysActiveWhenItsFirstPeerJoins() {
        SimulatedRaftCluster growing = new SimulatedRaftCluster(1, 2, 1, 1, RaftOptions.MINIMAL);
        Member voter = growing.waitForLeader(0);
        long incarnation = voter.getGroup(0).getIncarnation();
        voter.node.pause();
        growing.simulation.runFor(Duration.ofSeconds(65));
        voter.node.resume();
        growing.simulation.runFor(Duration.ofSeconds(10));

        growing.simulation.await(
                voter.getGroup(0).addLearner(growing.members.getLast().getName()));
        growing.simulation.runFor(Duration.ofSeconds(5));

        assertThat(voter.getGroup(0).getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void longPauseAndStepOfTheClockKeepAReplicaActive() {
        third.node.crash();
        follower.node.pause();
        simulation.runFor(Duration.ofSeconds(90));
        follower.node.resume();
        cluster.replicateCommands(0, 1, 10);
        simulation.runFor(Duration.ofSeconds(5));

        cluster.members.forEach(member -> member.node.setWallClockError(Duration.ofHours(1)));
        simulation.runFor(Duration.ofSeconds(5));
        follower.node.resetConnections();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(cluster.findLeader(0)).isPresent();
    }

    @Test
    void leaderSendsAgainWhatAFollowerHasAcknowledgedAndForgotten() {
        Runnable restoreMachine = follower.node.captureMachine();
        cluster.replicateCommands(0, 3, 10);
        simulation.runFor(Duration.ofSeconds(1));
        follower.node.kill();
        restoreMachine.run();
        follower.start();

        cluster.waitUntilConverged(0);
    }

    @Test
    void diskWithoutTheLastVoteDoesNotResume() {
        simulation.getNetwork().isolate(third.node);
        DiskImage oldDisk = leader.node.captureDisk();
        leader.getGroup(0).transferLeadership(follower.getName());
        simulation.runUntil(() -> follower.getGroup(0).isLeader());

        restartWithDisk(leader, oldDisk);

        assertThat(leader.getGroup(0).isActive()).isFalse();
    }

    @Test
    void replicaThatIsKilledWhileRecoveringStaysRecovering() {
        third.node.crash();
        follower.node.kill();
        follower.node.wipeDisk();
        follower.start();
        simulation.runUntil(() -> follower.getGroup(0).getStatus().lastIndex() > 0);
        simulation.runFor(Duration.ofMillis(50));

        follower.node.kill();
        follower.start();

        requireNoLeader();
    }

    private void restoreFollowerAfterAnEntry(Runnable beforeRestore) {
        simulation.getNetwork().isolate(third.node);
        Runnable restoreMachine = follower.node.captureMachine();
        cluster.replicateCommands(0, 1, 10);
        leader.node.crash();
        follower.node.kill();
        beforeRestore.run();
        restoreMachine.run();
        follower.start();
        simulation.getNetwork().heal();
    }

    private static void restartWithDisk(Member member, DiskImage disk) {
        member.node.kill();
        member.node.restoreDisk(disk);
        member.start();
    }

    private void requireNoLeader() {
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(follower.getGroup(0).isActive()).isFalse();
        assertThat(cluster.findLeader(0)).isEmpty();
    }
}
