package io.stratagraph.protocol.cluster;

import io.stratagraph.model.Slots;
import io.stratagraph.model.schema.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the metadata partition: membership, placement and schema.
 *
 * @param version grows by one with each change
 * @param replicaCount the intended number of storage replicas per partition
 * @param metadataReplicas the nodes that must run a replica of the metadata partition
 * @param partitions indexed by partition id; empty until the first placement
 * @param shards indexed by shard id
 */
public record ClusterMap(
        long version,
        int replicaCount,
        List<NodeInfo> nodes,
        List<String> metadataReplicas,
        List<PartitionPlacement> partitions,
        List<ShardPlacement> shards,
        Schema schema) {
    public static final int METADATA_PARTITION = -1;

    public static final ClusterMap EMPTY =
            new ClusterMap(0, 0, List.of(), List.of(), List.of(), List.of(), Schema.EMPTY);

    public boolean isPlaced() {
        return !partitions.isEmpty();
    }

    public int getPartitionCount() {
        return partitions.size();
    }

    public int getPartitionOfSlot(int slot) {
        return Slots.getPartition(slot, partitions.size());
    }

    public @Nullable NodeInfo findNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    public List<NodeInfo> getNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public ClusterMap withVersion(long newVersion) {
        return new ClusterMap(newVersion, replicaCount, nodes, metadataReplicas, partitions, shards, schema);
    }

    public ClusterMap withSchema(Schema newSchema) {
        return new ClusterMap(version, replicaCount, nodes, metadataReplicas, partitions, shards, newSchema);
    }

    /** Adds {@code node}, or replaces the node of the same name. */
    public ClusterMap withNode(NodeInfo node) {
        List<NodeInfo> newNodes = new ArrayList<>(nodes);
        newNodes.removeIf(other -> other.name().equals(node.name()));
        newNodes.add(node);
        // Shorter names first, so that storage2 precedes storage10.
        newNodes.sort(Comparator.comparing(NodeInfo::role)
                .thenComparingInt(other -> other.name().length())
                .thenComparing(NodeInfo::name));
        return new ClusterMap(version, replicaCount, newNodes, metadataReplicas, partitions, shards, schema);
    }
}
