package io.stratagraph.storage.placement;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.Decommission.State;
import io.stratagraph.protocol.cluster.MetadataProtocol.DecommissionProgress;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules of {@code node decommission}. */
public final class Decommissions {
    private Decommissions() {}

    /**
     * Returns {@code map} with the node draining if it is up, and lost if it is down; repeating it changes nothing.
     * Throws {@code INVALID_REQUEST} for an unknown node, for a running one whose replicas have nowhere to go, and for
     * the last voter of a partition.
     *
     * @param findStatus returns the last status that a node reported, or null
     */
    public static ClusterMap decommissionNode(
            ClusterMap map, String nodeName, boolean isDown, Function<String, @Nullable NodeStatus> findStatus) {
        State state = map.findDecommissionState(nodeName);
        if (state == State.LOST || state == State.REMOVED || (state == State.DRAINING && !isDown)) {
            return map;
        }
        NodeInfo node = map.findNode(nodeName);
        if (node == null) {
            throw StratagraphException.invalidRequest(
                    "The cluster has no node=%s; `cluster status` lists its nodes".formatted(nodeName));
        }
        if (map.findPlacements(nodeName).isEmpty()) {
            return map.withDecommission(nodeName, State.REMOVED);
        }
        ClusterMap next = map.withDecommission(nodeName, isDown ? State.LOST : State.DRAINING);
        String blockingReason = findBlockingReason(next, node.role());
        if (blockingReason != null && !isDown) {
            throw StratagraphException.invalidRequest(
                    "Cannot decommission node=%s. %s".formatted(nodeName, blockingReason));
        }
        for (PartitionPlacement partition : next.partitions()) {
            if (isDown && partition.replicas().contains(nodeName)) {
                checkVoterRemains(next, partition, nodeName, findStatus);
            }
        }
        return next;
    }

    /** A learner cannot be elected without a voter, and neither can a replica with an empty disk. */
    private static void checkVoterRemains(
            ClusterMap map,
            PartitionPlacement partition,
            String lostName,
            Function<String, @Nullable NodeStatus> findStatus) {
        List<String> unreportedNames = new ArrayList<>();
        for (String name : partition.replicas()) {
            if (map.findDecommissionState(name) == State.LOST) {
                continue;
            }
            Optional<NodeStatus.Replica> replica = Stream.ofNullable(findStatus.apply(name))
                    .flatMap(status -> status.replicas().stream())
                    .filter(reported -> reported.partition() == partition.id())
                    .findFirst();
            if (replica.isEmpty()) {
                unreportedNames.add(name);
            } else if (replica.get().voter()) {
                return;
            }
        }
        if (!unreportedNames.isEmpty()) {
            throw StratagraphException.retryable(
                    "node=%s may hold the last replica of partition=%d, because nodes=%s have not reported theirs. Start them."
                            .formatted(lostName, partition.id(), unreportedNames));
        }
        throw StratagraphException.invalidRequest(
                "node=%s holds the last replica of partition=%d. Restart it, or restore a backup into a new cluster."
                        .formatted(lostName, partition.id()));
    }

    public static DecommissionProgress describeProgress(ClusterMap map, String nodeName) {
        NodeInfo node = map.findNode(nodeName);
        return new DecommissionProgress(
                Objects.requireNonNull(map.findDecommissionState(nodeName)),
                map.findPlacements(nodeName).size(),
                node == null ? null : findBlockingReason(map, node.role()));
    }

    static int countRemainingNodes(ClusterMap map, NodeRole role) {
        return (int) map.getNodes(role).stream()
                .filter(node -> map.findDecommissionState(node.name()) == null)
                .count();
    }

    private static @Nullable String findBlockingReason(ClusterMap map, NodeRole role) {
        int requiredCount = role == NodeRole.STORAGE ? map.replicaCount() : map.indexReplicaCount();
        int remainingCount = countRemainingNodes(map, role);
        return remainingCount >= requiredCount
                ? null
                : "Only %d other %s nodes remain for replicas=%d; add one."
                        .formatted(remainingCount, role, requiredCount);
    }
}
