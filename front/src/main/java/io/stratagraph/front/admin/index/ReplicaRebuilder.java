package io.stratagraph.front.admin.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PeerLink;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.ReplicaStatus;
import io.stratagraph.protocol.index.SearchPage;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Rebuilds one index replica, unless that would leave a shard of several replicas without one that serves a front server. */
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
                .thenCompose(_ -> client.callWithLease(
                        nodeName, IndexMethods.REBUILD, shardId, REBUILD_TIMEOUT_NANOS, cancellationCheck))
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
                .thenCompose(timestamp -> listServingReplicas(shardId, otherNames, timestamp)
                        .thenCompose(servingNames -> listDependentFronts(nodeName, servingNames))
                        .thenCompose(frontNames -> otherNames.isEmpty() || frontNames.isEmpty()
                                ? CompletableFuture.completedFuture(null)
                                : probeSearch(shardId, nodeName, timestamp).thenAccept(isServing -> {
                                    if (isServing) {
                                        throw StratagraphException.retryable(
                                                "Not rebuilt, because none of the other replicas=%s serves shard=%d to front servers=%s"
                                                        .formatted(otherNames, shardId, frontNames));
                                    }
                                })));
    }

    private CompletableFuture<List<String>> listServingReplicas(int shardId, List<String> names, long timestamp) {
        return Futures.collectAll(names.stream()
                        .map(name -> probeSearch(shardId, name, timestamp))
                        .toList())
                .thenApply(results -> IntStream.range(0, names.size())
                        .filter(results::get)
                        .mapToObj(names::get)
                        .toList());
    }

    /**
     * Returns this front server if {@code servingNames} is empty, and otherwise the other front servers whose heartbeats say
     * that they reach {@code nodeName} but none of {@code servingNames}.
     */
    private CompletableFuture<List<String>> listDependentFronts(String nodeName, List<String> servingNames) {
        String ownName = view.getConfig().name();
        if (servingNames.isEmpty()) {
            return CompletableFuture.completedFuture(List.of(ownName));
        }
        return fetchStatus()
                .thenApply(status -> status.reports().stream()
                        .filter(report -> report.node().role() == NodeRole.FRONT && report.isUp())
                        .filter(report -> {
                            List<String> unreachedNames = Objects.requireNonNull(report.findStatus()).links().stream()
                                    .map(PeerLink::peerName)
                                    .toList();
                            return unreachedNames.containsAll(servingNames) && !unreachedNames.contains(nodeName);
                        })
                        .map(report -> report.node().name())
                        .filter(name -> !name.equals(ownName))
                        .toList());
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<ClusterStatus> fetchStatus() {
        return view.callAcrossLeaders(MetadataProtocol.GET_STATUS, null);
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
