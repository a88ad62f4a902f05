package io.stratagraph.server;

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
            description = "Partitions, fixed for the cluster's life (default: 2 per storage node).")
    private @Nullable Integer partitionCount;

    /** Throws {@link IllegalArgumentException} for counts that do not fit together. */
    public ClusterShape toShape() {
        ClusterShape defaults = ClusterShape.of(storageCount, indexCount, replicaCount);
        return new ClusterShape(
                storageCount,
                indexCount,
                Objects.requireNonNullElse(partitionCount, defaults.partitionCount()),
                replicaCount,
                Objects.requireNonNullElse(indexReplicaCount, defaults.indexReplicaCount()));
    }
}
