package io.stratagraph.front.server.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.stratagraph.front.memory.MemoryCharges;
import io.stratagraph.front.server.lane.BufferAccount;
import io.stratagraph.front.server.lane.ClientConnection;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.scheduling.PauseDetector;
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
 *
 * <p>With {@code autoping=False}, the driver sends no pong, and decodes the payload of a ping as a message. Until its first pong,
 * that payload is therefore a copy of the final message, which ends the response for such a driver.
 */
final class PythonResponseGate {
    /** The end of a response. Its buffer is on the heap, and needs no release. */
    interface FinalMessage {
        /** Sends the results as a partial message, which restarts the driver's timeout. Returns false for an error. */
        boolean trySendResultsAhead();

        /** Encodes what remains without the results, in at most 125 bytes. */
        byte[] encodePingPayload();

        WebSocketFrame createFrame();
    }

    /** A single message that is ready sooner is sent without a ping, because a shorter read timeout is unusable. */
    private static final long MIN_READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** For this long after a pause of the lane, a request may have waited in its socket. */
    private static final long PAUSE_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClientConnection connection;
    private final EventLoop loop;
    private final BufferAccount memory;
    private final PauseDetector pauses;

    /** Identifies the current request. */
    private long requestNumber;

    private byte[] pingPayload = {};
    private boolean hasReceivedPong;
    private long partialCount;

    /** A driver that responds to pings reads the first one by the end of this request, even if it fails on every message before it. */
    private long lastRequestBeforePong = Long.MAX_VALUE;

    private long requestStartNanos;
    private long pingNanos;
    private boolean hasSentPartial;
    private boolean isResponseComplete = true;

    /** Whether unread messages may precede the current response. The driver can fail on any of them. */
    private boolean hasUnreadMessages;

    /** No partial message precedes an error, so the driver's timeout can end right after its pong. */
    private boolean holdsSlowError;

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
    long startRequest(long arrivalNanos) {
        hasUnreadMessages |= !isResponseComplete;
        discardHeldFrame();
        isResponseComplete = false;
        hasSentPartial = false;
        requestStartNanos = arrivalNanos;
        return ++requestNumber;
    }

    /** Writes a partial message of the response to the request {@code number}, unless that is discarded. */
    void sendPartial(long number, WebSocketFrame frame) {
        if (isDiscarded(number)) {
            frame.release();
        } else {
            hasSentPartial = true;
            partialCount++;
            connection.write(frame);
        }
    }

    /** Writes the final message of the response to the request {@code number}: now, after a pong, or never. */
    void sendFinal(long number, FinalMessage message) {
        if (isDiscarded(number)) {
            return;
        }
        boolean ignoresPings = !hasReceivedPong && requestNumber > lastRequestBeforePong;
        if (ignoresPings || !mayHaveStoppedReading()) {
            isResponseComplete = true;
            connection.write(message.createFrame());
            return;
        }
        boolean isError = !message.trySendResultsAhead();
        holdsSlowError = isError && loop.getNanos() - requestStartNanos >= MIN_READ_TIMEOUT_NANOS;
        if (hasReceivedPong) {
            pingPayload = ByteBufUtil.getBytes(Unpooled.copyLong(requestNumber));
        } else {
            pingPayload = message.encodePingPayload();
            lastRequestBeforePong = Math.min(lastRequestBeforePong, requestNumber + partialCount + 1);
        }
        holdFrame(message.createFrame());
    }

    private boolean isDiscarded(long number) {
        return number != requestNumber || !connection.isOpen();
    }

    private boolean mayHaveStoppedReading() {
        return hasSentPartial
                || hasUnreadMessages
                || pauses.hasPausedSince(requestStartNanos - PAUSE_RECOVERY_NANOS)
                || loop.getNanos() - requestStartNanos >= MIN_READ_TIMEOUT_NANOS;
    }

    void handlePong(ByteBuf payload) {
        hasReceivedPong = true;
        WebSocketFrame frame = heldFrame;
        if (frame == null || !payload.equals(Unpooled.wrappedBuffer(pingPayload))) {
            return;
        }
        if (pauses.hasPausedSince(pingNanos)) {
            // The driver may have stopped reading since it sent the pong.
            sendPing();
        } else {
            connection.write(frame.retain());
            discardHeldFrame();
            isResponseComplete = true;
            hasUnreadMessages = holdsSlowError;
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
        connection.write(new PingWebSocketFrame(Unpooled.wrappedBuffer(pingPayload)));
    }

    private void holdFrame(WebSocketFrame frame) {
        heldFrame = frame;
        releaseConnection = connection.keepOpen();
        sendPing();
        memory.setByteCount(frame.content().capacity());
    }
}
