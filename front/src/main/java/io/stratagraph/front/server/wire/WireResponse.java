package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.stratagraph.front.server.driver.DriverProfile;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.jspecify.annotations.Nullable;

/**
 * One response message.
 *
 * @param results null in a message without data; an item is a value, or a {@code Traverser} that carries a bulk
 * @param asTraversers whether every result is sent as a traverser, as the response to bytecode requires
 * @param driver the reader of the results
 */
public record WireResponse(
        @Nullable UUID requestId,
        ResponseStatusCode status,
        String message,
        Map<String, Object> attributes,
        @Nullable List<?> results,
        boolean asTraversers,
        DriverProfile driver) {

    /** Bounds the encoding of one message. */
    public static final int MAX_BYTES = 256 << 20;

    private static final int TYPICAL_HEADER_BYTES = 64;
    private static final int TYPICAL_VALUE_BYTES = 20;
    private static final int MAX_INITIAL_BYTES = 16 << 10;

    public static WireResponse ofStatus(@Nullable UUID requestId, ResponseStatusCode status, String message) {
        return new WireResponse(requestId, status, message, Map.of(), null, false, DriverProfile.UNKNOWN);
    }

    public static WireResponse ofResults(
            UUID requestId, ResponseStatusCode status, List<?> results, boolean asTraversers, DriverProfile driver) {
        return new WireResponse(requestId, status, "", Map.of(), results, asTraversers, driver);
    }

    /** A heap buffer costs less than a pooled one, and needs no release if the attempt is abandoned. */
    static ByteBuf createBuffer(int initialCapacity) {
        return new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, initialCapacity, MAX_BYTES);
    }

    /** Returns the initial capacity for the encoding. A buffer that is too small is copied as it grows. */
    int estimateBytes() {
        if (results == null || results.isEmpty()) {
            return TYPICAL_HEADER_BYTES + message.length();
        }
        long valuesPerResult = results.getFirst() instanceof Map<?, ?> map ? 2L + map.size() : 1;
        return (int) Math.min(
                MAX_INITIAL_BYTES, TYPICAL_HEADER_BYTES + TYPICAL_VALUE_BYTES * valuesPerResult * results.size());
    }
}
