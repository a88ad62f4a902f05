package io.stratagraph.storage.placement;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.Decommission.State;
import io.stratagraph.protocol.cluster.MetadataProtocol.DecommissionProgress;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules of {@code node decommission}. */
public final class Decommissions {
    private Decommissions() {}

    /**
     * Returns {@code map} with the node draining if it is up, and lost if it is down; repeating it changes nothing.
     * Throws {@code INVALID_REQUEST} for an unknown node and for a running one whose replicas have nowhere to go, and
     * {@code RETRYABLE} for a node that is down while one of its partitions has no leader.
     *
     * @param findStatus returns the last status of a node that is up, or null
     */
    public static ClusterMap decommissionNode(
            ClusterMap map, String nodeName, boolean isDown, Function<String, @Nullable NodeStatus> findStatus) {
        State state = map.findDecommissionState(nodeName);
        if (state == State.LOST || state == State.REMOVED || (state == State.DRAINING && !isDown)) {
            return map;
        }
        NodeInfo node = Decommission.requireNode(map, nodeName);
        if (node.role() == NodeRole.FRONT && !isDown) {
            Decommission.requireRemainingNodes(map.withDecommission(nodeName, State.REMOVED), node);
        }
        if (map.findPlacements(nodeName).isEmpty()) {
            return map.withDecommission(nodeName, State.REMOVED);
        }
        ClusterMap next = map.withDecommission(nodeName, isDown ? State.LOST : State.DRAINING);
        if (!isDown) {
            Decommission.requireRemainingNodes(next, node);
        }
        for (PartitionPlacement partition : next.listRequiredPartitions()) {
            if (isDown
                    && partition.replicas().contains(nodeName)
                    && partition.initialVoters().isEmpty()) {
                checkServedElsewhere(map, partition, nodeName, findStatus);
            }
        }
        return next;
    }

    /** Declaring a node lost is final. Only a leader proves that a partition keeps a majority and a whole state. */
    private static void checkServedElsewhere(
            ClusterMap map,
            PartitionPlacement partition,
            String lostName,
            Function<String, @Nullable NodeStatus> findStatus) {
        boolean hasLeader = map.getNodes(NodeRole.STORAGE).stream()
                .map(NodeInfo::name)
                .filter(name -> !name.equals(lostName))
                .flatMap(name -> Stream.ofNullable(findStatus.apply(name)))
                .flatMap(status -> status.replicas().stream())
                .anyMatch(replica -> replica.partition() == partition.id() && replica.leader());
        if (!hasLeader) {
            throw StratagraphException.retryable(
                    "node=%s may hold the last replica of partition=%d, which has no leader on another node"
                            .formatted(lostName, partition.id()));
        }
    }

    public static DecommissionProgress describeProgress(ClusterMap map, String nodeName) {
        NodeInfo node = map.findNode(nodeName);
        return new DecommissionProgress(
                Objects.requireNonNull(map.findDecommissionState(nodeName)),
                map.findPlacements(nodeName).size(),
                node == null ? null : Decommission.findBlockingReason(map, node.role()));
    }
}
