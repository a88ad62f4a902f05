package io.stratagraph.protocol.cluster;

import java.util.List;

/** An index shard: the partitions that it follows, and the index nodes that each hold an independent replica. */
public record ShardPlacement(int id, List<Integer> partitions, List<String> replicas, List<String> retiring)
        implements Placement {}
