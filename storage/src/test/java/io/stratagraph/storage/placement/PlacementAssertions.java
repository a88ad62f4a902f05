package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import java.util.LongSummaryStatistics;
import java.util.function.BiPredicate;

final class PlacementAssertions {
    private PlacementAssertions() {}

    static void assertReplicasBalanced(ClusterMap map) {
        assertThat(map.partitions()).allMatch(partition -> partition.replicas().size() == map.replicaCount());
        assertEven(map, (partition, name) -> partition.replicas().contains(name));
    }

    static void assertLeadersBalanced(ClusterMap map) {
        assertEven(map, (partition, name) -> partition.replicas().getFirst().equals(name));
    }

    private static void assertEven(ClusterMap map, BiPredicate<PartitionPlacement, String> isCounted) {
        LongSummaryStatistics counts = map.getNodes(NodeRole.STORAGE).stream()
                .mapToLong(node -> map.partitions().stream()
                        .filter(partition -> isCounted.test(partition, node.name()))
                        .count())
                .summaryStatistics();
        assertThat(counts.getMax() - counts.getMin())
                .as("spread in %s", map.partitions())
                .isLessThanOrEqualTo(1);
    }
}
