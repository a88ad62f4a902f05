package io.stratagraph.protocol.cluster;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.VersionRange;
import io.stratagraph.runtime.NodeAddress;
import java.util.Map;

/**
 * What a node knows before it has reached the cluster.
 *
 * @param metadataVoters the initial voters of the metadata partition by name, in the same order on every node
 * @param shape used only by a metadata leader, and only to create the first placement
 * @param cacheBytes the memory for this node's own caches and buffers, apart from those of the state store
 * @param featureVersions the feature versions that the node supports; the simulator narrows them to model an older release
 * @param initialSlots the partitions of the first placement; the simulator draws tables that otherwise arise only from splits
 */
public record NodeConfig(
        NodeInfo node,
        Map<String, NodeAddress> metadataVoters,
        ClusterShape shape,
        long cacheBytes,
        VersionRange featureVersions,
        SlotTable initialSlots) {
    public NodeConfig(
            NodeInfo node,
            Map<String, NodeAddress> metadataVoters,
            ClusterShape shape,
            long cacheBytes,
            VersionRange featureVersions) {
        this(node, metadataVoters, shape, cacheBytes, featureVersions, SlotTable.divideEvenly(shape.partitionCount()));
    }

    public NodeConfig(NodeInfo node, Map<String, NodeAddress> metadataVoters, ClusterShape shape, long cacheBytes) {
        this(node, metadataVoters, shape, cacheBytes, FeatureVersion.SUPPORTED);
    }

    public String name() {
        return node.name();
    }

    public NodeAddress address() {
        return node.address();
    }
}
