package io.stratagraph.front.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Tells which messages of a WebSocket were sent before its client read a refusal of the {@link RollbackFence}. A ping precedes
 * that refusal, so they are those that precede the pong. Thread-safe.
 */
final class RefusalBarrier {
    private static final int MAX_SESSION_COUNT = 1_024;

    private final ClientConnection connection;

    /** The number of the ping before each session's last refusal, in ascending order. */
    private final SequencedMap<SessionKey, Long> pingNumbers = new LinkedHashMap<>();

    private long lastPingNumber;
    private volatile long lastPongNumber;

    RefusalBarrier(ClientConnection connection) {
        this.connection = connection;
    }

    /** The caller must then send the refusal through the connection's loop. */
    synchronized void sendPing(SessionKey session) {
        long number = ++lastPingNumber;
        pingNumbers.putLast(session, number);
        if (pingNumbers.size() > MAX_SESSION_COUNT) {
            pingNumbers.pollFirstEntry();
        }
        connection.getLane().loop().execute(() -> connection.write(new PingWebSocketFrame(Unpooled.copyLong(number))));
    }

    synchronized void handlePong(ByteBuf payload) {
        long number = payload.readableBytes() == Long.BYTES ? payload.getLong(payload.readerIndex()) : 0;
        if (number > lastPongNumber && number <= lastPingNumber) {
            lastPongNumber = number;
        }
    }

    long getLastPongNumber() {
        return lastPongNumber;
    }

    /** Returns whether a message that was read at {@code pongNumber} precedes the last refusal in {@code session}. */
    synchronized boolean precedesRefusal(SessionKey session, long pongNumber) {
        return pongNumber < pingNumbers.getOrDefault(session, 0L);
    }
}
