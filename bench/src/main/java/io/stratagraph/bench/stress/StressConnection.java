package io.stratagraph.bench.stress;

import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.jspecify.annotations.Nullable;

/**
 * A WebSocket that reads only on demand and keeps only the status of each response. A driver does neither, so its own memory
 * would limit the results.
 */
final class StressConnection implements WebSocket.Listener, AutoCloseable {
    /** In GraphBinary, the status code follows the version and the nullable request id. */
    private static final int STATUS_OFFSET = 18;

    private static final Pattern JSON_STATUS = Pattern.compile("\"code\":(\\d+)");

    private final ByteBuffer prefix = ByteBuffer.allocate(Outcome.PREFIX_BYTES);
    private final CompletableFuture<WebSocket> socket;
    private volatile CompletableFuture<Outcome> nextOutcome = new CompletableFuture<>();
    private volatile @Nullable Throwable closeCause;

    StressConnection(HttpClient http, NodeAddress endpoint) {
        this.socket = http.newWebSocketBuilder().buildAsync(URI.create("ws://" + endpoint + "/gremlin"), this);
    }

    /** The previous message must have been sent. */
    CompletableFuture<?> sendMessage(byte[] message) {
        return socket.thenCompose(open -> open.sendBinary(ByteBuffer.wrap(message), true));
    }

    /** Reads up to the next final response. */
    CompletableFuture<Outcome> readOutcome() {
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        nextOutcome = outcome;
        Throwable cause = closeCause;
        if (cause != null) {
            outcome.completeExceptionally(cause);
        }
        return socket.thenCompose(open -> {
            open.request(1);
            return outcome;
        });
    }

    @Override
    public void onOpen(WebSocket webSocket) {
        // The default implementation starts to read.
    }

    @Override
    public @Nullable CompletionStage<?> onBinary(WebSocket webSocket, ByteBuffer data, boolean last) {
        prefix.put(data.slice(data.position(), Math.min(data.remaining(), prefix.remaining())));
        Outcome outcome = null;
        if (last) {
            outcome = parseResponse(prefix.flip());
            prefix.clear();
        }
        if (outcome == null) {
            webSocket.request(1);
        } else {
            nextOutcome.complete(outcome);
        }
        return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket webSocket, int statusCode, String reason) {
        onError(webSocket, new IOException("The connection closed with status=%d: %s".formatted(statusCode, reason)));
        return null;
    }

    @Override
    public void onError(WebSocket webSocket, Throwable error) {
        closeCause = error;
        nextOutcome.completeExceptionally(error);
    }

    /** Returns null for a partial response. */
    private static @Nullable Outcome parseResponse(ByteBuffer prefix) {
        int statusCode;
        if (prefix.get(0) == '{') {
            Matcher status = JSON_STATUS.matcher(StandardCharsets.ISO_8859_1.decode(prefix.duplicate()));
            // Only a long error message moves the code out of the prefix.
            statusCode = status.find() ? Integer.parseInt(status.group(1)) : ResponseStatusCode.SERVER_ERROR.getValue();
        } else {
            statusCode = prefix.getInt(STATUS_OFFSET);
        }
        return switch (ResponseStatusCode.getFromValue(statusCode)) {
            case PARTIAL_CONTENT -> null;
            case SUCCESS, NO_CONTENT -> Outcome.FINISHED;
            default -> Outcome.parseError(prefix);
        };
    }

    @Override
    public void close() {
        socket.thenAccept(WebSocket::abort);
    }
}
