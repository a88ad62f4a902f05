package io.stratagraph.protocol.admin;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.VersionRange;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code cluster status}.
 *
 * @param featureVersion the active one
 * @param partitions the serving ones, in slot order
 * @param incomingPartitions the targets of the splits that run
 * @param retiredPartitions the sources of finished splits, until they are deleted
 * @param attention sentences that each say what is wrong and what to do
 */
public record StatusReport(
        String metadataLeader,
        int featureVersion,
        List<Node> nodes,
        Partition metadataPartition,
        List<Partition> partitions,
        List<Partition> incomingPartitions,
        List<Partition> retiredPartitions,
        List<ShardPlacement> shards,
        List<String> attention) {
    /**
     * One node.
     *
     * @param state {@code ready}, {@code starting}, {@code draining}, {@code down} or {@code lost}
     * @param leaderCount like {@code replicaCount}, without incoming and retired partitions
     * @param featureVersions those that its release supports; null while it is down
     * @param canStop whether each of its partitions keeps an active majority without it, and its shards and clients a ready node
     */
    public record Node(
            String name,
            String role,
            String address,
            String adminAddress,
            String zone,
            String state,
            long leaderCount,
            int replicaCount,
            long indexLag,
            @Nullable VersionRange featureVersions,
            boolean canStop) {}

    /**
     * One partition.
     *
     * @param firstSlot like {@code lastSlot}, null for the metadata partition
     * @param retiring the replicas that are being replaced
     */
    public record Partition(
            int id,
            @Nullable Integer firstSlot,
            @Nullable Integer lastSlot,
            @Nullable String leader,
            List<String> replicas,
            List<String> activeReplicas,
            List<String> retiring) {
        /** Throws for the metadata partition. */
        @JsonIgnore
        public SlotRange getSlots() {
            return new SlotRange(Objects.requireNonNull(firstSlot), Objects.requireNonNull(lastSlot) + 1);
        }
    }
}
