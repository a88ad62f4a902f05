package io.stratagraph.front.admin.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.RequestLeases;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.ReplicaStatus;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Calls named index nodes for operator commands. */
public final class ReplicaClient {
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long STATUS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeRuntime runtime;
    private final ClusterView view;

    public ReplicaClient(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
    }

    /** Returns the statuses of those replicas of {@code shard} that respond, apart from {@code excludedNames}. */
    public CompletableFuture<List<ReplicaStatus>> getStatuses(ShardPlacement shard, List<String> excludedNames) {
        return Futures.collectAll(shard.replicas().stream()
                        .filter(nodeName -> !excludedNames.contains(nodeName))
                        .map(nodeName -> getStatus(nodeName, shard.id())
                                .thenApply(status -> List.of(status))
                                .exceptionally(error -> List.of()))
                        .toList())
                .thenApply(statuses -> statuses.stream().flatMap(List::stream).toList());
    }

    CompletableFuture<ReplicaStatus> getStatus(String nodeName, int shardId) {
        return call(nodeName, IndexMethods.GET_STATUS, shardId, STATUS_TIMEOUT_NANOS);
    }

    /** Calls an idempotent method. A node that does not respond gives a retryable failure. */
    <Q, R> CompletableFuture<R> call(String nodeName, RpcMethod<Q, R> method, Q request) {
        return call(nodeName, method, request, CALL_TIMEOUT_NANOS);
    }

    <Q> void send(String nodeName, RpcMethod<Q, ?> method, Q request) {
        runtime.getRpc().send(view.getRouter().getAddress(nodeName), method, request);
    }

    /** Like {@link #call}, for a destructive request; see {@link RequestLeases#callWithLease}. */
    <Q, R> CompletableFuture<R> callWithLease(
            String nodeName, RpcMethod<Q, R> method, Q request, long timeoutNanos, Runnable cancellationCheck) {
        return runAttempts(
                nodeName,
                () -> view.getLeases()
                        .callWithLease(
                                RequestLeases.Channel.createDirect(
                                        runtime.getRpc(), view.getRouter().getAddress(nodeName), timeoutNanos),
                                method,
                                request,
                                cancellationCheck));
    }

    <Q, R> CompletableFuture<R> call(String nodeName, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        return runAttempts(
                nodeName,
                () -> runtime.getRpc().call(view.getRouter().getAddress(nodeName), method, request, timeoutNanos));
    }

    private static <R> CompletableFuture<R> runAttempts(String nodeName, Supplier<CompletableFuture<R>> attempt) {
        return attempt.get()
                // The connection may have belonged to an earlier process of the node.
                .exceptionallyCompose(error -> Futures.unwrap(error) instanceof RpcException failure
                                && failure.getKind() == RpcException.Kind.CONNECTION_LOST
                        ? attempt.get()
                        : CompletableFuture.failedFuture(error))
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Futures.unwrap(error) instanceof RpcException failure
                                ? StratagraphException.retryable(
                                        "Index node=%s did not respond: %s".formatted(nodeName, failure.getMessage()))
                                : error));
    }
}
