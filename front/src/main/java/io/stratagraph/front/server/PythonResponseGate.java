package io.stratagraph.front.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the end of a response from a Python driver that has stopped reading it. Confined to the connection's loop.
 *
 * <p>After a read timeout or a value that it cannot decode, that driver reuses the connection with the rest of the response unread.
 * Its next request then ends at the first final message, without results or an error, and so does every later one. The driver
 * sends one request at a time and responds to a ping only while it reads. So a final message that it might not read waits for a
 * pong, and a new request discards what remains of the previous response.
 */
final class PythonResponseGate {
    /** A single message that is ready sooner is sent without a ping, because a shorter read timeout is unusable. */
    private static final long MIN_READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** For this long after a pause of the lane, a request may have waited in its socket. */
    private static final long PAUSE_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClientConnection connection;
    private final EventLoop loop;
    private final BufferAccount memory;
    private final PauseDetector pauses;

    /** Identifies the current request, and is the payload of its ping. */
    private long requestNumber;

    private long requestStartNanos;
    private long pingNanos;
    private boolean hasSentPartial;
    private boolean isResponseComplete = true;

    /** Whether unread messages may precede the current response. The driver can fail on any of them. */
    private boolean hasUnreadMessages;

    private @Nullable WebSocketFrame heldFrame;
    private Cancellable releaseConnection = () -> {};

    PythonResponseGate(ClientConnection connection) {
        this.connection = connection;
        this.loop = connection.getLane().loop();
        this.pauses = connection.getLane().dispatcher().getPauseDetector();
        this.memory = new BufferAccount(
                connection.getLane().memory(),
                () -> connection.abort(
                        ClientError.of(MemoryCharges.createPressureError("the output that the client has not read"))));
    }

    /** Discards the rest of the previous response, and returns the number of the new request. */
    long startRequest() {
        hasUnreadMessages |= !isResponseComplete;
        discardHeldFrame();
        isResponseComplete = false;
        hasSentPartial = false;
        requestStartNanos = loop.getNanos();
        return ++requestNumber;
    }

    /** Writes {@code frame} of the response to the request {@code number}, now, after a pong, or never. */
    void sendFrame(long number, WebSocketFrame frame, boolean isFinal) {
        if (number != requestNumber || !connection.isOpen()) {
            frame.release();
        } else if (!isFinal) {
            hasSentPartial = true;
            connection.write(frame);
        } else if (hasSentPartial
                || hasUnreadMessages
                || pauses.hasPausedSince(requestStartNanos - PAUSE_RECOVERY_NANOS)
                || loop.getNanos() - requestStartNanos >= MIN_READ_TIMEOUT_NANOS) {
            holdFrame(frame);
        } else {
            isResponseComplete = true;
            connection.write(frame);
        }
    }

    void handlePong(ByteBuf payload) {
        WebSocketFrame frame = heldFrame;
        if (frame == null || !payload.equals(Unpooled.copyLong(requestNumber))) {
            return;
        }
        if (pauses.hasPausedSince(pingNanos)) {
            // The driver may have stopped reading since it sent the pong.
            sendPing();
        } else {
            connection.write(frame.retain());
            discardHeldFrame();
            isResponseComplete = true;
            hasUnreadMessages = false;
        }
    }

    void discardHeldFrame() {
        if (heldFrame != null) {
            heldFrame.release();
            heldFrame = null;
            memory.setByteCount(0);
            releaseConnection.cancel();
        }
    }

    private void sendPing() {
        pingNanos = loop.getNanos();
        connection.write(new PingWebSocketFrame(Unpooled.copyLong(requestNumber)));
    }

    private void holdFrame(WebSocketFrame frame) {
        heldFrame = frame;
        releaseConnection = connection.keepOpen();
        sendPing();
        memory.setByteCount(frame.content().capacity());
    }
}
