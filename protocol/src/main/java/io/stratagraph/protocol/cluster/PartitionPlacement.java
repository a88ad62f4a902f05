package io.stratagraph.protocol.cluster;

import java.util.List;

/**
 * Where a partition lives.
 *
 * @param initialVoters the voters with which its Raft group was created; never changes
 * @param replicas the nodes that must run a replica, learners included, with the preferred leader first
 */
public record PartitionPlacement(int id, List<String> initialVoters, List<String> replicas) {}
