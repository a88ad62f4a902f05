package io.stratagraph.front.admin.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.ReplicaStatus;
import io.stratagraph.protocol.index.SearchPage;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Rebuilds one index replica, unless that would leave a shard of several replicas without one that serves. */
final class ReplicaRebuilder {
    private static final long POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long STALL_TIMEOUT_SECONDS = 60;

    /** Above the time for which the replica tries to read from storage before it refuses. */
    private static final long REBUILD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final EventLoop loop;
    private final ClusterView view;
    private final ReplicaClient client;

    ReplicaRebuilder(NodeRuntime runtime, ClusterView view) {
        this.loop = runtime.getLoop();
        this.view = view;
        this.client = new ReplicaClient(runtime, view);
    }

    /** Fails as retryable if the rebuild is refused or stalls. {@code cancellationCheck} may throw to prevent it. */
    CompletableFuture<Void> rebuildReplica(int shardId, String nodeName, Runnable cancellationCheck) {
        return requireOtherServingReplica(shardId, nodeName)
                .thenRun(cancellationCheck)
                .thenCompose(_ -> client.call(nodeName, IndexMethods.REBUILD, shardId, REBUILD_TIMEOUT_NANOS))
                .thenCompose(_ -> waitUntilRebuilt(shardId, nodeName, 0, loop.getNanos()));
    }

    /** A replica that serves no search may be rebuilt in any case, and so may the only one of its shard. */
    private CompletableFuture<Void> requireOtherServingReplica(int shardId, String nodeName) {
        List<String> otherNames = view.getMap().shards().stream()
                .filter(shard -> shard.id() == shardId)
                .flatMap(shard -> shard.replicas().stream())
                .filter(name -> !name.equals(nodeName))
                .toList();
        return view.getTimestamp()
                .thenCompose(timestamp -> Futures.collectAll(otherNames.stream()
                                .map(name -> probeSearch(shardId, name, timestamp))
                                .toList())
                        .thenCompose(results -> results.isEmpty() || results.contains(true)
                                ? CompletableFuture.completedFuture(false)
                                : probeSearch(shardId, nodeName, timestamp)))
                .thenAccept(isLastServing -> {
                    if (isLastServing) {
                        throw StratagraphException.retryable(
                                "Not rebuilt, because none of the other replicas=%s serves shard=%d"
                                        .formatted(otherNames, shardId));
                    }
                });
    }

    /** Returns whether the replica has all ready indexes and serves a search at {@code timestamp}, for which it must reach storage. */
    private CompletableFuture<Boolean> probeSearch(int shardId, String nodeName, long timestamp) {
        return client.getStatus(nodeName, shardId)
                .thenCompose(
                        status -> status.rebuilding() || status.builtIndexIds().isEmpty()
                                ? CompletableFuture.completedFuture(false)
                                : client.call(nodeName, IndexMethods.SEARCH, createProbe(shardId, status, timestamp))
                                        .thenApply(SearchPage.class::isInstance))
                .exceptionally(_ -> false);
    }

    private SearchRequest createProbe(int shardId, ReplicaStatus status, long timestamp) {
        int indexId = status.builtIndexIds().getFirst();
        return new SearchRequest(
                shardId, indexId, view.getEpoch(timestamp), timestamp, KeyRanges.ALL_VALUES, null, false, 1);
    }

    /** {@code progressNanos} is when the replica first reported {@code scannedCount} postings. */
    private CompletableFuture<Void> waitUntilRebuilt(
            int shardId, String nodeName, long scannedCount, long progressNanos) {
        return client.getStatus(nodeName, shardId).thenCompose(status -> {
            if (!status.rebuilding()) {
                return CompletableFuture.completedFuture(null);
            }
            long lastProgressNanos = status.scannedPostingCount() == scannedCount ? progressNanos : loop.getNanos();
            if (TimeUnit.NANOSECONDS.toSeconds(loop.getNanos() - lastProgressNanos) >= STALL_TIMEOUT_SECONDS) {
                throw StratagraphException.retryable(
                        "The rebuild received no posting within timeoutSeconds=%d; it continues in the background"
                                .formatted(STALL_TIMEOUT_SECONDS));
            }
            return loop.delay(POLL_DELAY_NANOS)
                    .thenCompose(
                            _ -> waitUntilRebuilt(shardId, nodeName, status.scannedPostingCount(), lastProgressNanos));
        });
    }
}
