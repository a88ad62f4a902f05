package io.stratagraph.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Batched messaging between nodes. All methods, handlers and listeners run on the event loop.
 *
 * <p>A request is encoded before {@link #call} or {@link #send} returns, and all messages of one loop iteration for one
 * address share a frame. Connections open on demand. This layer never resends, but protocol code must tolerate loss,
 * duplication and reordering: callers retry, and the simulated network does all three.
 */
public interface Rpc {
    /**
     * Sends {@code request}. The future completes on the loop, never before this method returns, with the response,
     * the handler's {@code StratagraphException} or an {@link RpcException}. Timeouts have a resolution of 10 ms.
     */
    <Q, R> CompletableFuture<R> call(NodeAddress address, RpcMethod<Q, R> method, Q request, long timeoutNanos);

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

    /** Reports each closed inbound connection. A hint only: a peer that loses power closes nothing. */
    void addInboundCloseListener(Consumer<RpcPeer> listener);

    /** Reports each outbound connection that closed or could not be opened. A hint only. */
    void addOutboundCloseListener(Consumer<NodeAddress> listener);

    /** Returns false while so many bytes are queued for {@code address} that bulk senders should wait. */
    boolean isWritable(NodeAddress address);

    ClusterMembership getMembership();
}
