package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.StorageNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The operator's procedures under a write load. Each test ends by reading every acknowledged vertex. */
@Tag("slow")
class PlacementSimulationTest {
    private static final String STORE_NAME = "state";

    private final List<String> drainedNames = new ArrayList<>();
    private ElasticCluster cluster;

    @AfterEach
    void checkAcknowledgedWrites() {
        cluster.assertAcknowledgedVerticesExist();
    }

    @Test
    void growsFromSixToNineNodesAndBack() {
        cluster = new ElasticCluster(1, 6, 3);
        List<String> added = List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());
        cluster.waitUntilSettled();
        assertBalanced();
        cluster.decommission(added.toArray(String[]::new));
        cluster.waitUntilSettled();
        assertBalanced();
        assertThat(cluster.getMap().getNodes(NodeRole.STORAGE)).hasSize(6);
        assertThat(cluster.machines.get("storage9").getFailureMessage())
                .contains(Decommission.describeRefusal("storage9"));
        assertThat(cluster.takeLongestCommitGap()).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void rebuildsReplicasOfSilentNodeAndRefillsItWhenItReturns() {
        cluster = new ElasticCluster(2, 4, 3);
        cluster.machines.get("storage1").crash();
        cluster.waitUntilSettled();
        assertThat(cluster.getMap().findPlacements("storage1")).isEmpty();
        cluster.startNode("storage1");
        cluster.simulation.runUntil(
                () -> !cluster.getMap().findPlacements("storage1").isEmpty());
        cluster.waitUntilSettled();
        assertBalanced();
    }

    @Test
    void restartsEveryNodeWithoutMovingReplicasOrStallingWrites() {
        cluster = new ElasticCluster(3, 4, 3);
        ClusterMap map = cluster.getMap();
        for (String name : cluster.machines.keySet()) {
            cluster.simulation.await(cluster.storageNodes.get(name).handOffLeadership());
            assertThat(cluster.storageNodes.get(name).getRaftHost().getGroups()).noneMatch(RaftGroup::isLeader);
            cluster.machines.get(name).kill();
            cluster.simulation.runFor(Duration.ofSeconds(2));
            cluster.startNode(name);
            cluster.waitUntilReady(name);
        }
        cluster.waitUntilSettled();
        assertThat(cluster.getMap()).isEqualTo(map);
        assertThat(cluster.takeLongestCommitGap()).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void spreadsLeadershipsOfStoppingNode() {
        cluster = new ElasticCluster(11, 3, 3);

        cluster.simulation.await(cluster.storageNodes.get("storage1").handOffLeadership());

        assertThat(countLedPartitions("storage2")).isEqualTo(3);
        assertThat(countLedPartitions("storage3")).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"storage2, true", "storage3, true", "storage2, false", "storage3, false"})
    void givesNoLeadershipToNodeThatWarmsUp(String coldName, boolean isGraceful) {
        cluster = new ElasticCluster(12, 3, 3);
        cluster.simulation.await(cluster.storageNodes.get(coldName).handOffLeadership());
        cluster.machines.get(coldName).kill();
        cluster.startNode(coldName);
        cluster.storageNodes.get(coldName).setWarm(false);
        cluster.simulation.runFor(Duration.ofSeconds(20));

        if (isGraceful) {
            cluster.simulation.await(cluster.storageNodes.get("storage1").handOffLeadership());
        }
        cluster.machines.get("storage1").kill();
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(countLedPartitions(coldName)).isZero();
        assertThat(cluster.takeLongestCommitGap()).isLessThan(Duration.ofSeconds(1));

        cluster.storageNodes.get(coldName).setCompiling(true);
        cluster.storageNodes.get(coldName).setWarm(true);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(countLedPartitions(coldName)).isZero();

        cluster.storageNodes.get(coldName).setCompiling(false);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(countLedPartitions(coldName)).isOne();
        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(countLedPartitions(coldName)).isGreaterThanOrEqualTo(2);
    }

    private long countLedPartitions(String name) {
        return cluster.storageNodes.get(name).getRaftHost().getGroups().stream()
                .filter(group -> group.getGroupId() != ClusterMap.METADATA_PARTITION && group.isLeader())
                .count();
    }

