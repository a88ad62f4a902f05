package io.stratagraph.protocol.cluster;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether one loop can reach one replica of a partition. A slow call proves nothing, since its handler may be waiting. So while
 * calls are open and nothing arrives, the monitor sends probes, and only their silence makes the replica unreachable. Silence is
 * counted in ticks, so a pause of this node does not add to it.
 */
public final class ReplicaMonitor {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaMonitor.class);
    private static final int PROBE_PERIOD_TICKS = 2;

    /** Less than {@link PartitionRouter#FIRST_ATTEMPT_TIMEOUT_NANOS}, so that a second attempt takes another route. */
    private static final int MAX_SILENT_TICKS = 7;

    /** No successor is elected sooner after the last response of a leader. */
    private static final int OVERDUE_TICKS = 10;

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final int partition;
    private final String nodeName;

    /** Nearly all calls end long before their timeout, and so never need a timer. Each tick removes those that have ended. */
    private final List<OrderedCall<?>> untimedCalls = new ArrayList<>();

    /** At least 0. */
    private int openCallCount;

    private long silentTickCount;

    /** The ticks with open calls since the last response to a call other than a probe. */
    private long unansweredTickCount;

    private long probeRoundTripNanos;
    private boolean isUnreachable;

    /** Whether a connection has been closed or refused since the last response. */
    private boolean isDisconnected;

    /** Numbers the probes and the {@link OrderedCall}s, which the replica starts in that order. */
    private long lastSentNumber;

    /** {@code highestAnsweredNumber <= lastSentNumber}. */
    private long highestAnsweredNumber;

    private long lastProbeNumber;

    ReplicaMonitor(NodeRuntime runtime, ClusterView view, int partition, String nodeName) {
        this.runtime = runtime;
        this.view = view;
        this.partition = partition;
        this.nodeName = nodeName;
    }

    /** Returns whether a call failed with {@code error} because no response arrived. */
    public static boolean isLinkFailure(Throwable error) {
        return error instanceof RpcException failure && failure.getKind() != RpcException.Kind.REMOTE_FAILURE;
    }

    public static boolean isTimeout(Throwable error) {
        return error instanceof RpcException failure && failure.getKind() == RpcException.Kind.TIMEOUT;
    }

    public String getNodeName() {
        return nodeName;
    }

    public NodeAddress getAddress() {
        return view.getRouter().getAddress(nodeName);
    }

    public boolean isUnreachable() {
        return isUnreachable;
    }

    /** Returns whether calls are open, and the replica has ignored a probe for a tick or is unreachable. */
    boolean isSilent() {
        return openCallCount > 0
                && (isUnreachable || silentTickCount > PROBE_PERIOD_TICKS + probeRoundTripNanos / TICK_NANOS);
    }

    /** Returns whether {@link #isSilent} can hold before the next tick or failure. */
    boolean isSuspect() {
        return isUnreachable || silentTickCount > PROBE_PERIOD_TICKS;
    }

    /** Returns whether the replica is unreachable although its connection is open, as when its process gets no processor time. */
    boolean isStalled() {
        return isUnreachable && !isDisconnected;
    }

    long getProbeRoundTripNanos() {
        return probeRoundTripNanos;
    }

    /** Records a call to the replica. {@link #endCall} must follow. */
    public void beginCall() {
        openCallCount++;
        view.getRouter().scheduleTick();
    }

    /** Records the end of a call, which failed or was cancelled unless {@code error} is null. */
    public void endCall(@Nullable Throwable error) {
        if (--openCallCount < 0) {
            throw new IllegalStateException(
                    "Node=%s has openCallCount=%d for partition=%d".formatted(nodeName, openCallCount, partition));
        }
        recordOutcome(error);
        if (isResponse(error)) {
            unansweredTickCount = 0;
        } else if (error != null && isTimeout(error)) {
            reportOverdueCall();
        }
    }

    /** Records a partial response to a call. */
    public void recordResponse() {
        unansweredTickCount = 0;
        markReachable();
    }

    private void markReachable() {
        silentTickCount = 0;
        isDisconnected = false;
        if (isUnreachable) {
            isUnreachable = false;
            LOG.info("The replica of partition={} on node={} responds again", partition, nodeName);
        }
    }

    /**
     * Calls a method of the commit class. The call outlasts {@code timeoutNanos}, up to {@code maxTimeoutNanos}, while it is evidently
     * queued: the replica is reachable, and has answered nothing that was sent later. A copy would only lengthen that queue.
     */
    <Q, R> CompletableFuture<R> callInOrder(
            RpcMethod<Q, R> method, Q request, long timeoutNanos, long maxTimeoutNanos) {
        beginCall();
        OrderedCall<R> call = new OrderedCall<>(
                method, runtime.getRpc().call(getAddress(), method, request, maxTimeoutNanos), timeoutNanos);
        if (!call.startTimerIfNear(call.startNanos)) {
            untimedCalls.add(call);
        }
        call.transportCall.whenComplete(call::acceptResponse);
        return call;
    }

    boolean hasOpenCalls() {
        return openCallCount > 0;
    }

    /** Returns whether the monitor needs another tick. */
    boolean tick() {
        if (!untimedCalls.isEmpty()) {
            long nowNanos = runtime.getLoop().getNanos();
            untimedCalls.removeIf(call -> call.isFinished || call.startTimerIfNear(nowNanos));
        }
        if (openCallCount == 0 && silentTickCount < PROBE_PERIOD_TICKS && !isUnreachable) {
            silentTickCount = 0;
            return false;
        }
        if (silentTickCount > 0 && runtime.getRpc().isResponseInTransit(getAddress())) {
            // The responses to probes wait behind it.
            silentTickCount = 0;
        }
        if (++silentTickCount % PROBE_PERIOD_TICKS == 0) {
            measureLatency();
        }
        if (isSuspect()) {
            view.getRouter().addSuspectRoute(partition);
        }
        if (silentTickCount >= MAX_SILENT_TICKS + probeRoundTripNanos / TICK_NANOS) {
            markUnreachable("it does not respond to probes");
        }
        if (openCallCount > 0 && ++unansweredTickCount >= OVERDUE_TICKS) {
            reportOverdueCall();
        }
        return true;
    }

    /** Sends a probe, and returns its round trip plus the delay that it reports, or the probe's timeout if it fails. */
    CompletableFuture<Long> measureLatency() {
        long startNanos = runtime.getLoop().getNanos();
        long number = ++lastSentNumber;
        lastProbeNumber = number;
        return runtime.getRpc()
                .call(getAddress(), RoutingMethods.PROBE, partition, PROBE_TIMEOUT_NANOS)
                .handle((delayMicros, error) -> {
                    recordOutcome(error);
                    if (error != null) {
                        return PROBE_TIMEOUT_NANOS;
                    }
                    highestAnsweredNumber = Math.max(highestAnsweredNumber, number);
                    long roundTripNanos = runtime.getLoop().getNanos() - startNanos;
                    probeRoundTripNanos = Math.min(roundTripNanos, PROBE_TIMEOUT_NANOS);
                    return roundTripNanos + TimeUnit.MICROSECONDS.toNanos(delayMicros);
                });
    }

    private void reportOverdueCall() {
        view.getRouter().getRoute(partition).checkForSuccessor(this);
    }

    private static boolean isResponse(@Nullable Throwable error) {
        return error == null || error instanceof StratagraphException;
    }

    private void recordOutcome(@Nullable Throwable error) {
        if (isResponse(error)) {
            markReachable();
        } else if (error != null && isLinkFailure(error) && !isTimeout(error)) {
            isDisconnected = true;
            markUnreachable(String.valueOf(error.getMessage()));
        }
    }

    private void markUnreachable(String cause) {
        if (!isUnreachable) {
            isUnreachable = true;
            view.getRouter().addSuspectRoute(partition);
            LOG.info("The replica of partition={} on node={} is unreachable: {}", partition, nodeName, cause);
        }
    }

    private final class OrderedCall<R> extends CompletableFuture<R> {
        final long startNanos = runtime.getLoop().getNanos();
        final CompletableFuture<R> transportCall;
        private final long number = ++lastSentNumber;
        private final RpcMethod<?, R> method;
        private final long timeoutNanos;
        private @Nullable Cancellable timer;
        boolean isFinished;

        OrderedCall(RpcMethod<?, R> method, CompletableFuture<R> transportCall, long timeoutNanos) {
            this.method = method;
            this.transportCall = transportCall;
            this.timeoutNanos = timeoutNanos;
        }

        /** Returns false, and starts no timer, if the next tick is early enough for that. */
        boolean startTimerIfNear(long nowNanos) {
            long remainingNanos = startNanos + timeoutNanos - nowNanos;
            if (remainingNanos <= 2 * TICK_NANOS) {
                timer = runtime.getLoop().schedule(Math.max(0, remainingNanos), this::expireUnlessQueued);
            }
            return timer != null;
        }

        void acceptResponse(R result, @Nullable Throwable error) {
            if (error != null) {
                failCall(error);
            } else {
                highestAnsweredNumber = Math.max(highestAnsweredNumber, number);
                finishCall(null);
                complete(result);
            }
        }

        private void failCall(Throwable error) {
            if (!isFinished) {
                finishCall(error);
                transportCall.cancel(false);
                completeExceptionally(error);
            }
        }

        private void finishCall(@Nullable Throwable error) {
            isFinished = true;
            if (timer != null) {
                timer.cancel();
            }
            endCall(error);
        }

        private void expireUnlessQueued() {
            if (!isUnreachable && highestAnsweredNumber < number) {
                if (lastProbeNumber < number) {
                    measureLatency();
                }
                timer = runtime.getLoop().schedule(TICK_NANOS, this::expireUnlessQueued);
            } else {
                failCall(RpcException.createTimeout(
                        method, getAddress(), runtime.getLoop().getNanos() - startNanos));
            }
        }
    }
}
