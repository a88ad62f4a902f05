package io.stratagraph.front.server.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the small binary frames between two flushes into one buffer, where Netty's encoder would allocate and queue a
 * buffer for each. Any other message goes to that encoder, in order.
 */
final class FrameBatcher extends ChannelOutboundHandlerAdapter {
    static final int FINAL_BINARY_FRAME = 0x82;
    /** The length byte that announces a 16-bit length (RFC 6455, section 5.2). */
    static final int EXTENDED_LENGTH = 126;

    private static final int MAX_HEADER_BYTES = 4;
    private static final int BATCH_BYTES = 16 << 10;

    private @Nullable ByteBuf batch;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (!(message instanceof BinaryWebSocketFrame frame)
                || !promise.isVoid()
                || frame.content().readableBytes() > BATCH_BYTES - MAX_HEADER_BYTES) {
            writeBatch(context);
            context.write(message, promise);
            return;
        }
        int length = frame.content().readableBytes();
        if (batch != null && batch.writableBytes() < length + MAX_HEADER_BYTES) {
            writeBatch(context);
        }
        if (batch == null) {
            batch = context.alloc().ioBuffer(BATCH_BYTES);
        }
        batch.writeByte(FINAL_BINARY_FRAME);
        if (length < EXTENDED_LENGTH) {
            batch.writeByte(length);
        } else {
            batch.writeByte(EXTENDED_LENGTH).writeShort(length);
        }
        batch.writeBytes(frame.content());
        frame.release();
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        writeBatch(context);
        context.flush();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (batch != null) {
            batch.release();
            batch = null;
        }
    }

    private void writeBatch(ChannelHandlerContext context) {
        ByteBuf frames = batch;
        if (frames != null) {
            batch = null;
            context.write(frames, context.voidPromise());
        }
    }
}
