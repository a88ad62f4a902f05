package io.stratagraph.front.server.lane;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.wire.GraphBinaryFormat;
import io.stratagraph.front.server.wire.WireFormat;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The prefix of a binary request message: one length byte, then a MIME type. */
public final class MessageHeader {

    private static final ByteBuf MIME_TYPE_START = encodeAscii("application/");
    private static final ByteBuf GRAPH_BINARY = encodeAscii(GraphBinaryFormat.STANDARD.getMimeType());

    private MessageHeader() {}

    private static ByteBuf encodeAscii(String text) {
        return Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.US_ASCII));
    }

    public static boolean isPresent(ByteBuf message) {
        return message.readableBytes() > MIME_TYPE_START.capacity()
                && message.readableBytes() > message.getUnsignedByte(message.readerIndex())
                && ByteBufUtil.equals(
                        message, message.readerIndex() + 1, MIME_TYPE_START, 0, MIME_TYPE_START.capacity());
    }

    /** Consumes a header that is present; returns null if its type is not supported. */
    public static @Nullable WireFormat readFormat(ByteBuf message) {
        ByteBuf mimeType = message.readSlice(message.readUnsignedByte());
        return mimeType.equals(GRAPH_BINARY)
                ? GraphBinaryFormat.STANDARD
                : WireFormat.findFormat(mimeType.toString(StandardCharsets.US_ASCII));
    }
}