    @Test
    void passesNoLeadershipBetweenNodesThatStopTogether() {
        cluster = new ElasticCluster(10, 3, 3);
        RaftGroup group = cluster.storageNodes.get("storage1").getRaftHost().getGroup(0);
        long term = group.getTerm();
        cluster.simulation.await(Futures.collectAll(cluster.storageNodes.values().stream()
                .map(StorageNode::handOffLeadership)
                .toList()));
        assertThat(group.getTerm()).isEqualTo(term);
    }

    @Test
    void refusesToDrainWithoutSpareNode() {
        cluster = new ElasticCluster(4, 3, 3);
        assertThatThrownBy(() -> cluster.decommission("storage1")).hasMessageContaining("Only 2 other storage nodes");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getMap().decommissions()).isEmpty();
    }

    @Test
    void declaresNodeLostWhileMetadataPartitionWaitsForIt() {
        cluster = new ElasticCluster(5, 4, 3);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.machines.values().forEach(SimulatedNode::crash);
        List.of("storage2", "storage3", "storage4").forEach(cluster::startNode);
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.takeLongestCommitGap()).isGreaterThan(Duration.ofSeconds(19));
        cluster.decommission("storage1");
        cluster.waitUntilSettled();
    }

    @Test
    void declaresNodeLostThatDiedJustBeforeItsDecommission() {
        cluster = new ElasticCluster(5, 6, 3);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.machines.get("storage6").crash();
        assertThat(cluster.simulation
                        .await(cluster.view.decommissionNode("storage6"))
                        .state())
                .isEqualTo(Decommission.State.LOST);
        cluster.decommission("storage6");
        cluster.waitUntilSettled();
    }

    @Test
    void refusesToDeclareOnlyVoterLostWhileItsReplacementIsLearner() {
        cluster = new ElasticCluster(11, 4, 1);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.requestDecommission("storage4");
        cluster.machines.get("storage4").crash();
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getMap().partitions())
                .filteredOn(partition -> partition.replicas().contains("storage4"))
                .isNotEmpty()
                .allMatch(partition -> partition.replicas().size() == 2);

        assertThat(cluster.pollRecovery(List.of("storage4"), List.of()).outages())
                .isNotEmpty()
                .allMatch(outage -> outage.describeWithAdvice().contains("holds the last replica"));
        assertThatThrownBy(() -> cluster.simulation.await(cluster.view.decommissionNode("storage4")))
                .hasMessageContaining("may hold the last replica");

        cluster.startNode("storage4");
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.decommission("storage4");
        cluster.waitUntilSettled();
    }

    @Test
    void deletesStateThatInterruptedRemovalLeftBehind() {
        cluster = new ElasticCluster(12, 4, 3);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        int partition = cluster.getMap().partitions().stream()
                .filter(placement -> !placement.replicas().contains("storage4"))
                .findFirst()
                .orElseThrow()
                .id();
        byte[] headerKey = {1, 0, (byte) partition, 0};
        SimulatedNode machine = cluster.machines.get("storage4");
        machine.kill();
        KeyValueStore store = machine.start().openStore(STORE_NAME);
        store.write(new WriteBatch().put(headerKey, new byte[] {1}));
        cluster.simulation.await(store.flush());
        machine.kill();

        cluster.startNode("storage4");
        cluster.waitUntilReady("storage4");
        cluster.simulation.runFor(Duration.ofSeconds(1));

        machine.kill();
        assertThat(machine.start().openStore(STORE_NAME).get(headerKey)).isNull();
        machine.kill();
        cluster.startNode("storage4");
        cluster.waitUntilSettled();
    }

    @Test
    void recoversFromLossOfMajorityWhenBothNodesAreDeclaredLost() {
        cluster = new ElasticCluster(6, 5, 3);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.machines.get("storage1").crash();
        cluster.machines.get("storage2").crash();
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.acceptDataLoss("storage1", "storage2");
        cluster.decommission("storage1", "storage2");
        cluster.waitUntilSettled();
    }

    @Test
    void findsMetadataPartitionAfterItLeftItsInitialVoters() {
        cluster = new ElasticCluster(7, 6, 3);
        cluster.decommission("storage1", "storage2");
        cluster.machines.get("storage3").crash();
        cluster.waitUntilSettled();
        assertThat(cluster.getMap().metadata().replicas())
                .containsExactlyInAnyOrder("storage4", "storage5", "storage6");
        List<String> remaining = List.of("storage3", "storage4", "storage5", "storage6");
        remaining.forEach(name -> cluster.machines.get(name).crash());
        remaining.forEach(cluster::startNode);
        cluster.simulation.await(cluster.createView("front2").getTimestamp());
        cluster.waitUntilSettled();
    }

    @Test
    void rejoinsLastConfiguredVoterFromEmptyDisk() {
        cluster = new ElasticCluster(9, 5, 3);
        cluster.decommission("storage1", "storage2");
        cluster.waitUntilSettled();
        cluster.machines.get("storage3").crash();
        cluster.machines.get("storage3").wipeDisk();
        cluster.startNode("storage3");
        cluster.waitUntilReady("storage3");
    }

    @Test
    void growsMetadataPartitionToFiveVotersAtTenNodes() {
        cluster = new ElasticCluster(8, 9, 3);
        cluster.addNode();
        cluster.waitUntilSettled();
        assertThat(cluster.getMap().metadata().replicas()).hasSize(5);
    }

    static LongStream getSeeds() {
        long firstSeed = Long.getLong("firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 4));
    }

    /** Faults hit moves in progress. One node at a time loses data, and is ready again before the next. */
    @ParameterizedTest(name = "-DfirstSeed={0} -DseedCount=1")
    @MethodSource("getSeeds")
    void convergesAfterFaultsDuringMoves(long seed) {
        int replicaCount = seed % 4 == 0 ? 5 : 3;
        cluster = new ElasticCluster(seed, replicaCount + 1, replicaCount);
        RandomGenerator random = cluster.simulation.getRandom();
        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withFaults(0.005, 0.02, 0.02));
        for (int round = 0; round < 8; round++) {
            List<String> staying = listStayingNodes();
            String drained = staying.get(random.nextInt(staying.size()));
            // A node that is configured as a metadata voter must remain, or new nodes cannot find the cluster.
            if (random.nextBoolean() && staying.size() > replicaCount && !drained.equals("storage1")) {
                cluster.requestDecommission(drained);
                drainedNames.add(drained);
            } else {
                cluster.addNode();
            }
            cluster.simulation.runFor(Duration.ofMillis(random.nextInt(3_000)));
            staying = listStayingNodes();
            injectFault(staying.get(random.nextInt(staying.size())), random);
        }
        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
        cluster.waitUntilSettled();
        assertThat(cluster.getMap().decommissions())
                .allMatch(decommission -> decommission.state() == Decommission.State.REMOVED);
        assertBalanced();
    }

    private void injectFault(String name, RandomGenerator random) {
        SimulatedNode machine = cluster.machines.get(name);
        int fault = random.nextInt(5);
        switch (fault) {
            case 0 -> machine.pause();
            case 1 -> cluster.simulation.getNetwork().isolate(machine);
            case 2 -> machine.kill();
            default -> machine.crash();
        }
        cluster.simulation.runFor(Duration.ofMillis(random.nextLong(ElasticCluster.REBUILD_DELAY.toMillis() * 3 / 2)));
        cluster.simulation.getNetwork().heal();
        machine.resume();
        if (fault == 4 && !name.equals("storage1")) {
            machine.wipeDisk();
        }
        if (!machine.isRunning()) {
            cluster.startNode(name);
        }
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.waitUntilReady(name);
    }

    private List<String> listStayingNodes() {
        return cluster.getMap().getNodes(NodeRole.STORAGE).stream()
                .map(NodeInfo::name)
                .filter(name -> !drainedNames.contains(name))
                .toList();
    }

    private void assertBalanced() {
        PlacementAssertions.assertReplicasBalanced(cluster.getMap());
        PlacementAssertions.assertLeadersBalanced(cluster.getMap());
    }
}
