package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps data loss within the limit of P1: the storage nodes that are broken, leaving, or not ready again since they
 * lost data are at most {@code maxLostCount}. Index nodes may all lose their data at once.
 */
final class LossBudget {
    private final SimulatedCluster cluster;
    private final int maxLostCount;
    private final List<ClusterNode> recoveringNodes = new ArrayList<>();

    /** Nodes that a fault in progress may take out of service, and that no other disk fault touches meanwhile. */
    private final List<ClusterNode> reservedNodes = new ArrayList<>();

    LossBudget(SimulatedCluster cluster, int maxLostCount) {
        this.maxLostCount = maxLostCount;
        this.cluster = cluster;
    }

    boolean canLose(ClusterNode victim) {
        if (victim.getRole() == NodeRole.FRONT || isReserved(victim)) {
            return false;
        }
        recoveringNodes.removeIf(ClusterNode::isReady);
        long otherLostCount = cluster.getNodes(NodeRole.STORAGE).stream()
                .filter(node -> !node.equals(victim) && (recoveringNodes.contains(node) || isReserved(node)))
                .count();
        return victim.getRole() == NodeRole.INDEX || otherLostCount < maxLostCount;
    }

    /** Counts the stopped {@code node} as lost until it is ready. */
    void recordLoss(ClusterNode node) {
        recoveringNodes.add(node);
    }

    boolean isReserved(ClusterNode node) {
        return reservedNodes.contains(node) || node.isRetired();
    }

    void reserve(ClusterNode node) {
        reservedNodes.add(node);
    }

    void release(ClusterNode node) {
        reservedNodes.remove(node);
    }
}
