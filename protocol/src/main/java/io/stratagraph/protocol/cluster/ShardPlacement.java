package io.stratagraph.protocol.cluster;

import io.stratagraph.model.SlotTable;
import java.util.Collection;
import java.util.List;

/** An index shard: the partitions that it follows, and the index nodes that each hold an independent replica. */
public record ShardPlacement(int id, List<Integer> partitions, List<String> replicas, List<String> retiring)
        implements Placement {
    /** Returns those of {@link #partitions} that serve. The others are retired, and a replica may not have reached the ends of their logs. */
    public List<Integer> listServingPartitions(SlotTable slots) {
        return partitions.stream().filter(slots::isServing).toList();
    }

    /** Returns the name under which the replica on {@code nodeName} pulls. A node may follow a partition for two shards. */
    public static String getReplicaName(int shardId, String nodeName) {
        return nodeName + "/" + shardId;
    }

    /**
     * Returns whether postings that were built from the intent logs of {@code followedPartitions} are this shard's. A split adds
     * partitions and moves no posting, so the slots are compared. The log of a partition that the shard no longer lists may have
     * had further records.
     */
    public boolean canContinueFrom(Collection<Integer> followedPartitions, SlotTable slots) {
        return partitions.containsAll(followedPartitions)
                && slots.collectSlots(followedPartitions).equals(slots.collectSlots(partitions));
    }
}
