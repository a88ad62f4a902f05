package io.stratagraph.storage;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.IdentityFile;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.runtime.NodeRuntime;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Binds a data directory of release 0.1.0, which names no node, only if its replicas fit the node's name. A directory that
 * holds a partition of other nodes and lacks one of its own is another node's, and applying the map would delete replicas.
 */
final class UnnamedDirectoryCheck implements Consumer<ClusterMap> {
    private final NodeRuntime runtime;
    private final String nodeName;
    private final IdentityFile identity;
    private final List<Integer> storedPartitions;
    private boolean isPassed;

    private UnnamedDirectoryCheck(
            NodeRuntime runtime, String nodeName, IdentityFile identity, List<Integer> storedPartitions) {
        this.runtime = runtime;
        this.nodeName = nodeName;
        this.identity = identity;
        this.storedPartitions = storedPartitions;
    }

    /** Must precede every listener of {@code view} that opens or removes replicas. */
    static void bindDirectory(
            NodeRuntime runtime, ClusterView view, IdentityFile identity, List<Integer> storedGroupIds) {
        List<Integer> storedPartitions = storedGroupIds.stream()
                .filter(id -> id != ClusterMap.METADATA_PARTITION)
                .toList();
        if (identity.existedAtStart() || storedGroupIds.isEmpty()) {
            identity.createAfterJoin();
        } else {
            view.addListener(new UnnamedDirectoryCheck(runtime, view.getConfig().name(), identity, storedPartitions));
        }
    }

    @Override
    public void accept(ClusterMap map) {
        if (isPassed) {
            return;
        }
        List<Integer> assignedPartitions = map.partitions().stream()
                .filter(placement -> placement.replicas().contains(nodeName))
                .map(PartitionPlacement::id)
                .toList();
        if (!assignedPartitions.containsAll(storedPartitions) && !storedPartitions.containsAll(assignedPartitions)) {
            String message =
                    "The data directory holds partitions=%s, but node=%s has partitions=%s. Correct --data-directory or --name; nothing was deleted. If both are right, move the directory aside and start with an empty one. Do not delete it: it may hold the replicas of another node or cluster."
                            .formatted(storedPartitions, nodeName, assignedPartitions);
            runtime.failNode(message, null);
            throw new IllegalStateException(message);
        }
        // Every replica takes part in the first elections after the upgrade, and the cluster serves only after those.
        if (map.recovery().isServing()
                && map.recovery().epoch() != Recovery.FIRST_EPOCH
                && !Collections.disjoint(assignedPartitions, storedPartitions)) {
            String message =
                    "The data directory of node=%s is from release 0.1.0, but the cluster has been upgraded without it, so it is an old copy or belongs to another cluster. Correct --data-directory; nothing was deleted. If it is right, move the directory aside and start with an empty one."
                            .formatted(nodeName);
            runtime.failNode(message, null);
            throw new IllegalStateException(message);
        }
        isPassed = true;
        identity.createAfterJoin();
    }
}
