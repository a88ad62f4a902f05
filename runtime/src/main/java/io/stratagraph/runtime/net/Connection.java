package io.stratagraph.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.NotSslRecordException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection, which carries requests in one direction and their responses in the other. Every loop of the
 * node may append messages to it. One loop, the socket loop, reads the socket. The loop that ends a frame writes it, unless the
 * connection has TLS or a backlog.
 *
 * <p>After the {@link Handshake}, the stream consists of frames: a length, the client's send interval and a send time, of 4 bytes
 * each, and {@link Envelopes messages}. A response frame repeats the send time of the request frame that it completes, if any.
 */
abstract class Connection extends ChannelInboundHandlerAdapter {
    /** Above this many queued bytes, a server stops reading requests. */
    static final int HIGH_WATER_BYTES = 4 << 20;

    /** Above this many queued bytes, requests are refused. */
    static final int MAX_QUEUED_BYTES = 64 << 20;

    /** A frame is sent at once when it reaches this size. */
    static final int FULL_FRAME_BYTES = 256 << 10;

    /** The send time of a response frame that has only late responses. */
    static final int NO_SEND_TIME = 0;

    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int MAX_FRAME_BYTES = Envelopes.MAX_MESSAGE_BYTES + 2 * FULL_FRAME_BYTES;

    /** Due times are rounded to this, or to a shorter interval, so that one timer serves several connections. */
    private static final long TIMER_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    final RpcTransport transport;
    final NettyLoop socketLoop;
    final FrameDecoder decoder = new FrameDecoder(MAX_FRAME_BYTES, System::nanoTime);
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final Runnable writeTask = this::writeSealedFrames;
    private volatile @Nullable Channel channel;
    private volatile boolean isEstablished;
    private volatile @Nullable DirectWriter directWriter;

    /** Held from the removal of a sealed frame until the kernel or Netty has it, so that frames stay in order. */
    private final ReentrantLock writeLock = new ReentrantLock();

    // The following fields change only under this object's lock, which is never held during a system call.
    private volatile @Nullable OpenFrame openFrame;
    private @Nullable ByteBuf openFrameBytes;
    private final ArrayDeque<ByteBuf> sealedFrames = new ArrayDeque<>();
    private volatile long unwrittenBytes;
    private long lastSendNanos;

    Connection(RpcTransport transport, NettyLoop socketLoop) {
        this.transport = transport;
        this.socketLoop = socketLoop;
        this.lastSendNanos = socketLoop.getNanos();
    }

    /** Handles the messages of one frame, on the socket loop. The reader's array is not reused. */
    abstract void onFrame(ByteReader messages, long peerIntervalNanos, int sendTimeMicros);

    /** Returns the send time for the header of the frame that is being sealed. */
    abstract int getSendTimeMicros();

    abstract void onClosed(String reason);

    /** Returns the send interval of the client's end. */
    abstract long getIntervalNanos();

    /** Returns when a frame that is opened now is due. */
    abstract long computeDueNanos(long previousSendNanos);

    final long addInterval(long startNanos, long intervalNanos) {
        if (intervalNanos > 0 && transport.loops.ticks.isActive()) {
            return transport.loops.ticks.addInterval(startNanos, intervalNanos);
        }
        long resolutionNanos = Math.clamp(intervalNanos, 1, TIMER_RESOLUTION_NANOS);
        return Math.floorDiv(startNanos + intervalNanos + resolutionNanos / 2, resolutionNanos) * resolutionNanos;
    }

