package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a message is read for before its sender has authenticated.
 *
 * @param id null if the message has no readable one
 * @param operation empty if the message has no readable one
 */
public record RequestHeader(
        @Nullable UUID id, String operation, @Nullable String saslResponse) {
    /** This much of a message includes its request id, and all of a SASL response. */
    public static final int PREFIX_BYTES = 4 << 10;

    static ByteBuf slicePrefix(ByteBuf message) {
        return message.slice(message.readerIndex(), Math.min(message.readableBytes(), PREFIX_BYTES));
    }
}
