package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.NodeAddress;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class InitialPlacementTest {
    private static final int ZONE_COUNT = 3;

    @Property(seed = "1", tries = 50)
    void spreadsReplicasOverZonesAndLeadersOverNodes(
            @ForAll @IntRange(min = 1, max = 20) int nodesPerZone, @ForAll @IntRange(min = 2, max = 9) int indexCount) {
        int storageCount = nodesPerZone * ZONE_COUNT;
        ClusterMap map = createPlacement(ClusterShape.of(storageCount, indexCount, 3), storageCount, nodesPerZone);

        assertThat(map.partitions())
                .hasSize(2 * storageCount)
                .allSatisfy(partition -> assertThat(partition.replicas().stream()
                                .map(name -> map.findNode(name).zone()))
                        .hasSize(3)
                        .doesNotHaveDuplicates());
        assertThat(map.partitions().stream()
                        .collect(Collectors.groupingBy(
                                partition -> partition.replicas().getFirst(), Collectors.counting()))
                        .values())
                .containsOnly(2L);
        assertThat(map.shards().stream().flatMap(shard -> shard.partitions().stream()))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 2 * storageCount).boxed().toList());
        assertThat(map.shards().stream().flatMap(shard -> shard.replicas().stream()))
                .doesNotHaveDuplicates();
    }

    @Property(seed = "1", tries = 20)
    void givesThePartitionsOfOneLeaderDifferentSuccessors(@ForAll @IntRange(min = 3, max = 60) int storageCount) {
        ClusterMap map = createPlacement(
                new ClusterShape(storageCount, 2, (storageCount < 6 ? 2 : 4) * storageCount, 3, 2),
                storageCount,
                storageCount);
        assertThat(map.partitions().stream()
                        .flatMap(partition -> partition.replicas().stream())
                        .collect(Collectors.groupingBy(name -> name, Collectors.counting()))
                        .values())
                .containsOnly(storageCount < 6 ? 6L : 12L);

        assertThat(map.partitions())
                .map(partition -> partition.replicas().subList(0, 2))
                .doesNotHaveDuplicates();
    }

    @Test
    void waitsForEveryNodeOfTheShape() {
        assertThat(createPlacement(ClusterShape.of(4, 2, 3), 3, 1).isPlaced()).isFalse();
    }

    private static ClusterMap createPlacement(ClusterShape shape, int registeredStorageCount, int nodesPerZone) {
        ClusterMap map = ClusterMap.EMPTY;
        for (int number = 0; number < registeredStorageCount; number++) {
            map = map.withNode(createNode(NodeRole.STORAGE, number, "zone" + number / nodesPerZone));
        }
        for (int number = 0; number < shape.indexNodeCount(); number++) {
            map = map.withNode(createNode(NodeRole.INDEX, number, ""));
        }
        NodeInfo leader = map.nodes().getFirst();
        return InitialPlacement.placeIfComplete(
                map, new NodeConfig(leader, Map.of(leader.name(), leader.address()), shape, 0));
    }

    private static NodeInfo createNode(NodeRole role, int number, String zone) {
        NodeAddress address = new NodeAddress(role.toString() + number, 1);
        return new NodeInfo(address.host(), role, address, address, zone);
    }
}
