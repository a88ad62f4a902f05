package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;

/** Encodes final messages that fit into the payload of a WebSocket ping. They have only what the Python driver reads. */
public final class PingMessages {
    private static final int MAX_PAYLOAD_BYTES = 125;

    /** The status of a GraphBinary response follows its version and its nullable request id. */
    private static final int GRAPH_BINARY_STATUS_INDEX = 18;

    private static final String GRAPHSON_SUCCESS = "\"code\":200";
    private static final String GRAPHSON_PARTIAL_CONTENT = "\"code\":206";

    private PingMessages() {}

    /** Changes the status of a final {@code message} with results to 206. Returns false for a message without results. */
    public static boolean tryMarkPartial(WireFormat format, ByteBuf message) {
        if (format instanceof GraphSonFormat) {
            // The status precedes the results.
            int headerBytes = Math.min(message.readableBytes(), MAX_PAYLOAD_BYTES);
            int index =
                    message.toString(0, headerBytes, StandardCharsets.US_ASCII).indexOf(GRAPHSON_SUCCESS);
            if (index >= 0) {
                message.setCharSequence(index, GRAPHSON_PARTIAL_CONTENT, StandardCharsets.US_ASCII);
            }
            return index >= 0;
        }
        boolean hasResults = message.getInt(GRAPH_BINARY_STATUS_INDEX) == ResponseStatusCode.SUCCESS.getValue();
        if (hasResults) {
            message.setInt(GRAPH_BINARY_STATUS_INDEX, ResponseStatusCode.PARTIAL_CONTENT.getValue());
        }
        return hasResults;
    }

    /**
     * Encodes a message without results, with the start of {@code text}. A complete GraphSON error does not fit, so its text
     * replaces the request id, for which the driver raises a {@code KeyError} that quotes it.
     */
    public static byte[] encodeStatus(WireFormat format, UUID requestId, ResponseStatusCode status, String text) {
        int maxTextLength = MAX_PAYLOAD_BYTES - encodeUnbounded(format, requestId, status, "").length;
        String truncated = text.substring(0, Math.min(text.length(), maxTextLength));
        // Each remaining character takes one byte in both formats.
        return encodeUnbounded(format, requestId, status, truncated.replaceAll("[^ -~]|[\"\\\\]", "?"));
    }

    private static byte[] encodeUnbounded(WireFormat format, UUID requestId, ResponseStatusCode status, String text) {
        if (format instanceof GraphSonFormat) {
            return "{\"requestId\":\"%s\",\"status\":{\"code\":%s},\"result\":{\"meta\":{},\"data\":0}}"
                    .formatted(status.isSuccess() ? requestId : text, status.getValue())
                    .getBytes(StandardCharsets.US_ASCII);
        }
        try {
            return ByteBufUtil.getBytes(format.encodeResponse(WireResponse.ofStatus(requestId, status, text)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
