package io.stratagraph.front.server.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Unmasks each small binary frame that has arrived whole into a heap array, from which the request is decoded without a
 * further copy. Netty's decoder, which takes a pooled buffer per frame, reads all other frames and reports violations.
 *
 * <p>A message that is too large or is evicted does not close the connection, since a driver would reconnect and continue its
 * transaction. It is passed on as a prefix, and its rest is discarded. For that, Netty's decoder gets only whole frames.
 */
final class RequestFrameDecoder extends WebSocket13FrameDecoder {
    enum Truncation {
        TOO_LARGE,
        EVICTED
    }

    private record HeldFrame(ByteBuf bytes, Truncation cause) {}

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int MASKED = 0x80;

    /** That of one read from the socket. */
    private static final int MAX_IDLE_CAPACITY = 64 << 10;

    /** The first two bytes and a 16-bit length, or those two and half of the masking key. */
    private static final int PREFIX_BYTES = 4;

    /** Whether Netty's decoder has seen a violation or the end of the connection. */
    private boolean isDelegating;

    private boolean isWithinFragmentedMessage;

    private final LongConsumer bufferListener;

    /** The bytes of the current message that the aggregator holds. */
    private long fragmentBytes;

    private final int maxMessageBytes;
    private long reportedBytes;
    private boolean isEvicted;
    private boolean isDiscardingMessage;
    private long discardedRemainder;
    private @Nullable Truncation truncation;

    /** The truncated frame that follows {@code discardedRemainder}. The Java driver closes a connection that responds to a frame before its end. */
    private @Nullable HeldFrame heldFrame;

    /** {@code bufferListener} learns how many bytes of an incomplete message the connection holds. */
    RequestFrameDecoder(WebSocketDecoderConfig config, LongConsumer bufferListener) {
        super(config);
        this.bufferListener = bufferListener;
        this.maxMessageBytes = config.maxFramePayloadLength();
    }

    /** Returns why the message that the pipeline is handling is only a prefix, or null if it is whole. */
    @Nullable
    Truncation getTruncation() {
        return truncation;
    }

    /** Truncates the incomplete message. That takes a task of its own, since the caller may be within this decoder. */
    void evictMessage(ChannelHandlerContext context) {
        isEvicted = true;
        context.executor().execute(() -> {
            try {
                if (isEvicted && !context.isRemoved()) {
                    truncateEvictedMessage(context);
                }
            } catch (Exception e) {
                context.fireExceptionCaught(e);
            }
        });
    }

    private void truncateEvictedMessage(ChannelHandlerContext context) throws Exception {
        if (isWithinFragmentedMessage && !isDelegating) {
            List<Object> output = new ArrayList<>();
            passPrefix(context, FrameHeader.EMPTY_CONTINUATION, Unpooled.EMPTY_BUFFER, Truncation.EVICTED, output);
            output.forEach(context::fireChannelRead);
            reportBufferedBytes(0);
        }
        channelRead(context, Unpooled.EMPTY_BUFFER);
    }

