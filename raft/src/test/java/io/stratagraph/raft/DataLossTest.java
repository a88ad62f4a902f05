package io.stratagraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.SimulatedRaftCluster.Member;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.SimulatedNode.DiskImage;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;

/** Repeatedly continues with a lagging replica, while the replicas of the older history return and crash. */
@Tag("slow")
class DataLossTest {
    private static final int EPOCH_COUNT = 3;

    private SimulatedRaftCluster cluster;
    private Simulation simulation;
    private RandomGenerator random;

    @Property(tries = 150, seed = "1")
    void replicasOfOlderHistoriesConvergeOnNewestOne(@ForAll long seed) {
        cluster = new SimulatedRaftCluster(seed, 3, 3, 1, RaftOptions.MINIMAL);
        simulation = cluster.simulation;
        random = simulation.getRandom();
        for (long epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
            cluster.waitUntilConverged(0);
            List<Member> members = new ArrayList<>(cluster.members);
            Collections.shuffle(members, random);
            Member survivor = members.removeFirst();
            replicateRandomCommands();
            survivor.node.crash();
            replicateRandomCommands();
            members.forEach(this::stopMember);
            survivor.start();
            List<Member> survivors = new ArrayList<>(List.of(survivor));
            if (random.nextBoolean()) {
                members.getFirst().node.crash();
                if (random.nextBoolean()) {
                    members.getFirst().node.wipeDisk();
                }
                members.getFirst().start();
                survivors.add(members.removeFirst());
            }
            simulation.runFor(Duration.ofSeconds(3));
            assertThat(cluster.findLeader(0)).isEmpty();

            acceptDataLoss(survivors, epoch);
            replicateRandomCommands();
            members.forEach(this::readmitMember);
        }
        cluster.replicateCommands(0, 1, 10);
        cluster.waitUntilConverged(0);
        assertThat(cluster.histories.getFirst().reportedEpochs).containsExactly(0L, 1L, 2L, 3L);
    }

    @Property(tries = 100, seed = "1")
    void learnerDiscardsHistoryThatOldDisksHaveForgotten(@ForAll long seed) {
        cluster = new SimulatedRaftCluster(seed, 4, 3, 1, RaftOptions.MINIMAL);
        simulation = cluster.simulation;
        random = simulation.getRandom();
        List<Member> voters = cluster.members.subList(0, 3);
        Member learner = cluster.members.getLast();
        replicateRandomCommands();
        List<DiskImage> oldDisks =
                voters.stream().map(voter -> voter.node.captureDisk()).toList();
        cluster.waitUntilConverged(0);
        simulation.await(cluster.waitForLeader(0).getGroup(0).transferLeadership(null));
        simulation.await(cluster.waitForLeader(0).getGroup(0).addLearner(learner.getName()));
        replicateRandomCommands();
        cluster.waitUntilConverged(0);
        stopMember(learner);
        for (int index = 0; index < voters.size(); index++) {
            voters.get(index).node.crash();
            voters.get(index).node.restoreDisk(oldDisks.get(index));
        }
        cluster.histories.getFirst().hashesByIndex.clear();
        voters.forEach(Member::start);
        replicateRandomCommands();
        readmitMember(learner);
        cluster.waitUntilConverged(0);
        assertThat(learner.stateMachines[0].getHash())
                .isEqualTo(voters.getFirst().stateMachines[0].getHash());
    }

    private void replicateRandomCommands() {
        cluster.replicateCommands(0, 1 + random.nextInt(60), random.nextBoolean() ? 10 : 1500);
        simulation.runFor(Duration.ofMillis(random.nextInt(2000)));
    }

    private void stopMember(Member member) {
        if (random.nextBoolean()) {
            member.node.crash();
        } else {
            member.node.pause();
        }
    }

    private void acceptDataLoss(List<Member> survivors, long epoch) {
        Map<String, Long> incarnations = new TreeMap<>();
        survivors.forEach(
                member -> incarnations.put(member.getName(), member.getGroup(0).getIncarnation()));
        RaftGroup candidate = survivors.getFirst().getGroup(0);
        candidate.acceptDataLoss(new Survivors(candidate.getTerm(), incarnations), epoch);
    }

    /** The crashes strike while the member discards its history or installs a snapshot. */
    private void readmitMember(Member member) {
        simulation.await(cluster.waitForLeader(0).getGroup(0).addLearner(member.getName()));
        simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withFaults(0, 0.1, 0.1));
        member.node.resume();
        for (int crashCount = random.nextInt(4); crashCount >= 0; crashCount--) {
            if (!member.node.isRunning()) {
                member.start();
            }
            simulation.tryRunUntil(() -> !member.getGroup(0).getCondition().hasState(), Duration.ofSeconds(1));
            simulation.runFor(Duration.ofNanos(random.nextLong(6_000_000)));
            if (crashCount > 0) {
                member.node.crash();
            }
        }
        simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
        simulation.runFor(Duration.ofSeconds(1));
        cluster.waitUntilConverged(0);
        simulation.await(cluster.waitForLeader(0).getGroup(0).promoteLearner(member.getName()));
    }
}
