package io.stratagraph.protocol.transaction;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Commits a transaction without an effect in which every serving partition takes part. A partition that later returns to an earlier
 * state then differs from all others in its commit digests, also if the commits that it has lost were with a deleted partition.
 */
public final class CommonCommit {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final NodeRuntime runtime;
    private final ClusterView view;

    public CommonCommit(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
    }

    /** Returns whether it has committed. */
    public CompletableFuture<Boolean> tryCommit() {
        return commit().thenApply(OptionalLong::isPresent);
    }

    /** Returns the commit timestamp, if it has committed. */
    public CompletableFuture<OptionalLong> commit() {
        return view.getTimestamp()
                .thenCompose(timestamp -> {
                    ClusterMap map = view.getMap();
                    List<ClaimKey> keys = findKeyPerPartition(map.slots());
                    return new CommitCoordinator(runtime, view)
                            .commitConditions(new CommitRequest(
                                    timestamp,
                                    map.schema().version(),
                                    List.of(),
                                    keys.stream()
                                            .<ReadCondition>map(ReadCondition.Claim::new)
                                            .toList(),
                                    runtime.getLoop().getNanos() + TIMEOUT_NANOS));
                })
                .thenApply(result -> result instanceof CommitResult.Committed committed
                        ? OptionalLong.of(committed.commitTimestamp())
                        : OptionalLong.empty());
    }

    /** These claims never have a value. */
    private static List<ClaimKey> findKeyPerPartition(SlotTable slots) {
        Map<Integer, ClaimKey> keys = new TreeMap<>();
        for (long number = 0; keys.size() < slots.getServingCount(); number++) {
            ClaimKey key = ClaimKey.forMatch(number);
            keys.putIfAbsent(slots.getPartition(key.getSlot()), key);
        }
        return List.copyOf(keys.values());
    }
}
