package io.stratagraph.runtime.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/** Chooses Netty's native epoll transport where it is available, and NIO elsewhere. */
public final class NettyTransport {
    /** Without this limit, TCP's retransmission backoff would outlast a healed network partition by minutes. */
    private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS = 3000;

    private static final int KEEPALIVE_IDLE_SECONDS = 30;
    private static final int KEEPALIVE_INTERVAL_SECONDS = 5;
    private static final long MAX_UNSENT_BYTES = 128 << 10;

    private NettyTransport() {}

    public static EventLoopGroup createSingleThreadGroup(String threadName) {

        ThreadFactory threads = new DefaultThreadFactory(threadName);
        return Epoll.isAvailable() ? new EpollEventLoopGroup(1, threads) : new NioEventLoopGroup(1, threads);
    }

    public static Class<? extends ServerChannel> getServerChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    public static Class<? extends SocketChannel> getSocketChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /** Listens on {@code address} and blocks until bound. Throws {@link UncheckedIOException} if that fails. */
    public static Channel listen(EventLoopGroup group, NodeAddress address, Consumer<Channel> initializer) {
        return bindListener(new ServerBootstrap().group(group).childHandler(createInitializer(initializer)), address);
    }

    /** Like {@link #listen}, but {@code acceptor} registers each accepted channel with a loop of its choice. */
    static Channel listenWithoutRegistering(EventLoopGroup group, NodeAddress address, Consumer<Channel> acceptor) {
        ChannelInboundHandlerAdapter handler = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                acceptor.accept((Channel) accepted);
            }
        };
        // The handler keeps accepted channels from Netty's own acceptor, so the mandatory child handler is never used.
        return bindListener(
                new ServerBootstrap().group(group).handler(handler).childHandler(createInitializer(_ -> {})), address);
    }

    private static Channel bindListener(ServerBootstrap bootstrap, NodeAddress address) {
        ChannelFuture bound = bootstrap
                .channel(getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .bind(address.host(), address.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UncheckedIOException(
                    "Cannot listen on %s: %s".formatted(address, bound.cause()), new IOException(bound.cause()));
        }
        return bound.channel();
    }

    static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }

    /** Keeps the kernel from queuing megabytes for a peer that does not read, which no pool counts. Bytes in flight are not limited. */
    public static void limitUnsentBytes(Channel channel) {
        if (Epoll.isAvailable()) {
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
        }
    }

    static void enableDeadPeerDetection(Channel channel) {
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (Epoll.isAvailable()) {
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS);
            channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
            channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
        }
    }
}
