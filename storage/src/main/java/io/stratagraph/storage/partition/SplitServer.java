package io.stratagraph.storage.partition;

import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.protocol.split.SplitMethods.ImportResponse;
import io.stratagraph.protocol.split.SplitMethods.ReplicaUsage;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.storage.partition.leader.PartitionLeader;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionKeys;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves the {@link SplitMethods} of the replicas of one loop. */
record SplitServer(PartitionContext context, PartitionHost host, SnapshotScans scans) {
    void registerHandlers(Rpc rpc) {
        rpc.register(SplitMethods.IMPORT, (_, request) -> {
            PartitionLeader leader = findLeader(request.partition());
            return leader == null
                    ? CompletableFuture.completedFuture(
                            ImportResponse.ofRedirect(host.getLeaderHint(request.partition())))
                    : leader.imports.importBatches(request);
        });
        rpc.register(SplitMethods.GET_USAGE, (_, partition) -> getUsage(partition));
    }

    private CompletableFuture<ReplicaUsage> getUsage(int partition) {
        byte[] prefix = new PartitionKeys(partition).getGraphPrefix();
        return context.store()
                .readAsync(() -> context.store().estimateByteCount(prefix, KeyPrefixes.getPrefixEnd(prefix)))
                .thenApply(graphBytes -> {
                    PartitionLeader leader = findLeader(partition);
                    return new ReplicaUsage(
                            leader != null,
                            graphBytes,
                            context.runtime().getDisk().getFreeBytes(),
                            scans.hasScan(partition) || (leader != null && leader.splits.isInUse()));
                });
    }

    /** These calls do not count as load. */
    private @Nullable PartitionLeader findLeader(int partition) {
        PartitionReplica replica = host.findReplica(partition);
        return replica == null ? null : replica.getLeader();
    }
}
