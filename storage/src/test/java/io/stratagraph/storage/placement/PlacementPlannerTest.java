package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.runtime.NodeAddress;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
    private static final NodeAddress ADDRESS = new NodeAddress("node", 1);

    private static NodeInfo createNode(NodeRole role, int number, int zoneCount) {
        return new NodeInfo(role.toString() + number, role, ADDRESS, ADDRESS, "zone" + number % zoneCount);
    }

    private static ClusterMap addNodes(ClusterMap map, NodeRole role, int count, int zoneCount) {
        int firstNumber = map.getNodes(role).size() + 1;
        for (int number = firstNumber; number < firstNumber + count; number++) {
            map = map.withNode(createNode(role, number, zoneCount));
        }
        return map;
    }

    private static ClusterMap createMap(int storageCount, int indexCount, int zoneCount) {
        ClusterMap map = addNodes(ClusterMap.EMPTY, NodeRole.STORAGE, storageCount, zoneCount);
        Map<String, NodeAddress> voters = new LinkedHashMap<>();
        map.nodes().subList(0, 3).forEach(node -> voters.put(node.name(), ADDRESS));
        NodeConfig config =
                new NodeConfig(map.nodes().getFirst(), voters, ClusterShape.of(storageCount, indexCount, 3), 0);
        return InitialPlacement.placeIfComplete(addNodes(map, NodeRole.INDEX, indexCount, zoneCount), config);
    }

    /** Every move that is in progress has finished, and every node but {@code failedNodes} is up. */
    private static ClusterHealth createHealth(ClusterMap map, String... failedNodes) {
        Set<String> failed = Set.of(failedNodes);
        Set<Integer> ids = Set.copyOf(map.listGroupIds());
        Set<String> up = map.nodes().stream()
                .map(NodeInfo::name)
                .filter(name -> !failed.contains(name))
                .collect(Collectors.toSet());
        return new ClusterHealth(up, failed, ids, ids, ids);
    }

    private static ClusterMap planUntilStable(ClusterMap map, String... failedNodes) {
        for (int round = 0; round < 200; round++) {
            ClusterMap next = PlacementPlanner.planNextMap(map, createHealth(map, failedNodes), null);
            if (next.equals(map)) {
                return map;
            }
            assertThat(next.partitions())
                    .allMatch(partition -> partition.listTargets().size() == 3);
            map = next;
        }
        throw new AssertionError("The planner does not converge: " + map);
    }

    @Property(tries = 60, seed = "1")
    void movesOnlyTheReplicasThatNewNodesNeed(
            @ForAll @IntRange(min = 3, max = 60) int nodeCount, @ForAll @IntRange(min = 0, max = 8) int addedCount) {
        ClusterMap before = createMap(nodeCount, 2, 1);
        ClusterMap after = planUntilStable(addNodes(before, NodeRole.STORAGE, addedCount, 1));
        PlacementAssertions.assertReplicasBalanced(after);
        PlacementAssertions.assertLeadersBalanced(after);
        assertThat(after.partitions())
                .allSatisfy(partition -> assertThat(partition.replicas())
                        .allMatch(name -> before.findNode(name) == null
                                || before.getPlacement(partition.id())
                                        .replicas()
                                        .contains(name)));
    }

    @Property(tries = 40, seed = "1")
    void spreadsReplicasOverZonesThatAppearLater(@ForAll @IntRange(min = 3, max = 20) int nodeCount) {
        ClusterMap map = planUntilStable(addNodes(createMap(nodeCount, 2, 1), NodeRole.STORAGE, 6, 3), "storage1");
        map.listGroupIds()
                .forEach(partition -> assertThat(map.getPlacement(partition).replicas().stream()
                                .map(name -> map.findNode(name).zone())
                                .distinct())
                        .hasSize(3));
    }

    @ParameterizedTest
    @CsvSource({"3, 3", "6, 1", "12, 12", "60, 6"})
    void addedNodesLeadAsSoonAsTheirFirstReplicasHaveMoved(int nodeCount, int addedCount) {
        ClusterMap before = createMap(nodeCount, 2, 1);
        ClusterMap map = addNodes(before, NodeRole.STORAGE, addedCount, 1);
        int transferCount = 0;
        for (int round = 1; round <= 20; round++) {
            ClusterMap next = PlacementPlanner.planNextMap(map, createHealth(map), null);
            List<String> oldLeaders = listLeaders(map);
            List<String> leaders = listLeaders(next);
            transferCount += (int) IntStream.range(0, leaders.size())
                    .filter(index -> !leaders.get(index).equals(oldLeaders.get(index)))
                    .count();
            if (round == 2) {
                assertThat(leaders.stream()
                                .filter(name -> before.findNode(name) == null)
                                .distinct()
                                .count())
                        .isGreaterThanOrEqualTo(Math.ceilDiv(addedCount, 2));
            }
            map = next;
        }
        PlacementAssertions.assertLeadersBalanced(map);
        assertThat(transferCount).isLessThanOrEqualTo(2 * addedCount);
    }

    @Test
    void keepsReplicaOfFailedNodeThatHasNowhereToGo() {
        ClusterMap map = planUntilStable(createMap(3, 2, 1), "storage1", "index1");
        assertThat(map.findPlacements("storage1")).hasSize(7);
        assertThat(map.findPlacements("index1")).hasSize(1);
        assertThat(map.partitions())
                .noneMatch(partition -> partition.replicas().getFirst().equals("storage1"));
    }

    @Test
    void refusesToDecommissionTheLastRunningFrontServer() {
        ClusterMap map = decommissionNode(addNodes(createMap(3, 2, 1), NodeRole.FRONT, 2, 1), "front1", false);

        assertThatThrownBy(() -> decommissionNode(map, "front2", false))
                .hasMessageContaining("No other front server remains");
        assertThat(decommissionNode(map, "front2", true).findDecommissionState("front2"))
                .isEqualTo(Decommission.State.REMOVED);
    }

    @Test
    void keepsRetiringReplicaUntilPartitionHasSettled() {
        ClusterMap map = decommissionNode(createMap(4, 2, 1), "storage1", false);
        ClusterHealth health = createHealth(map);
        health = new ClusterHealth(health.upNodes(), Set.of(), health.ledPartitions(), Set.of(), Set.of());
        int replicaCount = map.findPlacements("storage1").size();
        for (int round = 0; round < 5; round++) {
            map = PlacementPlanner.planNextMap(map, health, null);
        }
        assertThat(map.findPlacements("storage1")).hasSize(replicaCount);
        assertThat(planUntilStable(map).findDecommissionState("storage1")).isEqualTo(Decommission.State.REMOVED);
    }

    @Test
    void placesIndexReplicasOnAddedNodesAndOffLeavingOnes() {
        ClusterMap map = planUntilStable(createMap(3, 4, 1), "index1");
        assertThat(map.shards())
                .allMatch(shard ->
                        shard.replicas().size() == 2 && !shard.replicas().contains("index1"));
        map = planUntilStable(addNodes(map, NodeRole.INDEX, 1, 1));
        assertThat(map.shards().stream().map(ShardPlacement::replicas).flatMap(List::stream))
                .containsExactlyInAnyOrder("index1", "index2", "index3", "index4", "index5");
        map = planUntilStable(decommissionNode(map, "index2", false));
        assertThat(map.shards().stream().map(ShardPlacement::replicas).flatMap(List::stream))
                .containsExactlyInAnyOrder("index1", "index3", "index4", "index5");
    }

    @Test
    void separatesTwoBusyLeadersAndThenStops() {
        ClusterMap map = planUntilStable(createMap(3, 2, 1));
        for (int round = 0; round < 2; round++) {
            ClusterMap next = PlacementPlanner.planNextMap(map, createHealth(map), id -> id % 3 == 0 ? 9000 : 1000);
            assertThat(next.equals(map)).isEqualTo(round == 1);
            map = next;
        }
        assertThat(map.getPlacement(0).replicas().getFirst())
                .isNotEqualTo(map.getPlacement(3).replicas().getFirst());
        PlacementAssertions.assertLeadersBalanced(map);
    }

    @Test
    void givesVotersOfALargeClusterOneLeadershipFewerFromTheStart() {
        ClusterMap nodes = addNodes(addNodes(ClusterMap.EMPTY, NodeRole.STORAGE, 60, 3), NodeRole.INDEX, 2, 3);
        Map<String, NodeAddress> voters = new LinkedHashMap<>();
        IntStream.rangeClosed(1, 5).forEach(number -> voters.put("storage" + number, ADDRESS));
        ClusterMap initial = InitialPlacement.placeIfComplete(
                nodes, new NodeConfig(nodes.nodes().getFirst(), voters, new ClusterShape(60, 2, 175, 3, 2), 0));

        List<String> leaders = listLeaders(initial);

        assertThat(nodes.getNodes(NodeRole.STORAGE))
                .allSatisfy(node -> assertThat(Collections.frequency(leaders, node.name()))
                        .isEqualTo(voters.containsKey(node.name()) ? 2 : 3));
        assertThat(listLeaders(planUntilStable(initial))).isEqualTo(leaders);
    }

    private static List<String> listLeaders(ClusterMap map) {
        return map.partitions().stream()
                .map(partition -> partition.listTargets().getFirst())
                .toList();
    }

    @Test
    void refusesToDeclareLastReplicaLost() {
        ClusterMap map = planUntilStable(createMap(3, 2, 1));
        assertThatThrownBy(() -> Decommissions.decommissionNode(
                        map, "storage3", true, name -> createStatus(map, name.equals("storage3"))))
                .hasMessageContaining("last replica");
    }

    @Test
    void postponesDeclaringNodeLostUntilAnotherReplicaReports() {
        assertThatThrownBy(() -> Decommissions.decommissionNode(
                        planUntilStable(createMap(3, 2, 1)), "storage1", true, _ -> null))
                .hasMessageStartingWith("RETRYABLE: node=storage1 may hold the last replica");
    }

    private static ClusterMap decommissionNode(ClusterMap map, String nodeName, boolean isDown) {
        return Decommissions.decommissionNode(map, nodeName, isDown, _ -> createStatus(map, true));
    }

    /** Reports a replica of every partition. */
    private static NodeStatus createStatus(ClusterMap map, boolean isLeader) {
        List<NodeStatus.Replica> replicas = map.partitions().stream()
                .map(partition -> new NodeStatus.Replica(partition.id(), isLeader, true, false, 0))
                .toList();
        return new NodeStatus(true, replicas, 0, List.of());
    }
}