    /** Sets up {@code newChannel}, which leads to {@code server}, or was accepted if that is null. */
    final void attach(Channel newChannel, @Nullable NodeAddress server) {
        channel = newChannel;
        newChannel.config().setOption(ChannelOption.TCP_NODELAY, true);
        newChannel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(HIGH_WATER_BYTES / 2, HIGH_WATER_BYTES));
        newChannel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 1 << 20));
        NettyTransport.enableDeadPeerDetection(newChannel);
        transport.security.addTls(newChannel, server);
        Handshake handshake = new Handshake(transport.security, transport.membership, server, () -> {
            directWriter = DirectWriter.tryOpen(newChannel);
            isEstablished = true;
            socketLoop.execute(writeTask);
        });
        newChannel.pipeline().addLast(handshake, decoder, this);
    }

    final synchronized OpenFrame getOpenFrame() {
        OpenFrame frame = openFrame;
        if (frame == null) {
            frame = new OpenFrame(this, computeDueNanos(lastSendNanos));
            openFrame = frame;
        }
        return frame;
    }

    final boolean isFrameOpen(OpenFrame frame) {
        return frame.equals(openFrame);
    }

    /** Appends {@code message} to the open frame, which {@code timer} then sends. A closed connection drops it. */
    final void appendMessage(ByteWriter message, FrameTimer timer) {
        OpenFrame frame;
        boolean isFull;
        synchronized (this) {
            if (!isOpen()) {
                return;
            }
            frame = getOpenFrame();
            if (openFrameBytes == null) {
                openFrameBytes = ByteBufAllocator.DEFAULT.directBuffer(8 << 10).writeZero(HEADER_BYTES);
            }
            openFrameBytes.writeBytes(message.getBuffer(), 0, message.getSize());
            unwrittenBytes += message.getSize();
            isFull = openFrameBytes.readableBytes() >= FULL_FRAME_BYTES && sealFrame(frame);
        }
        if (isFull) {
            writeOrHandOver();
        } else {
            timer.sendWhenDue(frame);
        }
    }

    /** Sends {@code frame} unless it has been sent. */
    final void sendFrame(OpenFrame frame) {
        if (isFrameOpen(frame) && sealFrame(frame)) {
            writeOrHandOver();
        }
    }

    /** Sends the open frame, if there is one, before it is due. */
    final void sendOpenFrame() {
        OpenFrame frame = openFrame;
        if (frame != null) {
            sendFrame(frame);
        }
    }

    /** Returns the bytes not yet handed to the kernel; Netty's share counts only above the low watermark. */
    final long getQueuedBytes() {
        Channel current = channel;
        return isEstablished && current != null && current.isActive() && !current.isWritable()
                ? unwrittenBytes + current.bytesBeforeWritable() + HIGH_WATER_BYTES / 2
                : unwrittenBytes;
    }

    /** Must be called on the socket loop, after a frame has arrived. */
    final void setAutoRead(boolean isReading) {
        Objects.requireNonNull(channel).config().setAutoRead(isReading);
    }

    final boolean isEstablished() {
        return isEstablished;
    }

    final boolean isOpen() {
        return !isClosed.get();
    }

    /** Must be called on the socket loop. */
    final void close(String reason) {
        if (!isClosed.compareAndSet(false, true)) {
            return;
        }
        Channel current = channel;
        if (current != null) {
            current.close();
        }
        // On a closed connection, these two calls release the buffers.
        sendOpenFrame();
        writeSealedFrames();
        socketLoop.runGuarded(() -> onClosed(reason));
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf received = (ByteBuf) message;
        ByteReader reader;
        try {
            reader = new ByteReader(ByteBufUtil.getBytes(received));
        } finally {
            received.release();
        }
        if (isEstablished && isOpen() && !transport.isStopped()) {
            onFrame(reader, TimeUnit.MICROSECONDS.toNanos(reader.readInt()), reader.readInt());
        }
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
            socketLoop.runGuarded(() -> {
                throw fatal;
            });
        } else if (isOpen()
                && (cause instanceof ProtocolException
                        || cause instanceof SSLException
                        || !(cause instanceof IOException))) {
            transport.reportRejectedConnection(context.channel(), cause);
        }
        close(String.valueOf(cause.getMessage()));
    }

    /** Ends {@code frame} if it is still open, and returns whether it has messages to write. */
    private synchronized boolean sealFrame(OpenFrame frame) {
        ByteBuf bytes = openFrameBytes;
        if (!isFrameOpen(frame)) {
            return false;
        }
        openFrame = null;
        openFrameBytes = null;
        if (bytes == null) {
            return false;
        }
        lastSendNanos = socketLoop.getNanos();
        bytes.setInt(0, bytes.readableBytes() - Integer.BYTES);
        bytes.setInt(Integer.BYTES, (int) TimeUnit.NANOSECONDS.toMicros(getIntervalNanos()));
        bytes.setInt(2 * Integer.BYTES, getSendTimeMicros());
        return sealedFrames.add(bytes);
    }

    private synchronized @Nullable ByteBuf pollSealedFrame() {
        ByteBuf bytes = sealedFrames.poll();
        if (bytes != null) {
            unwrittenBytes -= bytes.readableBytes() - HEADER_BYTES;
        }
        return bytes;
    }

    private synchronized void returnSealedFrame(ByteBuf rest) {
        unwrittenBytes += rest.readableBytes() - HEADER_BYTES;
        sealedFrames.addFirst(rest);
    }

    /** Writes the sealed frames on the calling thread if it can, since waking the socket loop costs more than the write. */
    private void writeOrHandOver() {
        DirectWriter writer = directWriter;
        if (writer == null || !tryWriteDirectly(writer)) {
            socketLoop.runNowOrExecute(writeTask);
        }
    }

    private boolean tryWriteDirectly(DirectWriter writer) {
        if (!isOpen() || transport.isStopped() || !writeLock.tryLock()) {
            return false;
        }
        try {
            for (ByteBuf bytes; (bytes = pollSealedFrame()) != null; ) {
                if (!writer.tryWrite(bytes)) {
                    returnSealedFrame(bytes);
                    return false;
                }
                transport.recordSentFrame(this, bytes.writerIndex());
                bytes.release();
            }
            return true;
        } finally {
            writeLock.unlock();
        }
    }

    private void writeSealedFrames() {
        if (isOpen() && !isEstablished) {
            return;
        }
        Channel current = channel;
        DirectWriter writer = directWriter;
        writeLock.lock();
        try {
            for (ByteBuf bytes; (bytes = pollSealedFrame()) != null; ) {
                if (current == null || !isOpen() || transport.isStopped()) {
                    bytes.release();
                } else {
                    transport.recordSentFrame(this, bytes.writerIndex());
                    current.writeAndFlush(bytes, writer == null ? current.voidPromise() : writer.startChannelWrite());
                }
            }
        } finally {
            writeLock.unlock();
        }
    }
}
