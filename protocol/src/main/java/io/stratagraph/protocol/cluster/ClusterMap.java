package io.stratagraph.protocol.cluster;

import io.stratagraph.model.ClusterId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.schema.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the metadata partition: membership, placement and schema.
 *
 * @param version grows with each change
 * @param clusterId assigned together with the first placement
 * @param featureVersion the formats that nodes may write
 * @param replicaCount the intended number of storage replicas per partition
 * @param indexReplicaCount the least intended number of replicas per index shard
 * @param slowNodes the storage nodes that lead nothing for now, because their network or disk is slow
 * @param metadata the placement of the metadata partition
 * @param partitions the Raft groups of all states in id order; empty until the first placement. The graph is in those of {@link
 *     #listServingPartitions}, and an id is no index into either list
 * @param slots has the range and the state of each of {@code partitions}
 * @param shards the index shards that searches use, with consecutive ids
 * @param standbyShards empty, or a second set of shards for all partitions: with higher ids while it is built to replace
 *     {@code shards}, and with lower ids while it serves the searches that began before that
 */
public record ClusterMap(
        long version,
        ClusterId clusterId,
        FeatureVersion featureVersion,
        Recovery recovery,
        int replicaCount,
        int indexReplicaCount,
        List<NodeInfo> nodes,
        List<Decommission> decommissions,
        List<String> slowNodes,
        PartitionPlacement metadata,
        List<PartitionPlacement> partitions,
        SlotTable slots,
        List<ShardPlacement> shards,
        List<ShardPlacement> standbyShards,
        Schema schema) {
    public static final int METADATA_PARTITION = -1;

    public static final ClusterMap EMPTY = new ClusterMap(
            0,
            ClusterId.UNASSIGNED,
            FeatureVersion.INITIAL,
            Recovery.INITIAL,
            0,
            0,
            List.of(),
            List.of(),
            List.of(),
            new PartitionPlacement(METADATA_PARTITION, List.of(), List.of(), List.of()),
            List.of(),
            SlotTable.EMPTY,
            List.of(),
            List.of(),
            Schema.EMPTY);

    public boolean isPlaced() {
        return !partitions.isEmpty();
    }

    /** Returns the later of two confirmed maps. */
    public static ClusterMap chooseNewer(ClusterMap first, ClusterMap second) {
        return second.isNewerThan(first.recovery.epoch(), first.version) ? second : first;
    }

    /** Versions can repeat after a loss, so the recovery epoch decides first. */
    public boolean isNewerThan(long otherEpoch, long otherVersion) {
        return recovery.epoch() == otherEpoch ? version > otherVersion : recovery.epoch() > otherEpoch;
    }

    /** Returns the partitions that own the slots, in slot order. */
    public List<PartitionPlacement> listServingPartitions() {
        return slots.listServingPartitions().stream().map(this::getPlacement).toList();
    }

    /** Returns the serving and the retired partitions in id order. The cluster needs no incoming one: its split can be cancelled. */
    public List<PartitionPlacement> listRequiredPartitions() {
        return partitions.stream()
                .filter(placement -> !slots.hasState(placement.id(), SlotTable.State.INCOMING))
                .toList();
    }

    /** Returns the ids of the metadata partition and of {@link #listRequiredPartitions}. */
    public List<Integer> listGroupIds() {
        return Stream.concat(Stream.of(metadata), listRequiredPartitions().stream())
                .map(PartitionPlacement::id)
                .toList();
    }

    public int getPartitionOfSlot(int slot) {
        return slots.getPartition(slot);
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

    /** Returns the placement of a data partition or of the metadata partition. */
    public PartitionPlacement getPlacement(int partition) {
        PartitionPlacement placement = findPlacement(partition);
        if (placement == null) {
            throw new IllegalArgumentException(
                    "The cluster map of version=%d has no partition=%d".formatted(version, partition));
        }
        return placement;
    }

    /** Returns null for a partition that is deleted, or newer than this map. */
    public @Nullable PartitionPlacement findPlacement(int partition) {
        if (partition == METADATA_PARTITION) {
            return metadata;
        }
        int index = Collections.binarySearch(
                partitions,
                new PartitionPlacement(partition, List.of(), List.of(), List.of()),
                Comparator.comparingInt(PartitionPlacement::id));
        return index < 0 ? null : partitions.get(index);
    }

    /** Returns the nodes that run a replica of {@code partition}; none if the map lacks it. */
    public List<String> listReplicas(int partition) {
        PartitionPlacement placement = findPlacement(partition);
        return placement == null ? List.of() : placement.replicas();
    }

    /** Returns the serving and the standby shards. */
    public List<ShardPlacement> listAllShards() {
        return standbyShards.isEmpty()
                ? shards
                : Stream.concat(shards.stream(), standbyShards.stream()).toList();
    }

    public @Nullable ShardPlacement findShard(int shardId) {
        // Each search asks for a serving shard, and their ids are consecutive.
        int index = shards.isEmpty() ? -1 : shardId - shards.getFirst().id();
        if (index >= 0 && index < shards.size() && shards.get(index).id() == shardId) {
            return shards.get(index);
        }
        for (ShardPlacement shard : listAllShards()) {
            if (shard.id() == shardId) {
                return shard;
            }
        }
        return null;
    }

    /** Returns whether the standby shards are meant to replace the serving ones. */
    public boolean isBuildingShards() {
        return !standbyShards.isEmpty()
                && standbyShards.getFirst().id() > shards.getFirst().id();
    }

    /** Returns the placements that have a replica on {@code nodeName}. */
    public List<Placement> findPlacements(String nodeName) {
        return Stream.of(List.of(metadata), partitions, shards, standbyShards)
                .<Placement>flatMap(List::stream)
                .filter(placement -> placement.replicas().contains(nodeName))
                .toList();
    }

    /** Returns null for a node that the operator has not decommissioned. */
    public Decommission.@Nullable State findDecommissionState(String nodeName) {
        return decommissions.stream()
                .filter(decommission -> decommission.nodeName().equals(nodeName))
                .map(Decommission::state)
                .findFirst()
                .orElse(null);
    }

    /** Returns the nodes that are lost or removed. */
    public List<String> listDecommissionedNames() {
        return decommissions.stream()
                .filter(decommission -> decommission.state() != Decommission.State.DRAINING)
                .map(Decommission::nodeName)
                .toList();
    }

    /** Returns how many of {@code targets}, apart from {@code excluded}, are in the zone of {@code nodeName}. */
    public int countZonePeers(List<String> targets, String nodeName, @Nullable String excluded) {
        String zone = getZone(nodeName);
        return (int) targets.stream()
                .filter(other -> !other.equals(excluded) && getZone(other).equals(zone))
                .count();
    }

    /** Returns whether a replica shares its zone with no more of {@code targets} on {@code target} than on {@code source}. */
    public boolean keepsZoneSpread(List<String> targets, String source, String target) {
        return countZonePeers(targets, target, source) <= countZonePeers(targets, source, source);
    }

    public ClusterMap withShards(List<ShardPlacement> newShards, List<ShardPlacement> newStandbyShards) {
        return copy(fields -> {
            fields.shards = newShards;
            fields.standbyShards = newStandbyShards;
        });
    }

    public ClusterMap withSlowNodes(List<String> newSlowNodes) {
        return copy(fields -> fields.slowNodes = newSlowNodes);
    }

    public ClusterMap withVersion(long newVersion) {
        return copy(fields -> fields.version = newVersion);
    }

    public ClusterMap withSchema(Schema newSchema) {
        return copy(fields -> fields.schema = newSchema);
    }

    public ClusterMap withSlots(SlotTable newSlots) {
        return copy(fields -> fields.slots = newSlots);
    }

    public ClusterMap withClusterId(ClusterId newClusterId) {
        return copy(fields -> fields.clusterId = newClusterId);
    }

    public ClusterMap withFeatureVersion(FeatureVersion newFeatureVersion) {
        return copy(fields -> fields.featureVersion = newFeatureVersion);
    }

    public ClusterMap withRecovery(Recovery newRecovery) {
        return copy(fields -> fields.recovery = newRecovery);
    }

    public ClusterMap withReplicaCounts(int newReplicaCount, int newIndexReplicaCount) {
        return copy(fields -> {
            fields.replicaCount = newReplicaCount;
            fields.indexReplicaCount = newIndexReplicaCount;
        });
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
        return withMembers(newNodes, decommissions);
    }

    /** Records the state of a decommission. A removed node leaves {@link #nodes}. */
    public ClusterMap withDecommission(String nodeName, Decommission.State state) {
        List<Decommission> newDecommissions = new ArrayList<>(decommissions);
        newDecommissions.removeIf(other -> other.nodeName().equals(nodeName));
        newDecommissions.add(new Decommission(nodeName, state));
        List<NodeInfo> newNodes = new ArrayList<>(nodes);
        newNodes.removeIf(
                node -> state == Decommission.State.REMOVED && node.name().equals(nodeName));
        return withMembers(newNodes, newDecommissions);
    }

    public ClusterMap withPlacements(
            PartitionPlacement newMetadata, List<PartitionPlacement> newPartitions, List<ShardPlacement> newShards) {
        return copy(fields -> {
            fields.metadata = newMetadata;
            fields.partitions = newPartitions;
            fields.shards = newShards;
        });
    }

    private String getZone(String nodeName) {
        NodeInfo node = findNode(nodeName);
        return node == null ? "" : node.zone();
    }

    private ClusterMap withMembers(List<NodeInfo> newNodes, List<Decommission> newDecommissions) {
        return copy(fields -> {
            fields.nodes = newNodes;
            fields.decommissions = newDecommissions;
        });
    }

    private ClusterMap copy(Consumer<Fields> change) {
        Fields fields = new Fields(this);
        change.accept(fields);
        return fields.toMap();
    }

    /** A mutable copy of the components. */
    private static final class Fields {
        long version;
        ClusterId clusterId;
        FeatureVersion featureVersion;
        Recovery recovery;
        int replicaCount;
        int indexReplicaCount;
        List<NodeInfo> nodes;
        List<Decommission> decommissions;
        List<String> slowNodes;
        PartitionPlacement metadata;
        List<PartitionPlacement> partitions;
        SlotTable slots;
        List<ShardPlacement> shards;
        List<ShardPlacement> standbyShards;
        Schema schema;

        Fields(ClusterMap map) {
            version = map.version;
            clusterId = map.clusterId;
            featureVersion = map.featureVersion;
            recovery = map.recovery;
            replicaCount = map.replicaCount;
            indexReplicaCount = map.indexReplicaCount;
            nodes = map.nodes;
            decommissions = map.decommissions;
            slowNodes = map.slowNodes;
            metadata = map.metadata;
            partitions = map.partitions;
            slots = map.slots;
            shards = map.shards;
            standbyShards = map.standbyShards;
            schema = map.schema;
        }

        ClusterMap toMap() {
            return new ClusterMap(
                    version,
                    clusterId,
                    featureVersion,
                    recovery,
                    replicaCount,
                    indexReplicaCount,
                    nodes,
                    decommissions,
                    slowNodes,
                    metadata,
                    partitions,
                    slots,
                    shards,
                    standbyShards,
                    schema);
        }
    }
}
