package io.stratagraph.protocol.cluster;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Directs one loop's requests to the replicas of partitions, and through another replica if a link is broken. A wrong guess of
 * the leader costs a round trip and never changes a result.
 */
public final class PartitionRouter {
    public static final long FIRST_ATTEMPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long MAX_LINK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(750);
    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    /** A leadership transfer takes up to this many of the shortest delays. Doubling sooner would make its requests wait up to twice as long. */
    private static final int SHORT_RETRY_DELAY_COUNT = 8;

    /** A replica's response that it does not lead, with the node that it believes to lead. */
    public record Redirect(@Nullable String leaderHint) {}

    private final NodeRuntime runtime;
    private final ClusterView view;

    /** By partition id. The route of a deleted partition stays, for the calls that are still open. */
    private final Int2ObjectMap<PartitionRoute> routes = new Int2ObjectLinkedOpenHashMap<>();

    /** Includes every route for which {@link PartitionRoute#isSuspect} holds, so that healthy routes need no periodic check. */
    private final Set<PartitionRoute> suspectRoutes = new LinkedHashSet<>();

    private boolean isTickScheduled;

    PartitionRouter(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
    }

    void update(ClusterMap map) {
        for (PartitionPlacement placement : map.partitions()) {
            routes.computeIfAbsent(placement.id(), id -> new PartitionRoute(runtime, view, id))
                    .update(map, placement.replicas());
        }
    }

    /** {@code partition} must be from a map of this loop's view. Only {@link #callLeader} accepts any id. */
    public PartitionRoute getRoute(int partition) {
        PartitionRoute route = routes.get(partition);
        if (route == null) {
            throw new IllegalArgumentException("No cluster map of this loop has had partition=" + partition);
        }
        return route;
    }

    public String getLeader(int partition) {
        return getRoute(partition).getLeaderName();
    }

    /** Returns the address of a node that {@link #getLeader} has named. */
    public NodeAddress getAddress(String nodeName) {
        return Objects.requireNonNull(view.findAddress(nodeName), nodeName);
    }

    /** Records that {@code nodeName} served a request as the leader of {@code partition}. */
    public void reportSuccess(int partition, String nodeName) {
        getRoute(partition).reportSuccess(nodeName);
    }

    /** Records that {@code nodeName} is unreachable, silent or not the leader, and moves on to the hint or next replica. */
    public void reportFailure(int partition, String nodeName, @Nullable String leaderHint) {
        getRoute(partition).reportFailure(nodeName, leaderHint);
    }

    /** Tries another replica first wherever {@code nodeName} is the probable leader, to save a timeout. */
    void avoidNode(String nodeName) {
        routes.values().forEach(route -> route.avoidLeader(nodeName));
    }

    /** Returns whether the latest attempts at {@code partition} found no leader. */
    public boolean isKnownLeaderless(int partition) {
        return getRoute(partition).isKnownLeaderless();
    }

    /** Completes with whether a leader of {@code partition} has responded by {@code deadlineNanos}. */
    public CompletableFuture<Boolean> probeLeader(int partition, long deadlineNanos) {
        return callLeader(
                        partition,
                        RoutingMethods.GET_LEADER_TERM,
                        partition,
                        deadlineNanos,
                        term -> term > 0 ? null : new Redirect(null))
                .handle((_, error) -> error == null);
    }

    /** Returns whether calls to some partition wait for a leader, or for one that does not respond. */
    public boolean hasLeaderlessPartition() {
        suspectRoutes.removeIf(route -> !route.isSuspect());
        return suspectRoutes.stream().anyMatch(PartitionRoute::isWaitingForLeader);
    }

    /** Must accompany each change that can make {@link PartitionRoute#isSuspect} true for {@code partition}. */
    void addSuspectRoute(int partition) {
        suspectRoutes.add(getRoute(partition));
    }

    /** Returns of how many partitions reads avoid the replica on {@code nodeName}. */
    long countAvoidedReplicas(String nodeName) {
        return routes.values().stream()
                .filter(route -> route.isAvoided(nodeName))
                .count();
    }

    /** Returns the serving partitions that have no reachable replica, or whose reads are being refused because none serves them. */
    public List<Integer> listUnavailablePartitions() {
        return view.getMap().slots().listServingPartitions().stream()
                .filter(partition -> getRoute(partition).isUnavailable())
                .toList();
    }

    /** Returns what a timeout must allow for the link to the replica: the round trip of its last probe, or 0 without one. */
    public long getLinkDelayNanos(int partition, String nodeName) {
        return Math.min(getRoute(partition).getMonitor(nodeName).getProbeRoundTripNanos(), MAX_LINK_DELAY_NANOS);
    }

    /** Like {@link Rpc#call} to the replica of {@code partition} on {@code nodeName}, through a relay if it is unreachable. */
    public <Q, R> CompletableFuture<R> callReplica(
            int partition, String nodeName, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        PartitionRoute route = getRoute(partition);
        ReplicaMonitor target = route.getMonitor(nodeName);
        ReplicaMonitor relay = route.findRelay(target);
        if (relay == null) {
            target.beginCall();
            return runtime.getRpc()
                    .call(target.getAddress(), method, request, timeoutNanos)
                    .whenComplete((_, error) -> target.endCall(error));
        }
        return Forwarding.call(runtime.getRpc(), relay.getAddress(), nodeName, method, request, timeoutNanos)
                .whenComplete((_, error) -> {
                    if (error != null && ReplicaMonitor.isLinkFailure(Futures.unwrap(error))) {
                        route.reportRelayFailure(target, relay);
                    }
                });
    }

