package io.stratagraph.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandleProxies;
import java.nio.ByteBuffer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lets any thread write to the socket of a channel, where Netty would wake the channel's thread. Thread-safe.
 *
 * <p>It writes to a duplicate of the file descriptor. Netty closes the original without a lock, and the kernel may then give its number
 * to another file.
 */
final class DirectWriter {
    /** Initialized only where the native transport is. */
    private static final class Libc {
        @SuppressWarnings("restricted")
        static final IntUnaryOperator DUP = MethodHandleProxies.asInterfaceInstance(
                IntUnaryOperator.class,
                Linker.nativeLinker()
                        .downcallHandle(
                                Linker.nativeLinker().defaultLookup().findOrThrow("dup"),
                                FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT)));
    }

    private final Channel channel;
    private final FileDescriptor socket;

    /** The writes through the channel that the kernel has not taken yet. A direct write would overtake them. */
    private int channelWriteCount;

    private DirectWriter(Channel channel, FileDescriptor socket) {
        this.channel = channel;
        this.socket = socket;
    }

    /** Returns null for a channel with TLS or without a file descriptor. Must be called on the channel's thread. */
    static @Nullable DirectWriter tryOpen(Channel channel) {
        if (!(channel instanceof UnixChannel unixChannel)
                || !channel.isOpen()
                || channel.pipeline().get(SslHandler.class) != null) {
            return null;
        }
        int descriptor = Libc.DUP.applyAsInt(unixChannel.fd().intValue());
        if (descriptor < 0) {
            return null;
        }
        DirectWriter writer = new DirectWriter(channel, new FileDescriptor(descriptor));
        channel.closeFuture().addListener(_ -> writer.close());
        // This completes after all earlier writes.
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER, writer.startChannelWrite());
        return writer;
    }

    /** Returns the promise that every write through the channel must have. */
    synchronized ChannelPromise startChannelWrite() {
        channelWriteCount++;
        return channel.newPromise().addListener(result -> {
            if (result.isSuccess()) {
                finishChannelWrite();
            } else {
                channel.pipeline().fireExceptionCaught(result.cause());
            }
        });
    }

    /** Consumes what the socket takes of the direct buffer {@code bytes}, and returns whether that is all. Never blocks. */
    synchronized boolean tryWrite(ByteBuf bytes) {
        if (channelWriteCount > 0 || !socket.isOpen()) {
            return false;
        }
        ByteBuffer buffer = bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
        try {
            return !bytes.skipBytes(socket.write(buffer, buffer.position(), buffer.limit()))
                    .isReadable();
        } catch (IOException e) {
            // The write through the channel fails too, and closes it.
            return false;
        }
    }

    private synchronized void finishChannelWrite() {
        channelWriteCount--;
    }

    private synchronized void close() throws IOException {
        socket.close();
    }
}
