package io.stratagraph.protocol.cluster;

import java.util.List;

/**
 * Where a partition lives.
 *
 * @param initialVoters the voters that may create its Raft group. Emptied once the group exists, so that nodes with
 *     empty disks can never create it a second time.
 * @param replicas the nodes that must run a replica, learners included, with the preferred leader first
 */
public record PartitionPlacement(int id, List<String> initialVoters, List<String> replicas, List<String> retiring)
        implements Placement {}
