package io.stratagraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.SimulatedRaftCluster.Member;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A replica has rejoined only while its group could rely on it in place of another. */
class ReplicaReadinessTest {
    private static final int WRITE_SNAPSHOT_METHOD_ID = 3;

    private final SimulatedRaftCluster cluster = new SimulatedRaftCluster(1, 3, 3, 1, RaftOptions.MINIMAL);
    private final Simulation simulation = cluster.simulation;
    private final Member follower = cluster.members.get(1);

    ReplicaReadinessTest() {
        cluster.waitUntilConverged(0);
    }

    @Test
    void replicaWithoutStateRejoinsOnlyAfterItsSnapshot() {
        cluster.replicateCommands(0, 200, 1000);
        simulation.runFor(Duration.ofSeconds(5));
        Cancellable lostChunks = simulation
                .getNetwork()
                .addInterceptor(message -> message.getMethod().id() == WRITE_SNAPSHOT_METHOD_ID);
        follower.restartWithoutState();
        assertThat(simulation.tryRunUntil(this::hasFollowerRejoined, Duration.ofSeconds(5)))
                .isFalse();
        assertThat(follower.getGroup(0).isActive()).isTrue();

        lostChunks.cancel();
        assertThat(simulation.tryRunUntil(this::hasFollowerRejoined, Duration.ofSeconds(60)))
                .isTrue();
        assertThat(follower.stateMachines[0].getHash())
                .isEqualTo(cluster.waitForLeader(0).stateMachines[0].getHash());
    }

    @Test
    void replicaThatAppliesNothingIsNotReady() {
        follower.stateMachines[0].isLoading = true;
        cluster.replicateCommands(0, 1, 10);
        simulation.runFor(Duration.ofSeconds(11));
        assertThat(hasFollowerRejoined()).isFalse();
    }

    @Test
    void replicaThatStoresEntriesLateIsNotReadyUntilItKeepsUp() {
        follower.node.setSyncLatency(Duration.ofSeconds(4), Duration.ofSeconds(5));
        cluster.replicateCommands(0, 1, 10);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(hasFollowerRejoined()).isFalse();

        follower.node.setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(2));
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(hasFollowerRejoined()).isTrue();
    }

    @Test
    void groupWithoutAnyStateResumesEmptyWithConsent() {
        cluster.replicateCommands(0, 200, 1000);
        simulation.runFor(Duration.ofSeconds(5));
        Cancellable lostChunks = simulation
                .getNetwork()
                .addInterceptor(message -> message.getMethod().id() == WRITE_SNAPSHOT_METHOD_ID);
        cluster.members.forEach(Member::restartWithoutState);
        lostChunks.cancel();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.findLeader(0)).isEmpty();

        RaftGroup group = follower.getGroup(0);
        for (int poll = 0; poll < 50 && cluster.findLeader(0).isEmpty(); poll++) {
            Map<String, Long> incarnations = cluster.members.stream()
                    .collect(Collectors.toMap(
                            Member::getName, member -> member.getGroup(0).getIncarnation()));
            group.acceptDataLoss(new Survivors(group.getTerm(), incarnations), 1);
            simulation.runFor(Duration.ofMillis(300));
        }
        cluster.waitUntilConverged(0);
        assertThat(cluster.histories.getFirst().reportedEpochs).contains(1L);
    }

    @Test
    void replicaAppliesEntriesAfterASnapshotHasInterruptedALoad() {
        follower.stateMachines[0].isLoading = true;
        cluster.replicateCommands(0, 1, 10);
        simulation.runFor(Duration.ofSeconds(1));
        simulation.getNetwork().isolate(follower.node);
        cluster.replicateCommands(0, 200, 1000);
        simulation.runFor(Duration.ofSeconds(5));
        simulation.getNetwork().heal();
        simulation.runUntil(() -> cluster.histories.getFirst().installCount > 0);
        cluster.replicateCommands(0, 1, 10);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(follower.stateMachines[0].getAppliedIndex())
                .isEqualTo(cluster.waitForLeader(0).stateMachines[0].getAppliedIndex());
    }

    @Test
    void replicaThatHearsNoLeaderIsNotReady() {
        simulation.getNetwork().partition(List.of(follower.node), List.of(cluster.waitForLeader(0).node));
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(hasFollowerRejoined()).isFalse();

        simulation.getNetwork().heal();
        assertThat(simulation.tryRunUntil(this::hasFollowerRejoined, Duration.ofSeconds(5)))
                .isTrue();
    }

    private boolean hasFollowerRejoined() {
        return follower.getGroup(0).hasRejoined();
    }
}
