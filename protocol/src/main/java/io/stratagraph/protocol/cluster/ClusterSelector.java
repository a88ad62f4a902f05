package io.stratagraph.protocol.cluster;

import io.stratagraph.model.ClusterId;
import io.stratagraph.runtime.ClusterMembership;
import io.stratagraph.runtime.ClusterMembership.RefusedPeer;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from the cluster ids of refused peers, which cluster a starting node belongs to. The configured metadata voters
 * decide, so one node of another cluster at a reused address neither captures this node nor stops it.
 */
final class ClusterSelector {
    /** How long a node without an id waits for a majority of the voters before it follows fewer. */
    private static final long MAJORITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeRuntime runtime;
    private final NodeConfig config;
    private final Map<NodeAddress, ClusterId> voterClusterIds = new TreeMap<>();
    private @Nullable Long firstRefusalNanos;

    ClusterSelector(NodeRuntime runtime, NodeConfig config) {
        this.runtime = runtime;
        this.config = config;
    }

    /** Called for each connection attempt, so a decision that is not yet due is considered again. */
    void onPeerRefused(RefusedPeer peer) {
        if (peer.address() != null && config.metadataVoters().containsValue(peer.address())) {
            voterClusterIds.put(peer.address(), peer.clusterId());
        }
        long nowNanos = runtime.getLoop().getNanos();
        firstRefusalNanos = Objects.requireNonNullElse(firstRefusalNanos, nowNanos);
        int voterCount = Collections.frequency(voterClusterIds.values(), peer.clusterId());
        boolean isMajority = voterCount > config.metadataVoters().size() / 2;
        boolean isUncontested =
                voterCount == voterClusterIds.size() && nowNanos - firstRefusalNanos > MAJORITY_TIMEOUT_NANOS;
        if (isMajority) {
            requireCluster(peer.clusterId());
        } else if (isUncontested) {
            runtime.getRpc().getMembership().joinCluster(peer.clusterId());
        }
    }

    /** Returns whether a node of an existing cluster has just tried to connect, and this node may yet follow it. */
    boolean isDeciding() {
        return firstRefusalNanos != null
                && runtime.getLoop().getNanos() - firstRefusalNanos < 2 * MAJORITY_TIMEOUT_NANOS;
    }

    /** Joins {@code clusterId}. If the node belongs to another cluster, takes it out of service and returns false. */
    boolean requireCluster(ClusterId clusterId) {
        ClusterMembership membership = runtime.getRpc().getMembership();
        boolean isMember = membership.joinCluster(clusterId);
        if (!isMember) {
            runtime.failNode(
                    "node=%s and its data directory have clusterId=%s, but the nodes of --metadata=%s have clusterId=%s. Correct --data-directory or --metadata; nothing was deleted."
                            .formatted(config.name(), membership.getClusterId(), config.metadataVoters(), clusterId),
                    null);
        }
        return isMember;
    }
}
