package io.stratagraph.storage.partition.state;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.storage.graph.GraphEngine;

/** What the partition replicas of one node share. */
public record PartitionContext(
        NodeRuntime runtime,
        ClusterView view,
        KeyValueStore store,
        GraphEngine engine,
        PartitionOptions options,
        PartitionMetrics metrics) {
    public EventLoop loop() {
        return runtime.getLoop();
    }
}
