package io.stratagraph.protocol.admin;

import io.stratagraph.protocol.cluster.ShardPlacement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code cluster status}.
 *
 * @param attention sentences that each say what is wrong and what to do
 */
public record StatusReport(
        String metadataLeader,
        List<Node> nodes,
        Partition metadataPartition,
        List<Partition> partitions,
        List<ShardPlacement> shards,
        List<String> attention) {
    /** One node, whose {@code state} is {@code ready}, {@code starting}, {@code draining}, {@code down} or {@code lost}. */
    public record Node(
            String name,
            String role,
            String address,
            String adminAddress,
            String zone,
            String state,
            long leaderCount,
            int replicaCount,
            long indexLag) {}

    /** One partition; {@code retiring} are the replicas that are being replaced. */
    public record Partition(
            int id,
            @Nullable String leader,
            List<String> replicas,
            List<String> activeReplicas,
            List<String> retiring) {}
}
