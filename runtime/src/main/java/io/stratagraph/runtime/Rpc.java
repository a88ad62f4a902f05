package io.stratagraph.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Batched messaging between nodes. All methods, handlers and listeners run on the event loop.
 *
 * <p>A request is encoded before {@link #call} or {@link #send} returns. The messages of all loops for one address
 * share frames, which a busy node sends at intervals. Connections open on demand. This layer never resends, but protocol code must tolerate loss,
 * duplication and reordering: callers retry, and the simulated network does all three.
 */
public interface Rpc {
    /**
     * Sends {@code request}. The future completes on the loop, never before this method returns, with the response,
     * the handler's {@code StratagraphException} or an {@link RpcException}. Timeouts have a resolution of 10 ms.
     * Cancelling the future cancels the handler's {@link RpcPeer#getContext}.
     */
    default <Q, R> CompletableFuture<R> call(
            NodeAddress address, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        return callStreaming(address, method, request, timeoutNanos, _ -> {});
    }

    /**
     * Like {@link #call}, and passes the partial responses of one run of the handler to {@code partialListener}, in order. If the
     * future succeeds, none of them is missing. None arrives after the future has completed. If a message of the call is lost, it
     * fails as {@code CONNECTION_LOST}.
     */
    <Q, R> CompletableFuture<R> callStreaming(
            NodeAddress address, RpcMethod<Q, R> method, Q request, long timeoutNanos, Consumer<R> partialListener);

    /**
     * Runs {@code task} once, just before the next frame of data messages leaves for {@code address}. Collect requests until then,
     * and send them as one. On a node with little traffic that is at the end of this loop iteration.
     */
    void runBeforeSend(NodeAddress address, Runnable task);

    /** Returns the current least time between two frames to one address, which grows with the node's traffic and peers. */
    long getSendIntervalNanos();

    /** Reports a finished request of a client, so that the send interval does not delay requests that never overlap. */
    default void recordClientRequest(long durationNanos) {}

    /** Returns whether the node's first loop reads all responses, and hands them to the other loops. */
    default boolean hasSingleSocketLoop() {
        return false;
    }

    /** Directs this node's requests for {@code partition} to this loop. The first loop gets those of an unbound partition. */
    void bindPartition(int partition);

    /** Sends {@code request} without a response. It is dropped if the address is unreachable or its queue is full. */
    <Q> void send(NodeAddress address, RpcMethod<Q, ?> method, Q request);

    /** Sets the handler of {@code method}. A call of a method without a handler fails as {@code NOT_SENT}. */
    <Q, R> void register(RpcMethod<Q, R> method, RpcHandler<Q, R> handler);

    /** Sets the handler of a method that is used with {@link #send}. */
    default <Q, R> void registerOneWay(RpcMethod<Q, R> method, BiConsumer<RpcPeer, Q> handler) {
        CompletableFuture<R> completed = CompletableFuture.completedFuture(null);
        register(method, (peer, request) -> {
            handler.accept(peer, request);
            return completed;
        });
    }

    /** Reports the id of each closed inbound connection. A hint only: a peer that loses power closes nothing. */
    void addInboundCloseListener(LongConsumer listener);

    /** Reports each outbound connection that closed or could not be opened. A hint only. */
    void addOutboundCloseListener(Consumer<NodeAddress> listener);

    /** Returns whether a frame is arriving slowly on an inbound connection. Its sender runs, but its later messages are delayed. */
    boolean isRequestInTransit(long connectionId);

    /** Returns when the last frame of an inbound connection was sent, on the sender's clock. Only differences have a meaning. */
    int getLastSendTimeMicros(long connectionId);

    /** Like {@link #isRequestInTransit}, for the responses to the short calls to {@code address}. */
    boolean isResponseInTransit(NodeAddress address);

    ClusterMembership getMembership();
}
