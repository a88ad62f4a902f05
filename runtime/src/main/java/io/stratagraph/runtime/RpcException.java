package io.stratagraph.runtime;

/** A call that ended without a response from its handler. Carries no stack trace, since it is routine. */
public final class RpcException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** What the caller may conclude about the request. */
    public enum Kind {
        /** No handler received the request, and none will. */
        NOT_SENT,
        /** The connection closed after the request may have been sent. */
        CONNECTION_LOST,
        /** No response arrived in time. The request may have run, or may still run. */
        TIMEOUT,
        /** The handler failed with an unexpected exception, possibly after it had an effect. */
        REMOTE_FAILURE
    }

    private final Kind kind;

    public RpcException(Kind kind, String message) {
        super(message, null, false, false);
        this.kind = kind;
    }

    public static RpcException createTimeout(RpcMethod<?, ?> method, NodeAddress address, long timeoutNanos) {
        return new RpcException(
                Kind.TIMEOUT,
                "No response to " + method + " from " + address + " within timeoutMillis=" + timeoutNanos / 1_000_000);
    }

    public static RpcException createNoHandler(int methodId) {
        return new RpcException(Kind.NOT_SENT, "The node does not serve methodId=" + methodId);
    }

    public Kind getKind() {
        return kind;
    }
}
