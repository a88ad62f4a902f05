package io.stratagraph.protocol.cluster;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which replica probably leads each partition. A wrong guess costs a round trip and never an answer, since a
 * replica serves only as leader.
 */
public final class PartitionRouter {
    public static final long FIRST_ATTEMPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    /** How long a partition counts as leaderless after the last failure, unless a leader answers. */
    private static final long LEADERLESS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A replica's answer that it does not lead, with the node that it believes to lead. */
    public record Redirect(@Nullable String leaderHint) {}

    private static final class Route {
        List<String> replicas = List.of();
        String leader = "";

        /** Changes of {@code leader} since a leader last answered. */
        int failureCount;

        long lastFailureNanos;

        String getReplicaAfter(String nodeName) {
            return replicas.get((replicas.indexOf(nodeName) + 1) % replicas.size());
        }
    }

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final List<Route> routes = new ArrayList<>();

    PartitionRouter(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
    }

    void update(ClusterMap map) {
        for (PartitionPlacement placement : map.partitions()) {
            if (placement.id() == routes.size()) {
                routes.add(new Route());
            }
            Route route = routes.get(placement.id());
            route.replicas = placement.replicas();
            if (!route.replicas.contains(route.leader)) {
                route.leader = route.replicas.getFirst();
            }
        }
    }

    public String getLeader(int partition) {
        return routes.get(partition).leader;
    }

    /** Returns the address of a node that {@link #getLeader} has named. */
    public NodeAddress getAddress(String nodeName) {
        return Objects.requireNonNull(view.findAddress(nodeName), nodeName);
    }

    /** Records that {@code nodeName} served a request as the leader of {@code partition}. */
    public void reportSuccess(int partition, String nodeName) {
        Route route = routes.get(partition);
        route.leader = nodeName;
        route.failureCount = 0;
    }

    /** Records that {@code nodeName} is unreachable, silent or not the leader, and moves on to the hint or next replica. */
    public void reportFailure(int partition, String nodeName, @Nullable String leaderHint) {
        Route route = routes.get(partition);
        if (!route.leader.equals(nodeName)) {
            return;
        }
        boolean useHint = leaderHint != null && view.findAddress(leaderHint) != null;
        route.leader = useHint ? Objects.requireNonNull(leaderHint) : route.getReplicaAfter(nodeName);
        route.lastFailureNanos = runtime.getLoop().getNanos();
        if (++route.failureCount % (4 * route.replicas.size()) == 0) {
            // The replicas may have moved; a timestamp brings the current map.
            view.getTimestamp();
        }
    }

    /** Tries another replica first wherever {@code nodeName} is the probable leader, to save a timeout. */
    void avoidNode(String nodeName) {
        for (Route route : routes) {
            if (route.leader.equals(nodeName)) {
                route.leader = route.getReplicaAfter(nodeName);
            }
        }
    }

    /** Returns whether the latest attempts at {@code partition} found no leader. */
    public boolean isKnownLeaderless(int partition) {
        Route route = routes.get(partition);
        return route.failureCount > 1 && runtime.getLoop().getNanos() - route.lastFailureNanos < LEADERLESS_NANOS;
    }

    /** Returns how long to wait before the next attempt, after {@code failedAttemptCount} of them. */
    public static long getRetryDelayNanos(int failedAttemptCount) {
        return failedAttemptCount <= 1
                ? 0
                : Math.min(MAX_RETRY_DELAY_NANOS, MIN_RETRY_DELAY_NANOS << Math.min(failedAttemptCount - 2, 8));
    }

    /**
     * Sends {@code request} until the leader of {@code partition} answers, so it may be delivered more than once. Fails
     * with the handler's {@link StratagraphException}, or as retryable at {@code deadlineNanos}.
     *
     * @param redirectOf returns null for a leader's response
     */
    public <Q, R> CompletableFuture<R> callLeader(
            int partition,
            RpcMethod<Q, R> method,
            Q request,
            long deadlineNanos,
            Function<R, @Nullable Redirect> redirectOf) {
        return callLeader(partition, method, request, deadlineNanos, FIRST_ATTEMPT_TIMEOUT_NANOS, redirectOf);
    }

    /** Like the other overload, for a request that may take {@code firstAttemptTimeoutNanos} on a healthy leader. */
    public <Q, R> CompletableFuture<R> callLeader(
            int partition,
            RpcMethod<Q, R> method,
            Q request,
            long deadlineNanos,
            long firstAttemptTimeoutNanos,
            Function<R, @Nullable Redirect> redirectOf) {
        LeaderCall<Q, R> call = new LeaderCall<>(partition, method, request, deadlineNanos, redirectOf);
        call.attemptTimeoutNanos = firstAttemptTimeoutNanos;
        call.send();
        return call;
    }

    private final class LeaderCall<Q, R> extends CompletableFuture<R> {
        private final int partition;
        private final RpcMethod<Q, R> method;
        private final Q request;
        private final long deadlineNanos;
        private final Function<R, @Nullable Redirect> redirectOf;
        private long attemptTimeoutNanos;
        private int failedAttemptCount;
        private int timeoutCount;

        LeaderCall(
                int partition,
                RpcMethod<Q, R> method,
                Q request,
                long deadlineNanos,
                Function<R, @Nullable Redirect> redirectOf) {
            this.partition = partition;
            this.method = method;
            this.request = request;
            this.deadlineNanos = deadlineNanos;
            this.redirectOf = redirectOf;
        }

        void send() {
            String nodeName = getLeader(partition);
            long remainingNanos = deadlineNanos - runtime.getLoop().getNanos();
            if (remainingNanos <= 0) {
                completeExceptionally(StratagraphException.retryable(
                        "No leader of partition=%d answered method=%s before the deadline, after attempts=%d"
                                .formatted(partition, method, failedAttemptCount)));
                return;
            }
            runtime.getRpc()
                    .call(getAddress(nodeName), method, request, Math.min(attemptTimeoutNanos, remainingNanos))
                    .whenComplete((response, error) -> {
                        if (error == null) {
                            onResponse(nodeName, response);
                        } else {
                            onError(nodeName, Futures.unwrap(error));
                        }
                    });
        }

        private void onResponse(String nodeName, R response) {
            Redirect redirect = redirectOf.apply(response);
            if (redirect == null) {
                reportSuccess(partition, nodeName);
                complete(response);
            } else {
                retryCall(nodeName, redirect.leaderHint());
            }
        }

        private void onError(String nodeName, Throwable error) {
            if (!(error instanceof RpcException failure) || failure.getKind() == RpcException.Kind.REMOTE_FAILURE) {
                completeExceptionally(error);
                return;
            }
            // The first timeout ends before an election does, so the second attempt often goes to the same silent node.
            if (failure.getKind() == RpcException.Kind.TIMEOUT && ++timeoutCount > 1) {
                attemptTimeoutNanos *= 2;
            }
            retryCall(nodeName, null);
        }

        private void retryCall(String nodeName, @Nullable String leaderHint) {
            reportFailure(partition, nodeName, leaderHint);
            runtime.getLoop().schedule(getRetryDelayNanos(++failedAttemptCount), this::send);
        }
    }
}
