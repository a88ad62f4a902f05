package io.stratagraph.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.NotSslRecordException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.ProtocolException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection, which carries requests in one direction and their responses in the other.
 *
 * <p>After the {@link Handshake}, the stream consists of frames: a 4-byte length and the messages of one loop iteration.
 * A message is a tag byte (a request's method id or a response's status), a variable-width call id (0 for a one-way
 * request), a 4-byte length and the payload.
 */
abstract class Connection extends ChannelInboundHandlerAdapter {
    static final int STATUS_OK = 0;
    static final int STATUS_ERROR = 1;
    static final int STATUS_RPC_ERROR = 2;
    static final long ONE_WAY_CALL_ID = 0;

    /** Above this many queued bytes, bulk senders wait and a server stops reading requests. */
    static final int HIGH_WATER_BYTES = 4 << 20;

    /** Above this many queued bytes, requests are refused. */
    static final int MAX_QUEUED_BYTES = 64 << 20;

    static final int MAX_MESSAGE_BYTES = 128 << 20;

    /** A frame is written at once when it reaches this size. */
    private static final int FULL_FRAME_BYTES = 256 << 10;

    private static final int MAX_FRAME_BYTES = MAX_QUEUED_BYTES + MAX_MESSAGE_BYTES + FULL_FRAME_BYTES;

    final NettyRpc rpc;
    private final Runnable flushTask = this::flushAtEndOfIteration;
    private ByteWriter frame = new ByteWriter();
    private @Nullable Channel channel;
    private boolean isEstablished;
    private boolean isFlushScheduled;
    private boolean isClosed;

    Connection(NettyRpc rpc) {
        this.rpc = rpc;
    }

    /** Handles one message. {@code payload} is valid only during the call. */
    abstract void onMessage(int tag, long callId, ByteReader payload);

    abstract void onClosed(String reason);

    /** Sets up {@code newChannel}, which leads to {@code server}, or was accepted if that is null. */
    final void attach(Channel newChannel, @Nullable NodeAddress server) {
        channel = newChannel;
        newChannel.config().setOption(ChannelOption.TCP_NODELAY, true);
        newChannel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(HIGH_WATER_BYTES / 2, HIGH_WATER_BYTES));
        newChannel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 1 << 20));
        NettyTransport.enableDeadPeerDetection(newChannel);
        rpc.getSecurity().addTls(newChannel, server);
        NettyLoop loop = rpc.getLoop();
        boolean isOnIoThread = !newChannel.eventLoop().equals(loop.getNettyLoop());
        if (isOnIoThread) {
            // An I/O thread that lags then sends the frames of several iterations with one system call.
            newChannel.pipeline().addLast(new FlushConsolidationHandler(Integer.MAX_VALUE, true));
        }
        Handshake handshake = new Handshake(
                rpc.getSecurity(),
                rpc.getMembership(),
                server,
                () -> loop.runNowOrExecute(() -> {
                    isEstablished = true;
                    scheduleFlush();
                }));
        newChannel
                .pipeline()
                .addLast(
                        handshake,
                        new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                        isOnIoThread ? new LoopHandoff(loop, this) : this);
    }

    /** Appends a message to the current frame. If encoding throws, the frame is unchanged. */
    final <T> void write(int tag, long callId, Codec<T> codec, T value) {
        int start = frame.getSize();
        try {
            frame.writeByte(tag);
            frame.writeVarLong(callId);
            int lengthOffset = frame.getSize();
            frame.writeInt(0);
            codec.encode(frame, value);
            int length = frame.getSize() - lengthOffset - Integer.BYTES;
            if (length > MAX_MESSAGE_BYTES) {
                throw StratagraphException.invalidRequest(
                        "A message of %d bytes exceeds maxMessageBytes=%d".formatted(length, MAX_MESSAGE_BYTES));
            }
            frame.setInt(lengthOffset, length);
        } catch (RuntimeException | Error e) {
            frame.truncate(start);
            throw e;
        }
        if (frame.getSize() >= FULL_FRAME_BYTES) {
            writeFrame();
        }
        scheduleFlush();
    }

    /** Returns the bytes not yet handed to the kernel; Netty's share counts only above the low watermark. */
    final long getQueuedBytes() {
        boolean isBacklogged = isEstablished && channel != null && channel.isActive() && !channel.isWritable();
        return frame.getSize()
                + (isBacklogged && channel != null ? channel.bytesBeforeWritable() + HIGH_WATER_BYTES : 0);
    }

    final boolean isEstablished() {
        return isEstablished;
    }

    public final boolean isOpen() {
        return !isClosed;
    }

    final void close(String reason) {
        if (!isClosed) {
            isClosed = true;
            if (channel != null) {
                channel.close();
            }
            rpc.getLoop().runGuarded(() -> onClosed(reason));
        }
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf received = (ByteBuf) message;
        int length = received.readableBytes();
        byte[] bytes = rpc.getReceiveBuffer(length);
        received.readBytes(bytes, 0, length).release();
        ByteReader reader = new ByteReader(bytes, 0, length);
        int messageCount = 0;
        while (reader.hasRemaining() && isEstablished && !isClosed && !rpc.isStopped()) {
            int tag = reader.readByte();
            long callId = reader.readVarLong();
            int payloadLength = reader.readInt();
            onMessage(tag, callId, new ByteReader(bytes, reader.skip(payloadLength), payloadLength));
            messageCount++;
        }
        rpc.getMetrics().receivedMessages.add(messageCount);
        rpc.getLoop().recordReceivedMessages(messageCount);
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        close("closed by the peer");
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        Throwable cause = error.getCause() instanceof IOException wrapped ? wrapped : error;
        if (cause instanceof NotSslRecordException) {
            // Netty's message dumps the received bytes, which may be a misdirected request with its password.
            cause = new ProtocolException("The peer does not use TLS");
        }
        if (cause instanceof Error fatal) {
            rpc.getLoop().runGuarded(() -> {
                throw fatal;
            });
        } else if (!isClosed
                && (cause instanceof ProtocolException
                        || cause instanceof SSLException
                        || !(cause instanceof IOException))) {
            rpc.reportRejectedConnection(context.channel(), cause);
        }
        close(String.valueOf(cause.getMessage()));
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            rpc.getLoop().scheduleFlush(flushTask);
        }
    }

    private void flushAtEndOfIteration() {
        isFlushScheduled = false;
        writeFrame();
        if (channel != null && isEstablished && !rpc.isStopped()) {
            channel.flush();
        }
    }

    private void writeFrame() {
        int length = frame.getSize();
        if (channel == null || !isEstablished || length == 0 || rpc.isStopped()) {
            return;
        }
        ByteBuf buffer = channel.alloc().directBuffer(Integer.BYTES + length);
        buffer.writeInt(length).writeBytes(frame.getBuffer(), 0, length);
        if (frame.getBuffer().length > 2 * FULL_FRAME_BYTES) {
            frame = new ByteWriter();
        } else {
            frame.truncate(0);
        }
        rpc.getMetrics().sentFrames.increment();
        rpc.getMetrics().sentBytes.add(length);
        channel.write(buffer, channel.voidPromise());
    }
}
