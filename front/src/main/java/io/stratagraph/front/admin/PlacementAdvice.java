package io.stratagraph.front.admin;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Tells the operator which moves are running, and which cannot start without more nodes. */
final class PlacementAdvice {
    private final ClusterMap map;
    private final Set<String> upNodes;
    private final Set<String> configuredVoters;
    private final List<String> notices = new ArrayList<>();

    PlacementAdvice(ClusterMap map, Set<String> upNodes, Set<String> configuredVoters) {
        this.configuredVoters = configuredVoters;
        this.map = map;
        this.upNodes = upNodes;
    }

    List<String> listNotices() {
        for (Decommission decommission : map.decommissions()) {
            if (decommission.state() != Decommission.State.REMOVED) {
                notices.add("%s is being decommissioned; %d of its replicas are not yet replaced."
                        .formatted(
                                decommission.nodeName(),
                                map.findPlacements(decommission.nodeName()).size()));
            }
        }
        describeMoves("The metadata partition", List.of(map.metadata()));
        describeMoves("Partition", map.partitions());
        describeMoves("Index shard", map.shards());
        if (map.isBuildingShards()) {
            notices.add(
                    "%d index shards are being built to replace the current %d. Searches switch once all index nodes and indexes are ready."
                            .formatted(map.standbyShards().size(), map.shards().size()));
        }
        describeEmptyNodes();
        describeShortage(NodeRole.STORAGE, map.replicaCount());
        describeShortage(NodeRole.INDEX, map.indexReplicaCount());
        describeZones();
        map.nodes().forEach(this::describeWithheldRebuild);
        describeMetadataOption();
        return notices;
    }

    private void describeMoves(String kind, List<? extends Placement> placements) {
        for (Placement placement : placements) {
            if (!placement.retiring().isEmpty()) {
                String name = placement.id() == ClusterMap.METADATA_PARTITION ? kind : kind + " " + placement.id();
                List<String> awaited = placement.listTargets().stream()
                        .filter(target -> !upNodes.contains(target))
                        .toList();
                notices.add("%s is moving from %s to be on %s; %s."
                        .formatted(
                                name,
                                placement.retiring(),
                                placement.listTargets(),
                                awaited.isEmpty() ? "no action is needed" : "it waits for " + awaited));
            }
        }
    }

    private void describeShortage(NodeRole role, int replicaCount) {
        long usableCount = listUsableNodes(role).count();
        if (usableCount < replicaCount) {
            notices.add(
                    "Only %d %s nodes can hold the %d intended replicas, so missing ones cannot be rebuilt. Restart or add a node."
                            .formatted(usableCount, role, replicaCount));
        }
    }

    private void describeEmptyNodes() {
        long nodeCount = listUsableNodes(NodeRole.STORAGE).count();
        int replicaCount = map.slots().getServingCount() * map.replicaCount();
        if (map.isPlaced() && nodeCount > replicaCount) {
            notices.add(
                    "%d of the %d storage nodes must stay empty, because the %d partitions have only %d replicas. They get data once partitions are split, automatically or with `cluster split`."
                            .formatted(
                                    nodeCount - replicaCount,
                                    nodeCount,
                                    map.slots().getServingCount(),
                                    replicaCount));
        }
    }

    private void describeZones() {
        long zoneCount =
                listUsableNodes(NodeRole.STORAGE).map(NodeInfo::zone).distinct().count();
        if (zoneCount == 2 && map.replicaCount() > 1) {
            notices.add(
                    "The running storage nodes are in 2 zones, so the loss of one zone can stop partitions. Use at least 3 zones.");
        }
    }

    private void describeWithheldRebuild(NodeInfo node) {
        if (!upNodes.contains(node.name())
                && map.findDecommissionState(node.name()) == null
                && map.findPlacements(node.name()).stream()
                        .anyMatch(placement -> needsSharedZone(placement.listTargets(), node))) {
            notices.add(
                    "Replicas of %s will not be rebuilt, because that would put more replicas into one zone. Restart it or add a node in zone %s; decommissioning it accepts the shared zone."
                            .formatted(node.name(), node.zone()));
        }
    }

    private boolean needsSharedZone(List<String> targets, NodeInfo source) {
        List<String> candidates = listUsableNodes(source.role())
                .map(NodeInfo::name)
                .filter(name -> !targets.contains(name))
                .toList();
        return targets.contains(source.name())
                && !candidates.isEmpty()
                && candidates.stream().noneMatch(name -> map.keepsZoneSpread(targets, source.name(), name));
    }

    private void describeMetadataOption() {
        List<String> stale = configuredVoters.stream()
                .filter(name -> map.findDecommissionState(name) != null)
                .toList();
        List<String> remaining = map.metadata().listTargets().stream()
                .filter(name -> map.findDecommissionState(name) == null)
                .toList();
        if (stale.size() > configuredVoters.size() / 2 && !remaining.isEmpty()) {
            notices.add(
                    "This front server's --metadata option names the decommissioned nodes %s. Before the next restart, list %s instead on every node."
                            .formatted(stale, remaining));
        }
    }

    private Stream<NodeInfo> listUsableNodes(NodeRole role) {
        return map.getNodes(role).stream()
                .filter(node -> upNodes.contains(node.name()) && map.findDecommissionState(node.name()) == null);
    }
}
