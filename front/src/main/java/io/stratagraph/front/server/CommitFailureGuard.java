package io.stratagraph.front.server;

import io.stratagraph.front.server.wire.WireRequest;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that the last session request of a connection was a commit that failed. Confined to the connection's loop.
 *
 * <p>The Python driver's {@code tx.commit()} ignores the response to the commit, and any error response to the
 * {@code close} that it sends next. It raises an exception only if that response is unreadable or missing.
 */
final class CommitFailureGuard {
    /** The driver must have stopped reading when the connection closes, or its next write fails. */
    private static final long CLOSE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private @Nullable Object sessionId;
    private @Nullable ClientError failure;

    /** Records the response to {@code message}, which is a success if {@code error} is null. */
    void recordResponse(WireRequest message, @Nullable ClientError error) {
        Object messageSessionId = message.arguments().get(Tokens.ARGS_SESSION);
        if (messageSessionId != null) {
            boolean isCommit = message.arguments().get(Tokens.ARGS_GREMLIN) instanceof Bytecode bytecode
                    && GraphOp.TX_COMMIT.equals(bytecode);
            sessionId = messageSessionId;
            failure = isCommit ? error : null;
        }
    }

    /** Returns the error of the commit that directly precedes {@code close}, if any, once. */
    @Nullable
    ClientError takeFailure(WireRequest close) {
        ClientError error = Objects.equals(sessionId, close.arguments().get(Tokens.ARGS_SESSION)) ? failure : null;
        recordResponse(close, null);
        return error;
    }

    /**
     * Responds to a close so that the Python driver raises an exception with the message of {@code error}.
     *
     * <p>The driver then keeps the session's WebSocket, and repeats the close when the application closes its connection.
     * A second response, which waits in the driver's queue until then, lets that succeed although the socket has closed.
     */
    static void raiseInPython(ClientConnection connection, Responder responder, ClientError error) {
        responder.send(responder.encodeUnreadable(error));
        if (responder.isStreaming()) {
            responder.sendError(error);
            connection.getLane().loop().schedule(CLOSE_DELAY_NANOS, connection::close);
        }
    }
}
