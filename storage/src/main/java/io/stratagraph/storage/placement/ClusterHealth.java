package io.stratagraph.storage.placement;

import java.util.Set;

/**
 * What the metadata leader concludes from heartbeats. A node in neither set has been silent for a short time: it gets
 * nothing new and loses nothing. The sets are only queried, never iterated.
 *
 * @param failedNodes silent for longer than the rebuild delay, and not reached by most of the nodes that probe them
 * @param ledPartitions partitions with a leader, which alone can change their membership
 * @param settledPartitions partitions whose committed voters are exactly the targets of their current placement
 * @param settledShards shards whose targets all serve under their current placement
 */
record ClusterHealth(
        Set<String> upNodes,
        Set<String> failedNodes,
        Set<Integer> ledPartitions,
        Set<Integer> settledPartitions,
        Set<Integer> settledShards) {}
