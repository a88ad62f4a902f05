package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.server.driver.DriverArgumentCheck;
import io.stratagraph.front.server.driver.DriverProfile;
import java.io.IOException;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Decodes requests and encodes responses for one MIME type. Thread-safe. */
public interface WireFormat {
    String getMimeType();

    /**
     * Decodes the readable bytes of {@code input}. Memory use is proportional to their count, whatever lengths they
     * declare.
     *
     * @throws MalformedRequestException for any invalid input
     */
    WireRequest decodeRequest(ByteBuf input);

    /** Like the other overload, and refuses what {@code driver} has probably sent differently from what its program meant. */
    default WireRequest decodeRequest(ByteBuf message, DriverProfile driver) {
        WireRequest request = decodeRequest(message);
        return request.withArguments(
                DriverArgumentCheck.checkArguments(request.arguments(), driver, this instanceof GraphBinaryFormat));
    }

    /** Reads at most {@link RequestHeader#PREFIX_BYTES} of {@code input}, and no part of a query. Accepts any input, and consumes nothing. */
    RequestHeader decodeHeader(ByteBuf input);

    /** Returns null if only {@link #decodeRequest} can tell what {@code input} is. Consumes nothing. */
    default @Nullable RequestSummary summarizeRequest(ByteBuf input) {
        return null;
    }

    /** Returns the encoding in a heap buffer, which needs no release. Throws if it exceeds {@link WireResponse#MAX_BYTES}. */
    ByteBuf encodeResponse(WireResponse response) throws IOException;

    /** Joins encoded responses that differ from {@code emptyResponse} only by having results, without copying those. */
    ByteBuf joinResponses(ByteBuf emptyResponse, Collection<ByteBuf> responses);

    /** Returns the format of {@code mimeType}, or null if it is not supported. */
    static @Nullable WireFormat findFormat(String mimeType) {
        return switch (mimeType) {
            case GraphBinaryFormat.MIME_TYPE -> GraphBinaryFormat.STANDARD;
            case GraphBinaryFormat.STRING_RESULTS_MIME_TYPE -> GraphBinaryFormat.STRING_RESULTS;
            case GraphSonFormat.MIME_TYPE, GraphSonFormat.MIME_TYPE + ";types=true", "application/json" ->
                GraphSonFormat.TYPED;
            case GraphSonFormat.UNTYPED_MIME_TYPE -> GraphSonFormat.UNTYPED;
            default -> null;
        };
    }
}
