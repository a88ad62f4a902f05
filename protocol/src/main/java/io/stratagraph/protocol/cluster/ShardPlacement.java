package io.stratagraph.protocol.cluster;

import java.util.List;

/** An index shard: the partitions that it follows, and the index nodes that each hold an independent replica. */
public record ShardPlacement(int id, List<Integer> partitions, List<String> replicas, List<String> retiring)
        implements Placement {
    /** Returns the name under which the replica on {@code nodeName} pulls. A node may follow a partition for two shards. */
    public static String getReplicaName(int shardId, String nodeName) {
        return nodeName + "/" + shardId;
    }
}
