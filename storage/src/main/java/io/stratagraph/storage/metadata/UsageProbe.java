package io.stratagraph.storage.metadata;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.protocol.split.SplitMethods.ReplicaUsage;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks storage nodes for the sizes and the use of their replicas. */
final class UsageProbe {
    static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Rpc rpc;

    /** The last known size of each serving partition's graph. */
    private final Map<Integer, Long> graphBytes = new TreeMap<>();

    private int nextServingIndex;

    UsageProbe(Rpc rpc) {
        this.rpc = rpc;
    }

    /** Fails as retryable if the node does not respond. */
    CompletableFuture<ReplicaUsage> fetchUsage(ClusterMap map, String nodeName, int partition) {
        return rpc.call(
                        Objects.requireNonNull(map.findNode(nodeName)).address(),
                        SplitMethods.GET_USAGE,
                        partition,
                        CALL_TIMEOUT_NANOS)
                .exceptionally(error -> {
                    throw StratagraphException.retryable("node=%s did not report its disk usage: %s"
                            .formatted(nodeName, Futures.unwrap(error).getMessage()));
                });
    }

    /** Returns the responses of those replicas of {@code partition} that respond. */
    CompletableFuture<List<ReplicaUsage>> fetchReplicaUsages(ClusterMap map, int partition) {
        List<ReplicaUsage> usages = new ArrayList<>();
        return Futures.collectAll(map.listReplicas(partition).stream()
                        .map(name -> fetchUsage(map, name, partition)
                                .handle((usage, error) -> error == null && usages.add(usage)))
                        .toList())
                .thenApply(_ -> usages);
    }

    /** Returns the size on the leader, or fails as retryable without one. */
    CompletableFuture<Long> fetchGraphBytes(ClusterMap map, int partition) {
        return fetchReplicaUsages(map, partition)
                .thenApply(usages -> usages.stream()
                        .filter(ReplicaUsage::isLeader)
                        .findFirst()
                        .orElseThrow(
                                () -> StratagraphException.retryable("Partition=%d has no leader".formatted(partition)))
                        .graphBytes());
    }

    /** Returns the partitions that are known to exceed {@code maxBytes} and have two slots, the largest first. Each call measures another partition. */
    List<Integer> listLargePartitions(ClusterMap map, long maxBytes) {
        SlotTable slots = map.slots();
        nextServingIndex = (nextServingIndex + 1) % slots.getServingCount();
        int measured = slots.getServingPartition(nextServingIndex);
        fetchGraphBytes(map, measured).thenAccept(byteCount -> graphBytes.put(measured, byteCount));
        graphBytes.keySet().removeIf(partition -> !slots.isServing(partition));
        return graphBytes.entrySet().stream()
                .filter(size -> size.getValue() > maxBytes
                        && slots.getRange(size.getKey()).getSlotCount() > 1)
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
    }
}
