package io.stratagraph.storage.placement;

import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Places the partitions and index shards of a new cluster. */
public final class InitialPlacement {
    private InitialPlacement() {}

    /** Returns {@code map} with partitions and shards once enough nodes have registered, and otherwise unchanged. */
    public static ClusterMap placeIfComplete(ClusterMap map, NodeConfig config) {
        ClusterShape shape = config.shape();
        List<NodeInfo> storageNodes = interleaveZones(map.getNodes(NodeRole.STORAGE));

        if (map.isPlaced()
                || config.metadataVoters().keySet().stream().anyMatch(name -> map.findNode(name) == null)
                || storageNodes.size() < shape.storageNodeCount()
                || map.getNodes(NodeRole.INDEX).size() < shape.indexNodeCount()) {
            return map;
        }
        int[] positions = listPositions(storageNodes, config);
        SlotTable slots = config.initialSlots();
        List<PartitionPlacement> partitions = IntStream.range(0, positions.length)
                .mapToObj(index -> {
                    List<String> replicas =
                            choosePartitionReplicas(storageNodes, positions[index], shape.replicaCount());
                    return new PartitionPlacement(
                            slots.getEntries().get(index).partition(), replicas, replicas, List.of());
                })
                .toList();
        List<ShardPlacement> shards =
                placeShards(map.getNodes(NodeRole.INDEX), slots.listServingPartitions(), shape.indexReplicaCount(), 0);
        return map.withReplicaCounts(shape.replicaCount(), shape.indexReplicaCount())
                .withSlots(slots)
                .withPlacements(
                        new PartitionPlacement(
                                ClusterMap.METADATA_PARTITION,
                                List.of(),
                                List.copyOf(config.metadataVoters().keySet()),
                                List.of()),
                        partitions,
                        shards);
    }

    static int computeShardCount(int nodeCount, int partitionCount, int replicaCount) {
        return Math.min(nodeCount / replicaCount, partitionCount);
    }

    /** Divides {@code partitions} into as many shards as {@code nodes} can hold, with ids from {@code firstId}. */
    static List<ShardPlacement> placeShards(
            List<NodeInfo> nodes, List<Integer> partitions, int replicaCount, int firstId) {
        List<NodeInfo> orderedNodes = interleaveZones(nodes);
        int shardCount = computeShardCount(nodes.size(), partitions.size(), replicaCount);
        return IntStream.range(0, shardCount)
                .mapToObj(index -> new ShardPlacement(
                        firstId + index,
                        IntStream.range(0, partitions.size())
                                .filter(position -> position % shardCount == index)
                                .mapToObj(partitions::get)
                                .toList(),
                        chooseReplicas(rotateNodes(orderedNodes, index * replicaCount), replicaCount),
                        List.of()))
                .toList();
    }

    /**
     * Returns each partition's position in a round robin over {@code nodes}. If the rounds are incomplete, the metadata voters of a
     * large cluster skip the first one.
     */
    private static int[] listPositions(List<NodeInfo> nodes, NodeConfig config) {
        int partitionCount = config.initialSlots().getEntries().size();
        List<Integer> skippedPositions = IntStream.range(0, nodes.size())
                .filter(index ->
                        config.metadataVoters().containsKey(nodes.get(index).name()))
                .limit(
                        ClusterShape.hasFewerLeadersOnVoters(nodes.size())
                                ? Math.floorMod(-partitionCount, nodes.size())
                                : 0)
                .boxed()
                .toList();
        return IntStream.range(0, partitionCount + skippedPositions.size())
                .filter(position -> !skippedPositions.contains(position))
                .toArray();
    }

    /**
     * The first replica leads, and the second succeeds it. The partitions that one node leads get different successors as far
     * as the node count allows, so that its failure adds little load to each.
     */
    private static List<String> choosePartitionReplicas(List<NodeInfo> nodes, int position, int replicaCount) {
        int round = position / nodes.size();
        List<NodeInfo> candidates = rotateNodes(nodes, position);
        int skippedCount = round / 2 % (nodes.size() / replicaCount) * replicaCount;
        Collections.rotate(candidates.subList(1, candidates.size()), -skippedCount);
        List<String> replicas = chooseReplicas(candidates, replicaCount);
        if (round % 2 == 1) {
            Collections.reverse(replicas.subList(1, replicas.size()));
        }
        return replicas;
    }

    private static List<NodeInfo> rotateNodes(List<NodeInfo> nodes, int firstIndex) {
        List<NodeInfo> rotated = new ArrayList<>(nodes);
        Collections.rotate(rotated, -firstIndex);
        return rotated;
    }

    /** Removes nodes from the start of {@code candidates}, preferring the zones that hold the fewest replicas so far. */
    private static List<String> chooseReplicas(List<NodeInfo> candidates, int replicaCount) {
        List<String> replicas = new ArrayList<>();
        List<String> zones = new ArrayList<>();
        while (replicas.size() < replicaCount) {
            NodeInfo next = Collections.min(
                    candidates, Comparator.comparingInt(node -> Collections.frequency(zones, node.zone())));
            candidates.remove(next);
            replicas.add(next.name());
            zones.add(next.zone());
        }
        return replicas;
    }

    /** Orders nodes so that consecutive ones are in different zones where possible. */
    private static List<NodeInfo> interleaveZones(List<NodeInfo> nodes) {
        Map<String, Integer> countByZone = new HashMap<>();
        Map<String, Integer> rankByName = new HashMap<>();
        nodes.forEach(node -> rankByName.put(node.name(), countByZone.merge(node.zone(), 1, Integer::sum)));
        return nodes.stream()
                .sorted(Comparator.<NodeInfo>comparingInt(node -> rankByName.getOrDefault(node.name(), 0))
                        .thenComparing(NodeInfo::zone))
                .toList();
    }
}
