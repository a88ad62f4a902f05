package io.stratagraph.front.server.request;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.wire.UnreadableValue;
import io.stratagraph.front.server.wire.WireFormat;
import io.stratagraph.front.server.wire.WireResponse;
import io.stratagraph.model.StratagraphException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;

/** The reply channel of one request: any number of partial messages, then one final message or one error. */
public abstract class Responder {

    /** An HTTP response is encoded in pieces, because the collector handles a large array badly. */
    private static final int UNSTREAMED_PIECE_SIZE = 128;

    /** The id of a response that belongs to no request. */
    public static final UUID UNMATCHED_REQUEST_ID = new UUID(0, 0);

    private final WireFormat format;
    private final DriverProfile driver;
    private final UUID requestId;
    private final boolean asTraversers;
    private boolean sentPartial;
    private volatile boolean leavesTransactionOpen;

    protected Responder(WireFormat format, DriverProfile driver, UUID requestId, boolean asTraversers) {
        this.driver = driver;
        this.format = format;
        this.requestId = requestId;
        this.asTraversers = asTraversers;
    }

    /** Creates a responder that encodes as {@code original} does. */
    protected Responder(Responder original) {
        this(original.format, original.driver, original.requestId, original.asTraversers);
    }

    /** Returns whether the protocol has partial messages. */
    public abstract boolean isStreaming();

    /** Returns a future that completes, on any loop, when the client has little left to read or has gone. */
    public abstract CompletableFuture<Void> awaitCapacity();

    /** Sends the final message, or a partial one without waiting for the socket. */
    public abstract void send(ByteBuf message);

    /** Like {@link #send}, for the message that ends the results. */
    public void sendFinal(ByteBuf message) {
        send(message);
    }

    public abstract void sendError(ClientError error);

    /** Records that the request belongs to a transaction which a later request ends. Thread-safe. */
    public void markTransactionOpen() {
        leavesTransactionOpen = true;
    }

    public final boolean leavesTransactionOpen() {
        return leavesTransactionOpen;
    }

    public final DriverProfile getDriver() {
        return driver;
    }

    /** Sends {@code message} and returns {@link #awaitCapacity}. */
    final CompletableFuture<Void> sendPartial(ByteBuf message) {
        sentPartial = true;
        send(message);
        return awaitCapacity();
    }

    /** Sends the remaining results of {@link #encodeMessages}, as one message if the protocol has no partial ones. */
    final void sendLastMessages(Collection<ByteBuf> messages) {
        if (isStreaming() || messages.size() == 1) {
            Iterator<ByteBuf> remaining = messages.iterator();
            while (remaining.hasNext()) {
                ByteBuf message = remaining.next();
                if (remaining.hasNext()) {
                    send(message);
                } else {
                    sendFinal(message);
                }
            }
        } else {
            send(format.joinResponses(encodeResults(List.of(), true), messages));
        }
    }

    final boolean hasSentPartial() {
        return sentPartial;
    }

    /** Returns whether results may carry a bulk. Thread-safe. */
    final boolean acceptsBulk() {
        return asTraversers;
    }

    /** Encodes {@code results} as messages of at most {@code batchSize}, or as pieces for {@link #sendLastMessages} to join. Thread-safe. */
    final List<ByteBuf> encodeMessages(List<?> results, int batchSize, boolean last) {
        int pieceSize = isStreaming() ? batchSize : UNSTREAMED_PIECE_SIZE;
        if (results.size() <= pieceSize) {
            return List.of(encodeResults(results, last || !isStreaming()));
        }
        List<ByteBuf> messages = new ArrayList<>();
        for (int start = 0; start < results.size(); start += pieceSize) {
            int end = Math.min(results.size(), start + pieceSize);
            messages.add(encodeResults(results.subList(start, end), (last && end == results.size()) || !isStreaming()));
        }
        return messages;
    }

    /** Encodes one message of results. Thread-safe. */
    public final ByteBuf encodeResults(List<?> results, boolean last) {
        if (last && results.isEmpty() && isStreaming()) {
            return encodeResponse(WireResponse.ofStatus(requestId, ResponseStatusCode.NO_CONTENT, ""));
        }
        ResponseStatusCode status = last ? ResponseStatusCode.SUCCESS : ResponseStatusCode.PARTIAL_CONTENT;
        return encodeResponse(WireResponse.ofResults(requestId, status, results, asTraversers, driver));
    }

    public final ByteBuf encodeError(ClientError error) {
        return encodeResponse(error.toResponse(requestId));
    }

    /** Encodes {@code error} under an id of no request. */
    public final ByteBuf encodeUnmatchedError(ClientError error) {
        return encodeResponse(error.toResponse(UNMATCHED_REQUEST_ID));
    }

    /** Encodes an {@link UnreadableValue} under an id of no request, so that no reader can take it for a success. */
    public final ByteBuf encodeUnreadable(ClientError error) {
        List<?> results = List.of(new UnreadableValue(error.message()));
        return encodeResponse(new WireResponse(
                UNMATCHED_REQUEST_ID, error.status(), error.message(), Map.of(), results, false, driver));
    }

    public final ByteBuf encodeStatus(ResponseStatusCode status) {
        return encodeResponse(WireResponse.ofStatus(requestId, status, ""));
    }

    public final UUID getRequestId() {
        return requestId;
    }

    public final String getMimeType() {
        return format.getMimeType();
    }

    private ByteBuf encodeResponse(WireResponse response) {
        try {
            return format.encodeResponse(response);
        } catch (StratagraphException e) {
            throw e;
        } catch (IOException | RuntimeException | OutOfMemoryError | StackOverflowError e) {
            throw StratagraphException.invalidRequest("cannot encode the results as %s in at most %d bytes: %s"
                    .formatted(format.getMimeType(), WireResponse.MAX_BYTES, e.getMessage()));
        }
    }
}
