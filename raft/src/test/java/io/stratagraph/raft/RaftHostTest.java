package io.stratagraph.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.raft.SimulatedRaftCluster.Member;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Directed scenarios in virtual time. */
class RaftHostTest {
    private SimulatedRaftCluster cluster;
    private Simulation simulation;

    private void startCluster(long seed, int nodeCount, int voterCount, int groupCount) {
        cluster = new SimulatedRaftCluster(seed, nodeCount, voterCount, groupCount, RaftOptions.MINIMAL);
        simulation = cluster.simulation;
        IntStream.range(0, groupCount).forEach(cluster::waitUntilConverged);
    }

    private Member getMember(int index) {
        return cluster.members.get(index);
    }

    @Test
    void electsFirstInitialVoter() {
        for (int seed = 0; seed < 20; seed++) {
            startCluster(seed, 3, 3, 3);
            for (int groupId = 0; groupId < 3; groupId++) {
                assertThat(cluster.waitForLeader(groupId)).isSameAs(getMember(groupId));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void replacesFailedLeaderWithinOneSecond(int voterCount) {
        assertThat(measureWorstFailover(voterCount, SimulatedNode::kill)).isLessThan(Duration.ofMillis(300));
        assertThat(measureWorstFailover(voterCount, SimulatedNode::pause)).isLessThan(Duration.ofMillis(800));
        assertThat(measureWorstFailover(voterCount, SimulatedNode::crash)).isLessThan(Duration.ofMillis(800));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void replacesLeaderThatCannotReceiveAsFastAsPausedOne(int voterCount) {
        Consumer<SimulatedNode> blockInbound = leader ->
                cluster.members.forEach(member -> simulation.getNetwork().block(member.node, leader));
        assertThat(measureWorstFailover(voterCount, blockInbound)).isLessThan(Duration.ofMillis(800));
    }

    private Duration measureWorstFailover(int voterCount, Consumer<SimulatedNode> fault) {
        long worstNanos = 0;
        for (int seed = 0; seed < 50; seed++) {
            startCluster(seed, voterCount, voterCount, 1);
            simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(1000)));
            SimulatedNode failed = cluster.waitForLeader(0).node;
            fault.accept(failed);
            long startNanos = simulation.getNanos();
            simulation.runUntil(() -> cluster.findLeader(0)
                    .filter(leader -> !leader.node.equals(failed))
                    .isPresent());
            worstNanos = Math.max(worstNanos, simulation.getNanos() - startNanos);
        }
        return Duration.ofNanos(worstNanos);
    }

    @Test
    void stopsReplacingLeadersThatStallRepeatedly() {
        startCluster(1, 3, 3, 1);
        for (int round = 0; round < 40; round++) {
            Member leader = cluster.waitForLeader(0);
            leader.node.pause();
            simulation.runFor(Duration.ofMillis(900));
            leader.node.resume();
            simulation.runFor(Duration.ofMillis(400));
        }
        assertThat(cluster.waitForLeader(0).getGroup(0).getTerm()).isLessThan(10);
    }

    @Test
    void electsLeaderOnDisksSlowerThanElectionTimeout() {
        startCluster(1, 3, 3, 1);
        cluster.members.forEach(member -> member.node.setSyncLatency(Duration.ofMillis(700), Duration.ofMillis(900)));
        getMember(0).node.kill();
        cluster.replicateCommands(0, 10, 10);
        assertThat(cluster.waitForLeader(0).getGroup(0).getTerm()).isLessThan(5);
    }

    @Test
    void keepsLeaderWhenIsolatedFollowerReturns() {
        startCluster(1, 3, 3, 1);
        simulation.getNetwork().isolate(getMember(1).node);
        simulation.runFor(Duration.ofSeconds(10));
        simulation.getNetwork().heal();
        cluster.waitUntilConverged(0);
        assertThat(getMember(0).getGroup(0).getTerm()).isEqualTo(1);
    }

    @Test
    void distinguishesUnknownOutcomeFromRefusal() {
        startCluster(1, 3, 3, 1);
        simulation.getNetwork().isolate(getMember(0).node);
        RaftGroup group = getMember(0).getGroup(0);
        assertThatThrownBy(() -> simulation.await(group.replicate(new byte[1])))
                .hasMessageStartingWith("UNKNOWN_OUTCOME");
        assertThatThrownBy(() -> simulation.await(group.replicate(new byte[1]))).hasMessageStartingWith("RETRYABLE");
        assertThat(group.propose(new byte[1])).isEqualTo(RaftGroup.NOT_APPENDED);
    }

    @Test
    void transfersLeadershipWithoutUnknownOutcomes() {
        startCluster(1, 3, 3, 1);
        RaftGroup group = getMember(0).getGroup(0);
        CompletableFuture<Long> proposal = group.replicate(new byte[1]);
        simulation.await(group.transferLeadership("node-2"));
        assertThat(proposal).isCompleted();
        assertThat(cluster.waitForLeader(0)).isSameAs(getMember(2));
    }

    @Test
    void acceptsProposalsAgainAfterTransferTimesOut() {
        startCluster(1, 3, 3, 1);
        getMember(2).node.pause();
        RaftGroup group = getMember(0).getGroup(0);
        assertThatThrownBy(() -> simulation.await(group.transferLeadership("node-2")))
                .hasMessageContaining("timed out");
        simulation.await(group.replicate(new byte[1]));
    }

    @Test
    void rebuildsEmptyReplicaFromSnapshot() {
        startCluster(1, 3, 3, 1);
        writeUntilCompacted();
        getMember(1).node.crash();
        getMember(1).node.wipeDisk();
        getMember(1).start();
        cluster.waitUntilConverged(0);
        assertThat(cluster.histories.getFirst().installCount).isEqualTo(1);
    }

    @Test
    void keepsLogSmallBesideIdleGroup() {
        startCluster(1, 3, 3, 2);
        cluster.replicateCommands(1, 3, 100);
        for (int round = 0; round < 20; round++) {
            writeUntilCompacted();
        }
        getMember(0).node.kill();
        assertThat(getMember(0).node.start().getDisk().listFiles()).hasSizeLessThan(20);
    }

    @Test
    void waitsForEveryVoterAfterMajorityRestart() {
        startCluster(1, 3, 3, 1);
        cluster.members.forEach(member -> member.node.crash());
        getMember(0).start();
        getMember(1).start();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.findLeader(0)).isEmpty();
        getMember(0).getGroup(0).declareVoterLost("node-2");
        getMember(1).getGroup(0).declareVoterLost("node-2");
        cluster.replicateCommands(0, 1, 10);
        assertThat(getMember(0).getGroup(0).getConfiguration().voters()).hasSize(3);
    }

    @Test
    void removesLostMajorityFromConfiguration() {
        startCluster(1, 3, 3, 1);
        cluster.replicateCommands(0, 5, 10);
        getMember(0).node.crash();
        getMember(1).node.crash();
        RaftGroup survivor = getMember(2).getGroup(0);
        simulation.runFor(Duration.ofSeconds(5));
        survivor.acceptDataLoss(new Survivors(survivor.getTerm(), Map.of("node-2", survivor.getIncarnation())), 1);
        cluster.replicateCommands(0, 1, 10);
        assertThat(survivor.getConfiguration().voters()).containsExactly("node-2");
    }

    @Test
    void ignoresOutdatedInitialVotersOfEmptyNode() {
        startCluster(1, 6, 3, 1);
        for (int index = 0; index < 3; index++) {
            replaceVoter(getMember(index), getMember(index + 3));
            getMember(index).recreateGroup(0);
        }
        for (Member member : List.of(getMember(0), getMember(1))) {
            member.node.crash();
            member.node.wipeDisk();
            member.start();
        }
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.members.subList(0, 3))
                .noneMatch(member -> member.getGroup(0).isActive());
    }

    @Test
    void takesNodeOutOfServiceWhenDiskIsFull() {
        startCluster(1, 3, 3, 1);
        getMember(1).node.expectFailure();
        getMember(1).node.setDiskFull(true);
        cluster.replicateCommands(0, 3, 10);
        assertThat(getMember(1).node.getFailureMessage().orElseThrow()).contains("No space left");
    }

    private void replaceVoter(Member oldVoter, Member newVoter) {
        simulation.await(cluster.waitForLeader(0).getGroup(0).addLearner(newVoter.getName()));
        cluster.waitUntilConverged(0);
        simulation.await(cluster.waitForLeader(0).getGroup(0).promoteLearner(newVoter.getName()));
        if (!newVoter.equals(cluster.waitForLeader(0))) {
            simulation.await(cluster.waitForLeader(0).getGroup(0).transferLeadership(newVoter.getName()));
        }
        cluster.waitUntilConverged(0);
        simulation.await(newVoter.getGroup(0).removeMember(oldVoter.getName()));
    }

    private void writeUntilCompacted() {
        cluster.replicateCommands(0, 60, 1000);
        simulation.runFor(Duration.ofSeconds(3));
    }
}
