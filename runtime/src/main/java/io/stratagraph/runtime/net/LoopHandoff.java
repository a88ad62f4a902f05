package io.stratagraph.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes the events of an accepted socket from its I/O thread to its {@link Connection} on the event loop, in order. It
 * stops reading while the loop is behind on this connection, or the client is not reading its responses.
 */
final class LoopHandoff extends ChannelInboundHandlerAdapter {
    private final NettyLoop loop;
    private final Connection connection;

    /** The bytes of the frames that wait for the loop. */
    private final AtomicLong queuedBytes = new AtomicLong();

    LoopHandoff(NettyLoop loop, Connection connection) {
        this.loop = loop;
        this.connection = connection;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        int length = ((ByteBuf) message).readableBytes();
        if (queuedBytes.addAndGet(length) >= Connection.HIGH_WATER_BYTES) {
            updateAutoRead(context);
        }
        loop.execute(() -> {
            if (queuedBytes.getAndAdd(-length) >= Connection.HIGH_WATER_BYTES) {
                context.executor().execute(() -> updateAutoRead(context));
            }
            try {
                connection.channelRead(context, message);
            } catch (RuntimeException e) {
                connection.exceptionCaught(context, e);
            }
        });
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateAutoRead(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        loop.execute(() -> connection.channelInactive(context));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        loop.execute(() -> connection.exceptionCaught(context, error));
        context.close();
    }

    private void updateAutoRead(ChannelHandlerContext context) {
        context.channel()
                .config()
                .setAutoRead(context.channel().isWritable() && queuedBytes.get() < Connection.HIGH_WATER_BYTES);
    }
}
