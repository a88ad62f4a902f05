package io.stratagraph.front.server.lane;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.stratagraph.front.server.wire.GraphBinaryFormat;
import io.stratagraph.front.server.wire.WireFormat;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The prefix of a binary request message: one length byte, then a MIME type. */
public final class MessageHeader {

    private static final byte[] MIME_TYPE_START = encodeAscii("application/");
    private static final byte[] GRAPH_BINARY = encodeAscii(GraphBinaryFormat.STANDARD.getMimeType());

    private MessageHeader() {}

    private static byte[] encodeAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }

    public static boolean isPresent(ByteBuf message) {
        return message.readableBytes() > MIME_TYPE_START.length
                && message.readableBytes() > message.getUnsignedByte(message.readerIndex())
                && hasBytes(message, message.readerIndex() + 1, MIME_TYPE_START);
    }

    /** Consumes a header that is present; returns null if its type is not supported. */
    public static @Nullable WireFormat readFormat(ByteBuf message) {
        int length = message.readUnsignedByte();
        boolean isGraphBinary = length == GRAPH_BINARY.length && hasBytes(message, message.readerIndex(), GRAPH_BINARY);
        message.skipBytes(length);
        return isGraphBinary
                ? GraphBinaryFormat.STANDARD
                : WireFormat.findFormat(
                        message.toString(message.readerIndex() - length, length, StandardCharsets.US_ASCII));
    }

    /** The message must have enough bytes from {@code index} on. Comparing arrays avoids a check of the buffer per word. */
    private static boolean hasBytes(ByteBuf message, int index, byte[] expected) {
        if (!message.hasArray()) {
            return Arrays.equals(ByteBufUtil.getBytes(message, index, expected.length), expected);
        }
        int start = message.arrayOffset() + index;
        return Arrays.equals(message.array(), start, start + expected.length, expected, 0, expected.length);
    }
}
