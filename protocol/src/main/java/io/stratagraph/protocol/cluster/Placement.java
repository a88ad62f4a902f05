package io.stratagraph.protocol.cluster;

import java.util.List;

/**
 * The nodes that hold one partition or index shard. A move adds a node to {@link #replicas} and marks another as {@link
 * #retiring}; the retiring node keeps its replica until the others no longer need it.
 */
public interface Placement {
    int id();

    /** Returns the nodes that must run a replica. */
    List<String> replicas();

    /** Returns the subset of {@link #replicas} that is being replaced. */
    List<String> retiring();

    /** Returns the replicas that remain when the moves in progress have finished. */
    default List<String> listTargets() {
        return replicas().stream().filter(name -> !retiring().contains(name)).toList();
    }
}
