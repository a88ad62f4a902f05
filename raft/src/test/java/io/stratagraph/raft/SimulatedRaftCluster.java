package io.stratagraph.raft;

import io.stratagraph.model.ClusterId;
import io.stratagraph.raft.HashChainStateMachine.History;
import io.stratagraph.raft.host.DefaultRaftHost;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Hosts in a simulation. Every node opens every group; group {@code g} starts with voters from node {@code g} on. */
final class SimulatedRaftCluster {
    /** One machine and its current process. */
    final class Member {
        final SimulatedNode node;
        final HashChainStateMachine[] stateMachines = new HashChainStateMachine[histories.size()];
        RaftHost host;
        NodeRuntime runtime;
        private KeyValueStore store;

        Member(SimulatedNode node) {
            this.node = node;
        }

        String getName() {
            return node.getName();
        }

        RaftGroup getGroup(int groupId) {
            return host.getGroup(groupId);
        }

        void start() {
            runtime = node.start();
            runtime.getRpc().getMembership().joinCluster(new ClusterId(1));
            store = runtime.openStore("state");
            host = new DefaultRaftHost(
                    runtime, getName(), node.getAddress(), SimulatedRaftCluster.this::resolveAddress, options);
            IntStream.range(0, histories.size()).forEach(this::openGroup);
        }

        /** Restarts the process with its log and its restart records, but with empty state machines. */
        void restartWithoutState() {
            for (HashChainStateMachine stateMachine : stateMachines) {
                stateMachine.isLoading = true;
                stateMachine.deleteState();
            }
            simulation.await(store.flush());
            node.kill();
            start();
        }

        void recreateGroup(int groupId) {
            host.removeGroup(groupId);
            stateMachines[groupId].deleteState();
            openGroup(groupId);
        }

        private void openGroup(int groupId) {
            stateMachines[groupId] =
                    new HashChainStateMachine(runtime, store, getName(), groupId, histories.get(groupId));
            List<String> voters = IntStream.range(0, voterCount)
                    .mapToObj(offset ->
                            members.get((groupId + offset) % members.size()).getName())
                    .toList();
            host.openGroup(groupId, voters, stateMachines[groupId]);
        }
    }

    final Simulation simulation;
    final List<Member> members = new ArrayList<>();
    final List<History> histories = new ArrayList<>();
    final int voterCount;
    private final RaftOptions options;

    SimulatedRaftCluster(long seed, int nodeCount, int voterCount, int groupCount, RaftOptions options) {
        this.simulation = new Simulation(seed);
        this.voterCount = voterCount;
        this.options = options;
        IntStream.range(0, groupCount).forEach(ignored -> histories.add(new History()));
        IntStream.range(0, nodeCount).forEach(index -> members.add(new Member(simulation.addNode("node-" + index))));
        members.forEach(Member::start);
    }

    Member getMember(String name) {
        return members.stream()
                .filter(member -> member.getName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the running, ready leader with the highest term. */
    Optional<Member> findLeader(int groupId) {
        return members.stream()
                .filter(member -> member.node.isRunning() && !member.node.isPaused())
                .filter(member -> member.getGroup(groupId).isLeaderReady())
                .max(Comparator.comparingLong(member -> member.getGroup(groupId).getTerm()));
    }

    Member waitForLeader(int groupId) {
        simulation.runUntil(() -> findLeader(groupId).isPresent());
        return findLeader(groupId).orElseThrow();
    }

    /** Waits until every member of the group is active and has applied the leader's whole log. */
    void waitUntilConverged(int groupId) {
        for (int attempt = 0; attempt < 600; attempt++) {
            simulation.runFor(Duration.ofMillis(50));
            if (findLeader(groupId)
                    .filter(leader -> isConverged(leader.getGroup(groupId)))
                    .isPresent()) {
                return;
            }
        }
        throw new AssertionError("Group %d did not converge with seed=%d: %s"
                .formatted(
                        groupId,
                        simulation.getSeed(),
                        members.stream()
                                .map(member -> "\n" + member.getGroup(groupId).getStatus())
                                .toList()));
    }

    void replicateCommands(int groupId, int count, int commandBytes) {
        for (int index = 0; index < count; index++) {
            simulation.await(waitForLeader(groupId).getGroup(groupId).replicate(createCommand(commandBytes)));
        }
    }

    byte[] createCommand(int length) {
        byte[] command = new byte[length];
        simulation.getRandom().nextBytes(command);
        return command;
    }

    private boolean isConverged(RaftGroup leader) {
        int groupId = leader.getGroupId();
        return leader.getStatus().followers().stream().allMatch(GroupStatus.Follower::isCaughtUp)
                && leader.getConfiguration().getMembers().stream()
                        .map(this::getMember)
                        .allMatch(member -> member.getGroup(groupId).isActive()
                                && member.stateMachines[groupId].getAppliedIndex()
                                        == leader.getStatus().lastIndex());
    }

    private NodeAddress resolveAddress(String name) {
        return getMember(name).node.getAddress();
    }
}
