package io.stratagraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.SimulatedRaftCluster.Member;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.SimulatedNode.DiskImage;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs proposals, membership changes and faults from a seed. The state machines check that all replicas apply the same
 * entries and that a term has one leader; after the faults every group must converge on a log that holds every applied
 * entry. Replay or extend with {@code -Draft.firstSeed=S -Draft.seedCount=N}.
 */
@Tag("slow")
class RandomFaultsTest {
    private static final int GROUP_COUNT = 2;
    private static final int STEP_COUNT = 1200;

    @Test
    void keepsAppliedEntriesAndConverges() {
        long firstSeed = Long.getLong("raft.firstSeed", 1);
        int installCount = LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 120))
                .mapToInt(seed -> new Scenario(seed).run().histories.getFirst().installCount)
                .sum();
        assertThat(installCount).as("snapshots installed").isPositive();
    }

    /** Even seeds have three voters. */
    @Test
    void keepsAppliedEntriesAndConvergesWhileSilentVotersAreDeactivated() {
        long firstSeed = Long.getLong("raft.firstSeed", 1);
        for (long seed = firstSeed; seed < firstSeed + Long.getLong("raft.seedCount", 60); seed++) {
            new Scenario(2 * seed).deactivateSilentVoters(1).run();
            new Scenario(2 * seed).deactivateSilentVoters(4).run();
        }
    }

    @Test
    void replaysSeedExactly() {
        assertThat(new Scenario(7).run().simulation.getDigest())
                .isEqualTo(new Scenario(7).run().simulation.getDigest());
    }

    private static final class Scenario {
        private final SimulatedRaftCluster cluster;
        private final Simulation simulation;
        private final RandomGenerator random;
        private final boolean hasSpareNodes;
        private final Map<String, DiskImage> oldDisks = new HashMap<>();

        /** Nodes that lost data and are not yet active in every group. Always a minority of the voters. */
        private final List<Member> damagedMembers = new ArrayList<>();

        private @Nullable Member absentMember;
        private long maxStepNanos = 40_000_000;

        Scenario(long seed) {
            int voterCount = seed % 2 == 0 ? 3 : 5;
            hasSpareNodes = seed % 4 >= 2;
            cluster = new SimulatedRaftCluster(
                    seed, voterCount + (hasSpareNodes ? 2 : 0), voterCount, GROUP_COUNT, RaftOptions.MINIMAL);
            simulation = cluster.simulation;
            random = simulation.getRandom();
        }

        /** Isolates one node at a time, for so long that the others often deactivate it. Longer steps let more pair elections finish. */
        Scenario deactivateSilentVoters(int stepLengthFactor) {
            maxStepNanos *= stepLengthFactor;
            cluster.histories.forEach(history -> history.deactivationDelay = Optional.of(Duration.ZERO));
            absentMember = pickMember();
            return this;
        }

        SimulatedRaftCluster run() {
            simulation
                    .getNetwork()
                    .setConditions(NetworkConditions.RELIABLE
                            .withFaults(random.nextDouble(0.1), random.nextDouble(0.1), random.nextDouble(0.1))
                            .withMaxReorderDelay(Duration.ofMillis(random.nextInt(10, 1500))));
            int stepsPerFault = random.nextInt(8, 60);
            for (int step = 0; step < STEP_COUNT; step++) {
                cluster.members.forEach(this::sendRequests);
                if (random.nextInt(stepsPerFault) == 0) {
                    injectFault(pickMember());
                }
                if (random.nextInt(6) == 0) {
                    repairMember(pickMember());
                }
                if (random.nextInt(50) == 0) {
                    simulation.getNetwork().heal();
                }
                if (absentMember != null) {
                    absentMember = random.nextInt(200) == 0 ? pickMember() : absentMember;
                    simulation.getNetwork().isolate(absentMember.node);
                }
                simulation.runFor(Duration.ofNanos(random.nextLong(maxStepNanos)));
            }
            simulation.getNetwork().heal();
            simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
            cluster.members.forEach(this::repairMember);
            for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
                cluster.waitUntilConverged(groupId);
                assertThat(cluster.waitForLeader(groupId).stateMachines[groupId].getAppliedIndex())
                        .as("applied index with seed=%d", simulation.getSeed())
                        .isEqualTo(cluster.histories.get(groupId).hashesByIndex.size());
            }
            return cluster;
        }

        /** Deposed leaders receive requests too. */
        private void sendRequests(Member member) {
            if (!member.node.isRunning() || member.node.isPaused()) {
                return;
            }
            for (RaftGroup group : member.host.getGroups()) {
                if (group.isLeaderReady()) {
                    IntStream.range(0, random.nextInt(3))
                            .forEach(ignored -> group.propose(cluster.createCommand(random.nextInt(1, 400))));
                    if (random.nextInt(150) == 0) {
                        group.transferLeadership(pickMember().getName());
                    } else if (hasSpareNodes && random.nextInt(15) == 0) {
                        changeMembership(group);
                    }
                }
            }
        }

        private void changeMembership(RaftGroup group) {
            GroupConfiguration configuration = group.getConfiguration();
            Member member = pickMember();
            if (configuration.voters().size() > cluster.voterCount) {
                group.removeMember(member.getName()).thenRun(() -> {
                    if (member.node.isRunning() && random.nextBoolean()) {
                        simulation.schedule(0, () -> discardRemovedReplica(member, group));
                    }
                });
            } else if (configuration.learners().isEmpty()) {
                group.addLearner(member.getName());
            } else {
                group.promoteLearner(configuration.learners().getFirst());
            }
        }

        private void discardRemovedReplica(Member member, RaftGroup leader) {
            if (member.node.isRunning() && !leader.getConfiguration().isMember(member.getName())) {
                member.recreateGroup(leader.getGroupId());
            }
        }

        private void injectFault(Member member) {
            switch (random.nextInt(13)) {
                case 0 -> member.node.kill();
                case 1 -> member.node.crash();
                case 2 -> member.node.pause();
                case 3 -> simulation.getNetwork().isolate(member.node);
                case 4 -> simulation.getNetwork().block(member.node, pickMember().node);
                case 5, 6 -> oldDisks.put(member.getName(), member.node.captureDisk());
                case 7, 8, 9 -> loseData(member);
                case 10 ->
                    member.node.setSyncLatency(Duration.ofNanos(100_000), Duration.ofMillis(random.nextInt(1, 200)));
                case 11 -> pickMostMembers().forEach(other -> other.node.crash());
                default -> pickMostMembers().forEach(this::stopMember);
            }
        }

        private Stream<Member> pickMostMembers() {
            return cluster.members.stream().filter(ignored -> random.nextInt(4) > 0);
        }

        private void loseData(Member member) {
            damagedMembers.removeIf(damaged -> damaged.node.isRunning()
                    && damaged.host.getGroups().stream().allMatch(RaftGroup::isActive));
            if (!damagedMembers.contains(member) && damagedMembers.size() < cluster.voterCount / 2) {
                damagedMembers.add(member);
            }
            if (damagedMembers.contains(member)) {
                stopMember(member);
                DiskImage oldDisk = oldDisks.get(member.getName());
                if (oldDisk != null && random.nextInt(3) > 0) {
                    member.node.restoreDisk(oldDisk);
                } else {
                    member.node.wipeDisk();
                }
            }
        }

        /** A kill keeps the restart records, and a crash does not. */
        private void stopMember(Member member) {
            if (random.nextBoolean()) {
                member.node.kill();
            } else {
                member.node.crash();
            }
        }

        private void repairMember(Member member) {
            member.node.resume();
            if (!member.node.isRunning()) {
                member.start();
            }
        }

        private Member pickMember() {
            return cluster.members.get(random.nextInt(cluster.members.size()));
        }
    }
}
