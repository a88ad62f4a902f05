package io.stratagraph.runtime;

import java.util.concurrent.CompletableFuture;

/** Serves one {@link RpcMethod} on the event loop. */
@FunctionalInterface
public interface RpcHandler<Q, R> {
    /**
     * Returns a future that must complete on the loop. A {@code StratagraphException}, thrown or returned, reaches the
     * caller with its code and message; any other exception is logged and reaches the caller as an {@link
     * RpcException} of kind {@code REMOTE_FAILURE}.
     */
    CompletableFuture<R> handle(RpcPeer peer, Q request);
}