    /** Like {@link #callReplica}, without a response. */
    public <Q> void sendToReplica(int partition, String nodeName, RpcMethod<Q, ?> method, Q request) {
        PartitionRoute route = getRoute(partition);
        ReplicaMonitor relay = route.findRelay(route.getMonitor(nodeName));
        if (relay == null) {
            runtime.getRpc().send(getAddress(nodeName), method, request);
        } else {
            Forwarding.send(runtime.getRpc(), relay.getAddress(), nodeName, method, request);
        }
    }

    /** Starts the timer of the {@link ReplicaMonitor}s, which stops when none of them needs it. */
    void scheduleTick() {
        if (!isTickScheduled) {
            isTickScheduled = true;
            runtime.getLoop().schedule(ReplicaMonitor.TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        isTickScheduled = false;
        long nowNanos = runtime.getLoop().getNanos();
        for (PartitionRoute route : routes.values()) {
            if (route.tick(nowNanos)) {
                scheduleTick();
            }
        }
    }

    /** Returns how long to wait before the next attempt, after {@code failedAttemptCount} of them. */
    public static long getRetryDelayNanos(int failedAttemptCount) {
        return computeRetryDelayNanos(failedAttemptCount, SHORT_RETRY_DELAY_COUNT);
    }

    private static long computeRetryDelayNanos(int failedAttemptCount, int shortDelayCount) {
        int doublingCount = Math.clamp(failedAttemptCount - 1L - shortDelayCount, 0, 8);
        return failedAttemptCount <= 1 ? 0 : Math.min(MAX_RETRY_DELAY_NANOS, MIN_RETRY_DELAY_NANOS << doublingCount);
    }

    /**
     * Sends {@code request} until the leader of {@code partition} responds, so it may be delivered more than once. Fails
     * with the handler's {@link StratagraphException}, or as retryable at {@code deadlineNanos}. It also fails as retryable once
     * the partition is deleted, and if a new map does not have it either.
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
        if (!routes.containsKey(partition)) {
            // Another node has named the partition. A timestamp brings the current map.
            return view.getTimestamp()
                    .thenCompose(_ -> routes.containsKey(partition)
                            ? callLeader(
                                    partition, method, request, deadlineNanos, firstAttemptTimeoutNanos, redirectOf)
                            : CompletableFuture.failedFuture(createAbsenceError(partition)));
        }
        LeaderCall<Q, R> call = new LeaderCall<>(partition, method, request, deadlineNanos, redirectOf);
        call.attemptTimeoutNanos = firstAttemptTimeoutNanos;
        PartitionRoute route = getRoute(partition);
        route.addOpenLeaderCalls(1);
        call.whenComplete((_, _) -> route.addOpenLeaderCalls(-1));
        call.send();
        return call;
    }

    /** Returns the refusal of a request for a partition that the current map does not have. */
    public static StratagraphException createAbsenceError(int partition) {
        return StratagraphException.retryable("The cluster map no longer has partition=" + partition);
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
            if (view.getMap().slots().isDeleted(partition)) {
                completeExceptionally(createAbsenceError(partition));
                return;
            }
            String nodeName = getLeader(partition);
            long remainingNanos = deadlineNanos - runtime.getLoop().getNanos();
            if (remainingNanos <= 0) {
                completeExceptionally(StratagraphException.retryable(
                        "The timeout ended before partition=%d completed method=%s, after attempts=%d; unreachable nodes=%s"
                                .formatted(
                                        partition,
                                        method,
                                        failedAttemptCount,
                                        getRoute(partition).listUnreachableNodes())));
                return;
            }
            long timeoutNanos = Math.min(attemptTimeoutNanos + getLinkDelayNanos(partition, nodeName), remainingNanos);
            ReplicaMonitor monitor = getRoute(partition).getMonitor(nodeName);
            CompletableFuture<R> attempt = method.workClass() == WorkClass.COMMIT && !monitor.isUnreachable()
                    ? monitor.callInOrder(method, request, timeoutNanos, remainingNanos)
                    : callReplica(partition, nodeName, method, request, timeoutNanos);
            attempt.whenComplete((response, error) -> {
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
                reportFailure(partition, nodeName, redirect.leaderHint());
                retryCall();
            }
        }

        private void onError(String nodeName, Throwable error) {
            if (!ReplicaMonitor.isLinkFailure(error)) {
                completeExceptionally(error);
                return;
            }
            // The first timeout ends before an election does, so the second attempt often goes to the same silent node.
            if (ReplicaMonitor.isTimeout(error) && ++timeoutCount > 1) {
                attemptTimeoutNanos *= 2;
            }
            // A leader that responds to probes is only slow, and the other requests must keep going to it.
            if (getRoute(partition).getMonitor(nodeName).isUnreachable()) {
                reportFailure(partition, nodeName, null);
            }
            retryCall();
        }

        private void retryCall() {
            // Each commit retries by itself, so short delays would multiply the load of an overloaded leader.
            int shortDelayCount = method.workClass() == WorkClass.COMMIT ? 1 : SHORT_RETRY_DELAY_COUNT;
            runtime.getLoop().schedule(computeRetryDelayNanos(++failedAttemptCount, shortDelayCount), this::send);
        }
    }
}
