package io.stratagraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.Outage;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.partition.state.PartitionOptions;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts simulated nodes with the wrong data directory, metadata list or name. */
class NodeIdentityTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Simulation simulation = new Simulation(1);
    private final Cluster first = new Cluster("first");

    @Test
    void refusesTheDirectoryOfAnotherCluster() {
        Cluster second = new Cluster("second");
        SimulatedNode machine = first.crashNode("storage2");
        machine.restoreDisk(second.crashNode("storage2").captureDisk());

        assertThat(first.startUntilFailure(machine, "storage2")).contains(first.getId(), second.getId());

        machine.wipeDisk();
        first.startUntilReady(machine, "storage2");
    }

    @ParameterizedTest
    @CsvSource({"storage5, false", "storage5, true", "storage1, false", "storage1, true"})
    void refusesTheUnnamedDirectoryOfAnotherCluster(String name, boolean areAllUnnamed) {
        Cluster second = new Cluster("second");
        SimulatedNode machine = first.crashNode(name);
        machine.restoreDisk(second.crashNode(name).captureDisk());
        deleteIdentity(machine);
        if (areAllUnnamed) {
            first.machines.keySet().stream()
                    .filter(other -> !other.equals(name))
                    .forEach(other -> {
                        deleteIdentity(first.crashNode(other));
                        first.startNode(first.machines.get(other), other);
                    });
        }

        assertThat(first.startUntilFailure(machine, name))
                .contains(
                        second.machines.get("storage2").getAddress().toString(),
                        "nothing was deleted",
                        "move the directory aside");

        machine.wipeDisk();
        first.startUntilReady(machine, name);
    }

    @Test
    void reportsNoLossWhileMovedDirectoriesAreChecked() {
        Cluster moved = moveUnnamedDirectories();
        simulation
                .getNetwork()
                .addInterceptor(message -> message.getMethod().equals(MetadataProtocol.GET_STORED_ADDRESSES));
        moved.machines.forEach((name, machine) -> moved.startNode(machine, name));
        ClusterView view = new ClusterView(
                moved.indexMachine.start(), moved.createConfig(moved.indexMachine, "index1", NodeRole.INDEX));

        assertThat(simulation.await(view.createMajorityRecovery().findOutages()).outages())
                .extracting(Outage::cause)
                .containsExactly(Outage.Cause.RESUMING);
    }

    @Test
    void acceptsUnnamedDirectoriesThatHaveAllMoved() {
        Cluster moved = moveUnnamedDirectories();
        // The last node starts after the others have stored the new addresses and restarted.
        List<String> earlyNames = List.copyOf(moved.machines.keySet()).subList(0, 5);
        for (int round = 0; round < 2; round++) {
            earlyNames.forEach(name -> moved.startNode(moved.crashNode(name), name));
            simulation.runFor(Duration.ofSeconds(8));
        }

        moved.startUntilReady(moved.machines.get("storage6"), "storage6");
    }

    @Test
    void refusesTheUnnamedDirectoryOfAnotherClusterWithTheSameAddresses() {
        Cluster second = new Cluster(new Simulation(2), "first");
        SimulatedNode machine = first.crashNode("storage5");
        machine.restoreDisk(second.crashNode("storage5").captureDisk());
        deleteIdentity(machine);
        machine.expectFailure();

        first.startNode(machine, "storage5");
        simulation.runFor(TIMEOUT);

        assertThat(machine.getFailureMessage()).get().asString().contains("upgraded without it");
    }

    @Test
    void refusesTheMetadataListOfAnotherClusterAndKeepsItsReplicas() {
        Cluster second = new Cluster("second");
        List<Integer> groupIds = second.nodes.get("storage4").getRaftHost().getStoredGroupIds();
        SimulatedNode machine = second.crashNode("storage4");

        assertThat(first.startUntilFailure(machine, "storage4")).contains(first.getId(), second.getId());

        assertThat(second.startNode(machine, "storage4").getRaftHost().getStoredGroupIds())
                .isNotEmpty()
                .isEqualTo(groupIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesOnlyItsOwnClusterAtTheAddressOfAnotherClustersNode(boolean isDiskEmpty) {
        Cluster second = new Cluster("second");
        SimulatedNode machine = first.crashNode("storage3");
        machine.restoreDisk(second.crashNode("storage3").captureDisk());
        if (isDiskEmpty) {
            machine.wipeDisk();
        }

        second.startUntilReady(machine, "storage3");
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(second.listUpNodes()).contains("storage1", "storage2", "storage3");
        assertThat(first.listUpNodes()).contains("storage1", "storage2").doesNotContain("storage3");
    }

    @ParameterizedTest
    @CsvSource({
        "false, belongs to node=storage6, nothing was changed",
        "true, holds partitions=, move the directory aside"
    })
    void refusesTheDirectoryOfAnotherNodeAndKeepsItsReplicas(
            boolean lacksIdentityFile, String expectedMessage, String expectedAdvice) {
        List<Integer> groupIds = first.nodes.get("storage6").getRaftHost().getStoredGroupIds();
        SimulatedNode machine = first.crashNode("storage5");
        machine.restoreDisk(first.crashNode("storage6").captureDisk());
        if (lacksIdentityFile) {
            deleteIdentity(machine);
        }

        assertThat(first.startUntilFailure(machine, "storage5"))
                .contains(expectedMessage, "node=storage5", expectedAdvice);

        assertThat(first.startNode(machine, "storage6").getRaftHost().getStoredGroupIds())
                .isNotEmpty()
                .isEqualTo(groupIds);
    }

    @ParameterizedTest
    @ValueSource(strings = {"storage1", "storage2", "storage5"})
    void refusesANameUntilItsHolderHasStopped(String name) {
        StorageNode holder = first.nodes.get(name);
        SimulatedNode machine = simulation.addNode("duplicate");

        assertThat(first.startUntilFailure(machine, name))
                .contains(
                        first.machines.get(name).getAddress().toString(),
                        machine.getAddress().toString());
        assertThat(first.nodes.get(name).getRaftHost().getStoredGroupIds()).isSubsetOf(ClusterMap.METADATA_PARTITION);
        simulation.runUntil(holder::isReady, TIMEOUT);

        first.crashNode(name);
        first.startUntilReady(machine, name);
    }

    /** Returns stopped machines with other addresses that have the directories of the first cluster. */
    private Cluster moveUnnamedDirectories() {
        Cluster moved = new Cluster("moved");
        moved.indexMachine.crash();
        first.indexMachine.crash();
        moved.machines.forEach((name, machine) -> {
            machine.crash();
            machine.restoreDisk(first.crashNode(name).captureDisk());
            deleteIdentity(machine);
        });
        return moved;
    }

    /** Makes the directory of a stopped node look like one of release 0.1.0. */
    private void deleteIdentity(SimulatedNode machine) {
        simulation.await(machine.start().getDisk().delete("identity"));
        machine.crash();
    }

    /** Six storage nodes. All clusters use the same node names, on different machines. */
    private final class Cluster {
        final Map<String, SimulatedNode> machines = new LinkedHashMap<>();
        final Map<String, StorageNode> nodes = new LinkedHashMap<>();
        private final Map<String, NodeAddress> metadataVoters = new LinkedHashMap<>();
        final SimulatedNode indexMachine;
        private final Simulation simulation;
        private final ClusterView view;

        Cluster(String clusterName) {
            this(NodeIdentityTest.this.simulation, clusterName);
        }

        Cluster(Simulation simulation, String clusterName) {
            this.simulation = simulation;
            IntStream.rangeClosed(1, 6)
                    .forEach(number -> machines.put("storage" + number, simulation.addNode(clusterName + number)));
            machines.keySet().stream()
                    .limit(3)
                    .forEach(name -> metadataVoters.put(name, machines.get(name).getAddress()));
            machines.forEach((name, machine) -> startNode(machine, name));
            indexMachine = simulation.addNode(clusterName + "-index");
            view = new ClusterView(indexMachine.start(), createConfig(indexMachine, "index1", NodeRole.INDEX));
            view.start(() -> NodeStatus.of(true));
            simulation.runUntil(() -> nodes.values().stream().allMatch(StorageNode::isReady), TIMEOUT);
            simulation.runFor(Duration.ofSeconds(2));
        }

        String getId() {
            return view.getMap().clusterId().toString();
        }

        List<String> listUpNodes() {
            return simulation.await(view.callMetadataLeader(MetadataProtocol.GET_STATUS, null)).reports().stream()
                    .filter(ClusterStatus.NodeReport::isUp)
                    .map(report -> report.node().name())
                    .toList();
        }

        SimulatedNode crashNode(String name) {
            machines.get(name).crash();
            return machines.get(name);
        }

        StorageNode startNode(SimulatedNode machine, String name) {
            StorageNode node = new StorageNode(
                    machine.start(),
                    createConfig(machine, name, NodeRole.STORAGE),
                    RaftOptions.MINIMAL,
                    PartitionOptions.DEFAULT);
            nodes.put(name, node);
            node.start();
            return node;
        }

        void startUntilReady(SimulatedNode machine, String name) {
            simulation.runUntil(startNode(machine, name)::isReady, TIMEOUT);
        }

        /** Returns the message with which the node goes out of service. */
        String startUntilFailure(SimulatedNode machine, String name) {
            machine.expectFailure();
            try {
                startNode(machine, name);
            } catch (IllegalStateException e) {
                assertThat(machine.getFailureMessage()).contains(e.getMessage());
            }
            simulation.runUntil(() -> !machine.isRunning(), TIMEOUT);
            machine.forbidFailure();
            return machine.getFailureMessage().orElseThrow();
        }

        private NodeConfig createConfig(SimulatedNode machine, String name, NodeRole role) {
            NodeInfo node = new NodeInfo(name, role, machine.getAddress(), machine.getAddress(), "");
            return new NodeConfig(node, metadataVoters, ClusterShape.of(6, 1, 3), 16 << 20);
        }
    }
}
