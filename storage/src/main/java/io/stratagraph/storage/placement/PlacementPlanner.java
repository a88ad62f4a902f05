package io.stratagraph.storage.placement;

import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Computes the next cluster map from the current one and the nodes' health. Performs no I/O and keeps no state. */
final class PlacementPlanner {
    private static final int LARGE_CLUSTER_NODES = 10;

    private static final int SMALL_METADATA_VOTERS = 3;

    private final ClusterMap map;
    private final ClusterHealth health;

    private PlacementPlanner(ClusterMap map, ClusterHealth health) {
        this.map = map;
        this.health = health;
    }

    /** Returns an equal map if there is nothing to do. With {@code requestRates}, leaders may also move by load. */
    static ClusterMap planNextMap(ClusterMap map, ClusterHealth health, @Nullable IntToDoubleFunction requestRates) {
        return planNextMap(map, health, requestRates, false);
    }

    /** While a split runs or {@code isSplitDue}, replicas of partitions move only for repairs: the split places their data anew. */
    static ClusterMap planNextMap(
            ClusterMap map, ClusterHealth health, @Nullable IntToDoubleFunction requestRates, boolean isSplitDue) {
        PlacementPlanner planner = new PlacementPlanner(map, health);
        ClusterMap next = map.withPlacements(
                planner.planMetadata(), planner.planPartitions(requestRates, isSplitDue), planner.planShards());
        for (Decommission decommission : map.decommissions()) {
            if (decommission.state() != Decommission.State.REMOVED
                    && next.findPlacements(decommission.nodeName()).isEmpty()) {
                next = next.withDecommission(decommission.nodeName(), Decommission.State.REMOVED);
            }
        }
        return next;
    }

    private PartitionPlacement planMetadata() {
        ReplicaSet set = editPartition(map.metadata());
        int nodeCount = Decommission.countRemainingNodes(map, NodeRole.STORAGE);
        int voterCount = Math.max(map.replicaCount(), Math.min(set.targets.size(), nodeCount));
        if (nodeCount >= SMALL_METADATA_VOTERS) {
            voterCount = Math.max(
                    voterCount,
                    nodeCount >= LARGE_CLUSTER_NODES ? ClusterShape.MAX_METADATA_VOTER_COUNT : SMALL_METADATA_VOTERS);
        }
        ReplicaPlanner planner = new ReplicaPlanner(map, health, NodeRole.STORAGE, List.of(set));
        planner.repairSets(voterCount);
        planner.spreadOverZones();
        return toPartitionPlacement(set);
    }

    private List<PartitionPlacement> planPartitions(@Nullable IntToDoubleFunction requestRates, boolean isSplitDue) {
        List<ReplicaSet> sets =
                map.partitions().stream().map(this::editPartition).toList();
        List<ReplicaSet> serving =
                sets.stream().filter(set -> map.slots().isServing(set.id)).toList();
        if (isSplitDue || SplitRules.hasTransfer(map)) {
            repairPartitions(serving);
        } else {
            balancePartitions(serving, requestRates);
        }
        repairPartitions(sets.stream()
                .filter(set -> map.slots().hasState(set.id, SlotTable.State.RETIRED))
                .toList());
        return sets.stream().map(this::toPartitionPlacement).toList();
    }

    private void repairPartitions(List<ReplicaSet> sets) {
        new ReplicaPlanner(map, health, NodeRole.STORAGE, sets).repairSets(map.replicaCount());
    }

    private void balancePartitions(List<ReplicaSet> sets, @Nullable IntToDoubleFunction requestRates) {
        if (map.listServingPartitions().stream()
                .anyMatch(placement -> !placement.retiring().isEmpty())) {
            // This precedes the next moves, which may take the partitions whose last move has just ended.
            createLeaderPlanner(sets, new ReplicaPlanner(map, health, NodeRole.STORAGE, sets))
                    .balanceCountsDirectly();
        }
        ReplicaPlanner replicas = planReplicas(NodeRole.STORAGE, sets, map.replicaCount());
        if (sets.stream().noneMatch(set -> set.isMoving() && set.isChangeable)) {
            LeaderPlanner leaders = createLeaderPlanner(sets, replicas);
            leaders.balanceCounts();
            if (requestRates != null) {
                leaders.balanceLoad(requestRates);
            }
        }
    }

    private LeaderPlanner createLeaderPlanner(List<ReplicaSet> sets, ReplicaPlanner replicas) {
        boolean countsVoters =
                ClusterShape.hasFewerLeadersOnVoters(Decommission.countRemainingNodes(map, NodeRole.STORAGE));
        return new LeaderPlanner(
                sets,
                replicas.getCandidates(),
                replicas::mustVacate,
                countsVoters ? map.metadata().listTargets() : List.of());
    }

    private List<ShardPlacement> planShards() {
        List<ReplicaSet> sets = map.shards().stream()
                .map(shard -> new ReplicaSet(shard, health.settledShards().contains(shard.id()), true))
                .toList();
        ReplicaPlanner replicas = planReplicas(NodeRole.INDEX, sets, map.indexReplicaCount());
        // Nodes that suffice for a further shard wait for it, instead of first copying a larger one.
        boolean expectsMoreShards = InitialPlacement.computeShardCount(
                        replicas.getCandidates().size(), map.slots().getServingCount(), map.indexReplicaCount())
                > sets.size();
        if (!expectsMoreShards && !map.isBuildingShards() && sets.stream().noneMatch(ReplicaSet::isMoving)) {
            replicas.occupyIdleNodes();
        }
        return sets.stream()
                .map(set -> new ShardPlacement(
                        set.id,
                        Objects.requireNonNull(map.findShard(set.id)).partitions(),
                        set.listReplicas(),
                        set.retiring))
                .toList();
    }

    private ReplicaPlanner planReplicas(NodeRole role, List<ReplicaSet> sets, int minimumCount) {
        ReplicaPlanner planner = new ReplicaPlanner(map, health, role, sets);
        planner.repairSets(minimumCount);
        planner.spreadOverZones();
        planner.balanceCounts();
        return planner;
    }

    private ReplicaSet editPartition(PartitionPlacement placement) {
        return new ReplicaSet(
                placement,
                health.settledPartitions().contains(placement.id()),
                health.ledPartitions().contains(placement.id()));
    }

    private PartitionPlacement toPartitionPlacement(ReplicaSet set) {
        List<String> initialVoters =
                set.isChangeable ? List.of() : map.getPlacement(set.id).initialVoters();
        return new PartitionPlacement(set.id, initialVoters, set.listReplicas(), set.retiring);
    }
}
