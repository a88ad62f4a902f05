package io.stratagraph.front.admin;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides whether the cluster keeps serving if one more node stops. */
final class StopCheck {
    /** A node that has missed a heartbeat may just have stopped, although it is not yet reported as down. */
    private static final long MAX_SILENT_MILLIS = 1_500;

    private final ClusterMap map;
    private final Map<String, NodeStatus> statuses = new HashMap<>();

    StopCheck(ClusterStatus status) {
        this.map = status.map();
        for (ClusterStatus.NodeReport report : status.reports()) {
            NodeStatus nodeStatus = report.findStatus();
            if (nodeStatus != null && report.silentMillis() < MAX_SILENT_MILLIS) {
                statuses.put(report.node().name(), nodeStatus);
            }
        }
    }

    boolean canStop(NodeInfo node) {
        if (node.role() == NodeRole.FRONT) {
            return hasOtherReadyNode(
                    map.getNodes(NodeRole.FRONT).stream().map(NodeInfo::name).toList(), node.name());
        }
        return map.findPlacements(node.name()).stream()
                .allMatch(placement -> node.role() == NodeRole.INDEX
                        ? hasOtherReadyNode(placement.replicas(), node.name())
                        : keepsMajority(placement, node.name()));
    }

    private boolean hasOtherReadyNode(List<String> names, String stoppedName) {
        return names.stream()
                .anyMatch(name -> !name.equals(stoppedName) && getStatus(name).ready());
    }

    /** During a move, the voters may be any subset of the replicas that is at least as large as the targets. */
    private boolean keepsMajority(Placement placement, String stoppedName) {
        long unavailableCount = placement.replicas().stream()
                .filter(name -> name.equals(stoppedName)
                        || getStatus(name).replicas().stream()
                                .noneMatch(replica -> replica.partition() == placement.id() && replica.active()))
                .count();
        return 2 * unavailableCount < placement.listTargets().size();
    }

    private NodeStatus getStatus(String name) {
        return statuses.getOrDefault(name, NodeStatus.of(false));
    }
}
