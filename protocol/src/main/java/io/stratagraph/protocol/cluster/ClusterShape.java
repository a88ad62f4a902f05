package io.stratagraph.protocol.cluster;

import io.stratagraph.model.Slots;

/**
 * The size with which a cluster is created. The first placement waits until this many nodes have registered.
 *
 * @param replicaCount storage replicas of each partition
 * @param indexReplicaCount index replicas of each shard
 */
public record ClusterShape(
        int storageNodeCount, int indexNodeCount, int partitionCount, int replicaCount, int indexReplicaCount) {
    public ClusterShape {
        if (replicaCount < 1 || replicaCount > storageNodeCount) {
            throw new IllegalArgumentException("replicas=%d must be from 1 to the number of storage nodes, %d"
                    .formatted(replicaCount, storageNodeCount));
        }
        if (indexReplicaCount < 1 || indexReplicaCount > indexNodeCount) {
            throw new IllegalArgumentException("index replicas=%d must be from 1 to the number of index nodes, %d"
                    .formatted(indexReplicaCount, indexNodeCount));
        }
        if (partitionCount < 1 || partitionCount > Slots.SLOT_COUNT) {
            throw new IllegalArgumentException(
                    "partitions=%d must be from 1 to %d".formatted(partitionCount, Slots.SLOT_COUNT));
        }
    }

    /** Returns the default shape: two partitions per storage node and two replicas per index shard. */
    public static ClusterShape of(int storageNodeCount, int indexNodeCount, int replicaCount) {
        return new ClusterShape(
                storageNodeCount, indexNodeCount, 2 * storageNodeCount, replicaCount, Math.clamp(indexNodeCount, 1, 2));
    }
}
