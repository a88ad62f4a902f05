package io.stratagraph.server;

import io.stratagraph.model.Slots;
import io.stratagraph.protocol.cluster.ClusterShape;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give the size of a new cluster. */
public final class ShapeOptions {
    @Option(
            names = "--storage",
            paramLabel = "N",
            description = "Storage nodes of a new cluster (default: ${DEFAULT-VALUE}).")
    private int storageCount = 3;

    @Option(
            names = "--index",
            paramLabel = "N",
            description = "Index nodes of a new cluster (default: ${DEFAULT-VALUE}).")
    private int indexCount = 2;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Replicas of each partition (default: ${DEFAULT-VALUE}).")
    private int replicaCount = 3;

    @Option(names = "--index-replicas", paramLabel = "N", description = "Replicas of each index shard (default: 2).")
    private @Nullable Integer indexReplicaCount;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "Partitions of a new cluster (default: 1 per storage loop, at least 2 per storage node).")
    private @Nullable Integer partitionCount;

    public int getStorageCount() {
        return storageCount;
    }

    public int getIndexCount() {
        return indexCount;
    }

    /** Throws {@link IllegalArgumentException} for counts that do not fit together. {@code dataLoopCount} is per storage node. */
    public ClusterShape toShape(int dataLoopCount) {
        ClusterShape defaults = ClusterShape.of(storageCount, indexCount, replicaCount);
        int omittedCount =
                ClusterShape.hasFewerLeadersOnVoters(storageCount) ? ClusterShape.MAX_METADATA_VOTER_COUNT : 0;
        return new ClusterShape(
                storageCount,
                indexCount,
                Objects.requireNonNullElse(
                        partitionCount,
                        Math.min(
                                Math.max(defaults.partitionCount(), storageCount * dataLoopCount - omittedCount),
                                Slots.SLOT_COUNT)),
                replicaCount,
                Objects.requireNonNullElse(indexReplicaCount, defaults.indexReplicaCount()));
    }
}
