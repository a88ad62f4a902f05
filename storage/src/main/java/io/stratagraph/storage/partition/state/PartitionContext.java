package io.stratagraph.storage.partition.state;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.storage.graph.GraphEngine;
import java.util.function.Supplier;

/** What the partition replicas of one loop share. */
public record PartitionContext(
        NodeRuntime runtime,
        ClusterView view,
        KeyValueStore store,
        Supplier<GraphEngine> engineSupplier,
        PartitionOptions options,
        PartitionMetrics metrics,
        ApplyBudget applyBudget) {
    public PartitionContext(
            NodeRuntime runtime,
            ClusterView view,
            KeyValueStore store,
            Supplier<GraphEngine> engineSupplier,
            PartitionOptions options,
            PartitionMetrics metrics) {
        this(runtime, view, store, engineSupplier, options, metrics, new ApplyBudget(runtime.getMemoryPool()));
    }

    public GraphEngine engine() {
        return engineSupplier.get();
    }

    public EventLoop loop() {
        return runtime.getLoop();
    }
}
