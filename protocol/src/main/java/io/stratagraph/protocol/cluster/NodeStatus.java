package io.stratagraph.protocol.cluster;

import java.util.List;

/**
 * What a node reports in each heartbeat.
 *
 * @param replicas the Raft replicas of a storage node
 * @param indexLag the intent records that an index node knows to be unapplied
 * @param problems sentences for the operator, each saying what is wrong and what to do
 * @param syncMillis how long the log sync in progress has typically been running, on the slowest loop of a storage node
 * @param queueMillis how long short reads have typically been queued in the last second, likewise
 * @param links the nodes that a storage node probes, or those that a front server does not reach
 */
public record NodeStatus(
        boolean ready,
        List<Replica> replicas,
        long indexLag,
        List<String> problems,
        long syncMillis,
        long queueMillis,
        List<PeerLink> links) {
    public NodeStatus(boolean ready, List<Replica> replicas, long indexLag, List<String> problems) {
        this(ready, replicas, indexLag, problems, 0, 0, List.of());
    }

    /**
     * One Raft replica.
     *
     * @param active whether it counts toward a majority, has its state and keeps up with its leader
     * @param settled on the leader, whether the committed configuration is exactly the placement's targets
     * @param requestRate the requests per second that it serves as leader
     */
    public record Replica(int partition, boolean leader, boolean active, boolean settled, long requestRate) {}

    NodeStatus withReady(boolean isReady) {
        return new NodeStatus(isReady, replicas, indexLag, problems, syncMillis, queueMillis, links);
    }

    public static NodeStatus of(boolean ready) {
        return new NodeStatus(ready, List.of(), 0, List.of());
    }
}
