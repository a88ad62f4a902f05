package io.stratagraph.runtime;

import io.stratagraph.runtime.work.RequestContext;

/** The caller of one request, and the inbound connection on which the request arrived. */
public interface RpcPeer {
    /** Returns an id that no other connection of this runtime has. Use it, not the peer, as a hash key. */
    long getConnectionId();

    /** Returns false once the connection has closed. */
    boolean isOpen();

    /**
     * Returns the context of the call, with the caller's class and remaining time. It is cancelled when the caller cancels the
     * call, times out or disconnects, and closed when the handler's future completes. First ask for it inside the handler.
     */
    RequestContext getContext();

    /** Sends part of the response to a call of {@code method}, ahead of the handler's result; see {@link Rpc#callStreaming}. */
    <R> void sendPartialResponse(RpcMethod<?, R> method, R response);
}
