package io.stratagraph.protocol.cluster;

import io.stratagraph.model.StratagraphException;
import org.jspecify.annotations.Nullable;

/** The operator's decision to take a node out of the cluster. It is final, and the name is never accepted again. */
public record Decommission(String nodeName, State state) {
    /** A decommission only moves to a later state. */
    public enum State {
        /** The node runs, and its replicas are being moved. */
        DRAINING,
        /** The node is gone for good: no election waits for it, and its replicas are being rebuilt. */
        LOST,
        /** The node holds no replica and is no longer a member. */
        REMOVED
    }

    /** Returns the node {@code nodeName}, or throws {@code INVALID_REQUEST}. */
    public static NodeInfo requireNode(ClusterMap map, String nodeName) {
        NodeInfo node = map.findNode(nodeName);
        if (node == null) {
            throw StratagraphException.invalidRequest(
                    "The cluster has no node=%s; `cluster status` lists its nodes".formatted(nodeName));
        }
        return node;
    }

    /** Throws {@code INVALID_REQUEST} if {@code map}, in which {@code node} is decommissioned, has too few nodes for its replicas. */
    public static void requireRemainingNodes(ClusterMap map, NodeInfo node) {
        String blockingReason = findBlockingReason(map, node.role());
        if (blockingReason != null) {
            throw StratagraphException.invalidRequest(
                    "Cannot decommission node=%s. %s".formatted(node.name(), blockingReason));
        }
    }

    public static int countRemainingNodes(ClusterMap map, NodeRole role) {
        return (int) map.getNodes(role).stream()
                .filter(node -> map.findDecommissionState(node.name()) == null)
                .count();
    }

    /** Returns why the replicas of the decommissioned nodes of {@code role} cannot be rebuilt, or their clients served, or null. */
    public static @Nullable String findBlockingReason(ClusterMap map, NodeRole role) {
        if (role == NodeRole.FRONT) {
            return countRemainingNodes(map, role) > 0 ? null : "No other front server remains; add one.";
        }
        int requiredCount = role == NodeRole.STORAGE ? map.replicaCount() : map.indexReplicaCount();
        int remainingCount = countRemainingNodes(map, role);
        return remainingCount >= requiredCount
                ? null
                : "Only %d other %s nodes remain for replicas=%d; add one."
                        .formatted(remainingCount, role, requiredCount);
    }

    /** Returns the message with which a decommissioned node is refused, and with which it exits. */
    public static String describeRefusal(String nodeName) {
        return "node=%s was decommissioned. To use its machine again, empty its data directory and choose a new name."
                .formatted(nodeName);
    }
}
