package io.stratagraph.storage.partition.leader;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.protocol.storage.StorageMethods.WriteLimits;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.storage.partition.state.PartitionContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The largest transaction that every replica of a leader's partition can apply. A replica counts once it has responded. */
public final class ReplicaLimits {
    /** A node may restart with another heap. */
    private static final long REFRESH_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A rewritten row is held as loaded, as changed, and twice in a write batch. */
    private static final int COPIES_PER_ROW = 4;

    private final PartitionContext context;
    private final int partition;
    private final WriteLimits ownLimits;
    private final Map<String, WriteLimits> limitsByNode = new HashMap<>();
    private WriteLimits lowestLimits;
    private long nextRefreshNanos;

    ReplicaLimits(PartitionContext context, int partition) {
        this.context = context;
        this.partition = partition;
        this.ownLimits = computeLimits(context.runtime().getMemoryPool());
        this.lowestLimits = ownLimits;
        this.nextRefreshNanos = context.loop().getNanos();
    }

    public static WriteLimits computeLimits(MemoryPool pool) {
        return new WriteLimits(
                pool.getMaxBytes() - WriteQuota.getHeadroomBytes(pool),
                Math.max(WriteQuota.MAX_VERTEX_BYTES, pool.getLimitBytes() / COPIES_PER_ROW));
    }

    WriteLimits getLowestLimits() {
        return lowestLimits;
    }

    /** Asks the replicas whose limits are unknown or old. */
    void refreshLimits() {
        ClusterMap map = context.view().getMap();
        if (!map.isPlaced()) {
            return;
        }
        boolean isDue = context.loop().getNanos() - nextRefreshNanos >= 0;
        if (isDue) {
            nextRefreshNanos = context.loop().getNanos() + REFRESH_PERIOD_NANOS;
        }
        List<String> replicas = map.listReplicas(partition);
        limitsByNode.keySet().retainAll(replicas);
        recordLimits(context.view().getConfig().name(), ownLimits);
        for (String name : replicas) {
            NodeAddress address = context.view().findAddress(name);
            if (address != null
                    && !name.equals(context.view().getConfig().name())
                    && (isDue || !limitsByNode.containsKey(name))) {
                context.runtime()
                        .getRpc()
                        .call(address, StorageMethods.GET_WRITE_LIMITS, partition, REFRESH_PERIOD_NANOS)
                        .thenAccept(limits -> recordLimits(name, limits));
            }
        }
    }

    private void recordLimits(String nodeName, WriteLimits limits) {
        limitsByNode.put(nodeName, limits);
        lowestLimits = limitsByNode.values().stream()
                .reduce(
                        ownLimits,
                        (left, right) -> new WriteLimits(
                                Math.min(left.maxHeldBytes(), right.maxHeldBytes()),
                                Math.min(left.maxRewriteBytes(), right.maxRewriteBytes())));
    }
}
