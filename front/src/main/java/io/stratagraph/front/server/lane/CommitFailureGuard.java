package io.stratagraph.front.server.lane;

import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.Responder;
import io.stratagraph.front.server.session.SessionKey;
import io.stratagraph.model.StratagraphException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that the last session request of a connection was a commit that failed. Confined to the connection's loop.
 *
 * <p>The synchronous Python driver's {@code tx.commit()} ignores the response to the commit, and any error response to the
 * {@code close} that it sends next. It raises an exception only if that response is unreadable, missing or has an unknown id. After a
 * read timeout, it takes the response to the commit for that one. The asynchronous driver has the same user agent, raises a {@code
 * GremlinServerError} for an error with any id, and then sends no close.
 *
 * <p>So the error of a commit has an id of no request. If the close has already arrived, it is also unreadable, which makes the
 * synchronous driver quote its message.
 */
public final class CommitFailureGuard {
    /** The driver must have stopped reading when the connection closes, or its next write fails. */
    private static final long CLOSE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private @Nullable SessionKey session;
    private @Nullable ClientError failure;

    /** Records a response in the session {@code key}. {@code commitError} is null unless the request was a commit that failed. */
    void recordResponse(SessionKey key, @Nullable ClientError commitError) {
        session = key;
        failure = commitError;
    }

    /** Returns the error of the commit that directly precedes the close of the session {@code key}, if any, once. */
    @Nullable
    ClientError takeFailure(SessionKey key) {
        ClientError error = key.equals(session) ? failure : null;
        recordResponse(key, null);
        return error;
    }

    /**
     * Returns the text that replaces the request id in the HTTP refusal of a close. The Python driver raises a {@code
     * KeyError} that quotes an id that it does not know. The commit may have succeeded, so the text has no other error code.
     */
    public static String describeRefusedClose(ClientError refusal) {
        return StratagraphException.unknownOutcome(
                        "the close of the session was refused with status=%d, so its commit is not confirmed"
                                .formatted(refusal.httpStatus().code()))
                .getMessage();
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
