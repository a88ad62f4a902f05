package io.stratagraph.runtime;

/** The server's end of a connection, as one event loop uses it. */
public interface CallResponder {
    /** Returns an id that no other connection of this node has. */
    long getConnectionId();

    boolean isOpen();

    /** Encodes and sends a response, which ends the call unless {@code isPartial}. Sends nothing if encoding throws. */
    <R> void sendResponse(long callId, RpcMethod<?, R> method, R response, boolean isPartial);

    /** Ends the call with {@code error}, which is a {@code StratagraphException} or an {@link RpcException}. */
    void sendError(long callId, RuntimeException error);
}
