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
    /** The size of the metadata partition in a cluster of ten or more storage nodes. */
    public static final int MAX_METADATA_VOTER_COUNT = 5;

    /** From this size on, the other nodes take over the voters' share with at most 4% more load, at three partitions each. */
    private static final int MIN_NODE_COUNT_FOR_FEWER_LEADERS = 40;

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

    /** Returns whether a metadata voter, which every lane asks for timestamps, leads one partition fewer than other nodes. */
    public static boolean hasFewerLeadersOnVoters(int storageNodeCount) {
        return storageNodeCount >= MIN_NODE_COUNT_FOR_FEWER_LEADERS;
    }

    /** Returns the default shape: two partitions per storage node and two replicas per index shard. */
    public static ClusterShape of(int storageNodeCount, int indexNodeCount, int replicaCount) {
        return new ClusterShape(
                storageNodeCount, indexNodeCount, 2 * storageNodeCount, replicaCount, Math.clamp(indexNodeCount, 1, 2));
    }
}
