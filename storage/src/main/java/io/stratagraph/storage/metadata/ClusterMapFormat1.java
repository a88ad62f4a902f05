package io.stratagraph.storage.metadata;

import io.stratagraph.model.ClusterId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.util.List;

/** The layout in which release 0.1.0 stored a {@link ClusterMap}. It is only read, and must not change. */
record ClusterMapFormat1(
        long version,
        int replicaCount,
        int indexReplicaCount,
        List<NodeInfo> nodes,
        List<Decommission> decommissions,
        Partition metadata,
        List<Partition> partitions,
        List<Shard> shards,
        Schema schema) {
    record Partition(int id, List<String> initialVoters, List<String> replicas, List<String> retiring) {
        PartitionPlacement toPlacement() {
            return new PartitionPlacement(id, initialVoters, replicas, retiring);
        }
    }

    record Shard(int id, List<Integer> partitions, List<String> replicas, List<String> retiring) {
        ShardPlacement toPlacement() {
            return new ShardPlacement(id, partitions, replicas, retiring);
        }
    }

    ClusterMap toClusterMap() {
        return new ClusterMap(
                version,
                ClusterId.UNASSIGNED,
                FeatureVersion.INITIAL,
                Recovery.INITIAL,
                replicaCount,
                indexReplicaCount,
                nodes,
                decommissions,
                List.of(),
                metadata.toPlacement(),
                partitions.stream().map(Partition::toPlacement).toList(),
                SlotTable.divideEvenly(partitions.size()),
                shards.stream().map(Shard::toPlacement).toList(),
                List.of(),
                schema);
    }
}