    /** Netty keeps its input buffer at its largest capacity until it is empty, so the rest of a mostly read one is moved. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        super.channelRead(context, message);
        ByteBuf buffer = internalBuffer();
        if (buffer.isReadable() && buffer.capacity() > Math.max(MAX_IDLE_CAPACITY, 2L * buffer.readableBytes())) {
            super.channelRead(
                    context, context.alloc().buffer(buffer.readableBytes()).writeBytes(buffer));
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        bufferListener.accept(0);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        truncation = null;
        int startIndex = input.readerIndex();
        if (discardedRemainder > 0) {
            int length = (int) Math.min(discardedRemainder, input.readableBytes());
            discardedRemainder -= length;
            input.skipBytes(length);
            if (discardedRemainder == 0 && heldFrame != null) {
                truncation = heldFrame.cause();
                delegateFrame(context, heldFrame.bytes(), output);
                heldFrame = null;
            }
        } else if (isDelegating) {
            delegateFrame(context, input, output);
        } else if (!isWithinFragmentedMessage && !isDiscardingMessage && tryDecodeSmallFrame(input, output)) {
            isEvicted = false;
        } else {
            readFrame(context, input, output);
        }
        reportBufferedBytes(fragmentBytes + (input.readerIndex() == startIndex ? input.readableBytes() : 0));
    }

    private void reportBufferedBytes(long byteCount) {
        if (byteCount > 0 || reportedBytes > 0) {
            reportedBytes = byteCount;
            bufferListener.accept(byteCount);
        }
    }

    /** Consumes nothing unless {@code input} has all that is kept of the frame. */
    private void readFrame(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        FrameHeader header = FrameHeader.peekHeader(input);
        if (header == null) {
            return;
        }
        int payloadBytes = input.readableBytes() - header.byteCount();
        boolean isTooLarge = header.isData() && header.length() > maxMessageBytes - fragmentBytes;
        if (!header.isValid()) {
            delegateFrame(context, input, output);
        } else if (header.isData() && isDiscardingMessage) {
            input.skipBytes(header.byteCount());
            discardedRemainder = header.length();
            isDiscardingMessage = !header.isFinal();
        } else if (!isTooLarge && payloadBytes >= header.length()) {
            delegateFrame(context, input, output);
        } else if ((isTooLarge || isEvicted) && payloadBytes >= header.getPrefixLength()) {
            Truncation cause = isTooLarge ? Truncation.TOO_LARGE : Truncation.EVICTED;
            passPrefix(context, header, input.skipBytes(header.byteCount()), cause, output);
        }
    }

    private void passPrefix(
            ChannelHandlerContext context, FrameHeader header, ByteBuf payload, Truncation cause, List<Object> output)
            throws Exception {
        truncation = cause;
        discardedRemainder = header.length() - header.getPrefixLength();
        isDiscardingMessage = !header.isFinal();
        ByteBuf frame = header.encodeTruncated().writeBytes(payload, header.getPrefixLength());
        if (!isWithinFragmentedMessage && discardedRemainder > 0) {
            heldFrame = new HeldFrame(frame, cause);
        } else {
            delegateFrame(context, frame, output);
        }
    }

    private void delegateFrame(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        isDelegating = true;
        super.decode(context, input, output);
        if (!output.isEmpty() && output.getLast() instanceof WebSocketFrame frame) {
            isDelegating = frame instanceof CloseWebSocketFrame;
            if (!(frame instanceof PingWebSocketFrame || frame instanceof PongWebSocketFrame)) {
                isWithinFragmentedMessage = !frame.isFinalFragment();
                isEvicted &= isWithinFragmentedMessage;
                fragmentBytes = isWithinFragmentedMessage
                        ? fragmentBytes + frame.content().readableBytes()
                        : 0;
            }
        }
    }

    private static boolean tryDecodeSmallFrame(ByteBuf input, List<Object> output) {
        if (input.readableBytes() < PREFIX_BYTES) {
            return false;
        }
        int prefix = input.getInt(input.readerIndex());
        int lengthByte = ((prefix >>> 16) & 0xFF) - MASKED;
        boolean isExtended = lengthByte == FrameBatcher.EXTENDED_LENGTH;
        int length = isExtended ? prefix & 0xFFFF : lengthByte;
        int keyOffset = isExtended ? PREFIX_BYTES : Short.BYTES;
        if (prefix >>> 24 != FrameBatcher.FINAL_BINARY_FRAME
                || length < 0
                || isExtended != (length >= FrameBatcher.EXTENDED_LENGTH)
                || input.readableBytes() < keyOffset + Integer.BYTES + length) {
            return false;
        }
        long key = input.skipBytes(keyOffset).readUnsignedInt();
        long mask = key << Integer.SIZE | key;
        int paddedLength = Math.ceilDiv(length, Long.BYTES) * Long.BYTES;
        ByteBuf payload = new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, paddedLength, paddedLength);
        byte[] bytes = payload.array();
        input.readBytes(bytes, 0, length);
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            LONG.set(bytes, offset, (long) LONG.get(bytes, offset) ^ mask);
        }
        output.add(new BinaryWebSocketFrame(payload.writerIndex(length)));
        return true;
    }
}
