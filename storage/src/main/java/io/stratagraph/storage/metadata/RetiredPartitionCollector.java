package io.stratagraph.storage.metadata;

import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.split.SplitMethods.ReplicaUsage;
import io.stratagraph.protocol.transaction.CommonCommit;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.storage.placement.SplitRules;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the retired partitions that nobody needs any more. A partition is deleted after its own source, so that a reader of the
 * change feed never passes a gap.
 */
final class RetiredPartitionCollector {
    private final Rpc rpc;
    private final UsageProbe usage;
    private final CommonCommit commonCommit;
    private boolean isRunning;
    private int nextIndex;

    RetiredPartitionCollector(Rpc rpc, UsageProbe usage, CommonCommit commonCommit) {
        this.commonCommit = commonCommit;
        this.rpc = rpc;
        this.usage = usage;
    }

    /** Examines one retired partition per call. */
    void collectPartitions(MetadataLeader leader, ClusterStatus status) {
        ClusterMap map = status.map();
        List<Integer> candidates = map.slots().listPartitions(SlotTable.State.RETIRED).stream()
                .filter(partition -> !map.slots().hasRetiredAncestor(partition))
                .toList();
        if (isRunning || candidates.isEmpty() || !map.recovery().isServing()) {
            return;
        }
        nextIndex = (nextIndex + 1) % candidates.size();
        int partition = candidates.get(nextIndex);
        isRunning = true;
        usage.fetchReplicaUsages(map, partition)
                .thenCompose(usages -> usages.stream().anyMatch(ReplicaUsage::isLeader)
                                && usages.stream().noneMatch(ReplicaUsage::isInUse)
                        ? isFollowed(status, partition)
                        : CompletableFuture.completedFuture(true))
                .thenCompose(isNeeded -> isNeeded ? CompletableFuture.completedFuture(false) : commonCommit.tryCommit())
                .thenCompose(mayDelete -> !mayDelete
                        ? CompletableFuture.completedFuture(map)
                        : leader.updateMap(current -> current.recovery().equals(map.recovery())
                                ? SplitRules.deletePartitions(current, List.of(partition))
                                : current))
                .whenComplete((_, _) -> isRunning = false);
    }

    /** Returns whether a running index replica may not have reached the end of the log. One that is down and has not, rebuilds when it returns. */
    private CompletableFuture<Boolean> isFollowed(ClusterStatus status, int partition) {
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        for (ShardPlacement shard : status.map().listAllShards()) {
            for (ClusterStatus.NodeReport report : status.reports()) {
                if (shard.partitions().contains(partition)
                        && shard.replicas().contains(report.node().name())
                        && !report.isDown()) {
                    results.add(rpc.call(
                                    report.node().address(),
                                    IndexMethods.GET_STATUS,
                                    shard.id(),
                                    UsageProbe.CALL_TIMEOUT_NANOS)
                            .handle((replica, error) ->
                                    error != null || replica.appliedPositions().containsKey(partition)));
                }
            }
        }
        return Futures.collectAll(results).thenApply(followed -> followed.contains(true));
    }
}
