package io.stratagraph.front.admin;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PeerLink;
import io.stratagraph.protocol.cluster.Placement;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides whether the cluster keeps serving if one more node stops. */
final class StopCheck {
    /** A node that has missed a heartbeat may just have stopped, although it is not yet reported as down. */
    private static final long MAX_SILENT_MILLIS = 1_500;

    private final ClusterMap map;
    private final Map<String, NodeStatus> statuses = new HashMap<>();
    private final Map<String, Map<String, PeerLink>> linksByPeer;

    StopCheck(ClusterStatus status) {
        this.map = status.map();
        this.linksByPeer = ClusterStatus.groupLinksByPeer(status.reports());
        for (ClusterStatus.NodeReport report : status.reports()) {
            NodeStatus nodeStatus = report.findStatus();
            if (nodeStatus != null && report.silentMillis() < MAX_SILENT_MILLIS) {
                statuses.put(report.node().name(), nodeStatus);
            }
        }
    }

    boolean canStop(NodeInfo node) {
        if (node.role() == NodeRole.FRONT) {
            return map.getNodes(NodeRole.FRONT).stream()
                    .anyMatch(front ->
                            !front.equals(node) && getStatus(front.name()).ready());
        }
        return map.findPlacements(node.name()).stream().allMatch(placement -> {
            List<String> remainingNames = placement.replicas().stream()
                    .filter(name -> !name.equals(node.name()) && hasReadyReplica(name, placement))
                    .toList();
            return isReachableFromFronts(remainingNames)
                    && (node.role() == NodeRole.INDEX || hasConnectedMajority(placement, remainingNames));
        });
    }

    private boolean hasReadyReplica(String name, Placement placement) {
        NodeStatus status = getStatus(name);
        return placement instanceof ShardPlacement
                ? status.ready()
                : status.replicas().stream()
                        .anyMatch(replica -> replica.partition() == placement.id() && replica.active());
    }

    /** Returns whether every front server reaches one of {@code names}. */
    private boolean isReachableFromFronts(List<String> names) {
        return !names.isEmpty()
                && map.getNodes(NodeRole.FRONT).stream()
                        .allMatch(front -> names.stream().anyMatch(name -> isLinkWorking(front.name(), name)));
    }

    /**
     * Returns whether one of {@code names} could lead with those that it is connected to. During a move, the voters may be any subset of the replicas that is at least as large as the targets.
     */
    private boolean hasConnectedMajority(Placement placement, List<String> names) {
        return names.stream().anyMatch(leader -> {
            long connectedCount = names.stream()
                    .filter(name -> isLinkWorking(leader, name) && isLinkWorking(name, leader))
                    .count();
            return 2 * (placement.replicas().size() - connectedCount)
                    < placement.listTargets().size();
        });
    }

    /** Front servers report only the links that fail. */
    private boolean isLinkWorking(String observerName, String peerName) {
        PeerLink link = linksByPeer.getOrDefault(peerName, Map.of()).get(observerName);
        return link == null || link.isWorking();
    }

    private NodeStatus getStatus(String name) {
        return statuses.getOrDefault(name, NodeStatus.of(false));
    }
}
