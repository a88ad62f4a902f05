package io.stratagraph.storage.placement;

import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the index shards by more of them when index nodes were added. The new shards are built from storage as standby
 * shards, exchanged with the serving ones in one change of the map, and then the old ones are dropped. Performs no I/O.
 */
final class ShardPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(ShardPlanner.class);

    private ShardPlanner() {}

    /**
     * Returns {@code map} after the next step, if one is due.
     *
     * @param isMapStable whether the map has not changed for some seconds: no more nodes are joining, and searches on replaced shards have had time to end
     * @param currentNodes the nodes whose last heartbeat was made under {@code map}, and so under its schema
     */
    static ClusterMap planNextMap(
            ClusterMap map, ClusterHealth health, boolean isMapStable, Predicate<String> currentNodes) {
        List<ShardPlacement> standby = map.standbyShards();
        if (standby.isEmpty()) {
            return isMapStable ? startBuild(map, health) : map;
        }
        if (standby.stream()
                .flatMap(shard -> shard.replicas().stream())
                .anyMatch(name -> health.failedNodes().contains(name) || map.findDecommissionState(name) != null)) {
            LOG.info("Dropping standbyShards={}: one of their nodes has failed or is decommissioned", standby);
            return map.withShards(map.shards(), List.of());
        }
        if (!map.isBuildingShards()) {
            return isMapStable ? map.withShards(map.shards(), List.of()) : map;
        }
        // A new index becomes ready when the serving shards have built it, which says nothing about the standby ones.
        if (map.schema().indexes().stream().anyMatch(IndexDefinition::isBuilding)
                || !standby.stream()
                        .allMatch(shard -> health.settledShards().contains(shard.id())
                                && shard.replicas().stream().allMatch(currentNodes))) {
            return map;
        }
        LOG.info("Switching searches to shards={}: all of their replicas are ready", standby);
        return map.withShards(standby, map.shards());
    }

    /** Waits while a node is briefly down, and while a failed zone would make replicas share the remaining ones. */
    private static ClusterMap startBuild(ClusterMap map, ClusterHealth health) {
        List<NodeInfo> members = map.getNodes(NodeRole.INDEX).stream()
                .filter(node -> map.findDecommissionState(node.name()) == null)
                .toList();
        List<NodeInfo> nodes = members.stream()
                .filter(node -> !health.failedNodes().contains(node.name()))
                .toList();
        List<ShardPlacement> shards = InitialPlacement.placeShards(
                nodes,
                map.slots().listServingPartitions(),
                map.indexReplicaCount(),
                map.shards().getLast().id() + 1);
        if (shards.size() <= map.shards().size()
                || !nodes.stream().allMatch(node -> health.upNodes().contains(node.name()))
                || countZones(nodes) < Math.min(countZones(members), map.indexReplicaCount())) {
            return map;
        }
        LOG.info("Building shards={} for indexNodeCount={}", shards, nodes.size());
        return map.withShards(map.shards(), shards);
    }

    private static long countZones(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::zone).distinct().count();
    }
}
