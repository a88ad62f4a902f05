package io.stratagraph.front.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.cors.CorsConfig;
import io.netty.handler.codec.http.cors.CorsConfigBuilder;
import io.netty.handler.codec.http.cors.CorsHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.stratagraph.front.server.access.AccessOptions;
import io.stratagraph.front.server.access.Authenticator;
import io.stratagraph.front.server.access.BrowserGuard;
import io.stratagraph.front.server.access.ConnectionAuthenticator;
import io.stratagraph.front.server.access.UnauthenticatedBudget;
import io.stratagraph.front.server.http.BoundedHeadersFactory;
import io.stratagraph.front.server.http.HttpHandler;
import io.stratagraph.front.server.http.HttpRequestReader;
import io.stratagraph.front.server.http.UnreadChanges;
import io.stratagraph.front.server.lane.ClientConnection;
import io.stratagraph.front.server.lane.ServerLane;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.RequestTable;
import io.stratagraph.front.server.websocket.UnauthenticatedFrameLimiter;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.net.NettyLoop;
import io.stratagraph.runtime.net.NettyTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens on the Gremlin port and registers each connection with a lane, in rotation. Has no threads of its own. */
public final class GremlinServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GremlinServer.class);

    /** A load balancer that has sent no connection for this long has probably seen that the server is stopping. */
    private static final Duration ACCEPT_IDLE_TIME = Duration.ofMillis(500);

    private static final Duration MAX_ACCEPT_TIME = Duration.ofSeconds(2);
    private static final int ACCEPT_BACKLOG = 1_024;
    /** Connections past the limit get an HTTP refusal; past this many of them, they are closed without a response. */
    private static final int MAX_REFUSED_CONNECTIONS = 256;

    /** Exceeds the time for which a refusal waits for its session's state. */
    private static final long REFUSAL_TIMEOUT_SECONDS = 7;

    private final ServerOptions options;
    private final List<ServerLane> lanes;
    private final InetAddress listenAddress;
    private final @Nullable SslContext tlsContext;
    private final @Nullable Authenticator authenticator;
    private final BrowserGuard browserGuard;
    private final @Nullable CorsConfig corsConfig;
    private final UnreadChanges unreadChanges = new UnreadChanges();
    private final Semaphore unauthenticatedBytes = new Semaphore(UnauthenticatedFrameLimiter.MAX_SHARED_BYTES);
    private final UnauthenticatedBudget unauthenticatedBudget =
            new UnauthenticatedBudget(Runtime.getRuntime().maxMemory());
    private final ServerChannel listener;
    private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private volatile long lastAcceptNanos = System.nanoTime();

    /**
     * Checks the options and loads the files that they name.
     */
    public GremlinServer(ServerOptions options, List<ServerLane> lanes) throws IOException {
        AccessOptions access = options.access();
        this.options = options;
        this.lanes = List.copyOf(lanes);
        this.listenAddress = InetAddress.getByName(options.host());
        access.checkListenAddress(listenAddress);
        this.tlsContext = createTlsContext(access);
        this.authenticator = access.userFile() == null ? null : new Authenticator(access.userFile());
        this.browserGuard = new BrowserGuard(access.allowedOrigins(), access.allowedHosts(), authenticator != null);
        this.corsConfig = access.allowedOrigins().isEmpty() ? null : createCorsConfig(access.allowedOrigins());
        this.listener = new ReflectiveChannelFactory<>(NettyTransport.getServerChannelClass()).newChannel();
    }

    private static @Nullable SslContext createTlsContext(AccessOptions access) throws IOException {
        if (access.certificateFile() == null || access.privateKeyFile() == null) {
            return null;
        }
        return SslContextBuilder.forServer(
                        access.certificateFile().toFile(),
                        access.privateKeyFile().toFile())
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
    }

    private static CorsConfig createCorsConfig(List<String> origins) {
        return CorsConfigBuilder.forOrigins(origins.toArray(String[]::new))
                .allowedRequestMethods(HttpMethod.GET, HttpMethod.POST)
                // The wildcard does not cover Authorization.
                .allowedRequestHeaders("*", "authorization")
                .exposeHeaders("retry-after")
                .build();
    }

    /** Binds the port. Blocks, so it must not be called on a lane. */
    public void start() throws IOException {
        listener.config().setOption(ChannelOption.SO_REUSEADDR, true);
        listener.config().setOption(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG);
        listener.pipeline().addLast(new Acceptor());
        getNettyLoop(lanes.getFirst()).register(listener).syncUninterruptibly();
        ChannelFuture binding = listener.bind(new InetSocketAddress(listenAddress, options.port()));
        if (!binding.awaitUninterruptibly().isSuccess()) {
            throw new IOException(
                    "Cannot listen on %s:%d: %s"
                            .formatted(
                                    options.host(),
                                    options.port(),
                                    binding.cause().getMessage()),
                    binding.cause());
        }
    }

    /** Only a lane without sockets, as in the simulator, has another kind of loop. */
    private static EventLoop getNettyLoop(ServerLane lane) {
        return ((NettyLoop) lane.loop()).getNettyLoop();
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    public int getConnectionCount() {
        return connections.size();
    }

    /**
     * Closes the port once connections stop arriving, which blocks for up to {@link #MAX_ACCEPT_TIME}. Each connection then
     * closes when its requests and transactions have ended, and the future completes after the last.
     */
    public CompletableFuture<Void> drainConnections() {
        long startNanos = System.nanoTime();
        // Idleness before /health has reported the stop says nothing about the load balancer.
        lastAcceptNanos = startNanos;
        long pollNanos = startNanos;
        while (pollNanos - lastAcceptNanos < ACCEPT_IDLE_TIME.toNanos()
                && pollNanos - startNanos < MAX_ACCEPT_TIME.toNanos()) {
            pollNanos = System.nanoTime();
            awaitAcceptPoll();
        }
        if (listener.isRegistered()) {
            listener.close().awaitUninterruptibly();
        }
        LOG.info("Draining connectionCount={}", connections.size());
        for (Channel channel : connections) {
            ClientConnection connection = channel.pipeline().get(ClientConnection.class);
            if (connection != null) {
                connection.getLane().loop().execute(connection::startDraining);
            }
        }
        CompletableFuture<Void> drained = new CompletableFuture<>();
        connections.newCloseFuture().addListener(_ -> drained.complete(null));
        return drained;
    }

    /** Waits until the first lane has polled the port, since a stalled lane accepts nothing. One timer can be due before that poll. */
    private void awaitAcceptPoll() {
        for (int timerCount = 0; timerCount < 2; timerCount++) {
            getNettyLoop(lanes.getFirst())
                    .schedule(() -> {}, RequestTable.TICK_NANOS, TimeUnit.NANOSECONDS)
                    .awaitUninterruptibly(MAX_ACCEPT_TIME.toMillis());
        }
    }

    @Override
    public void close() {
        if (listener.isRegistered()) {
            listener.close();
        }
        connections.close();
        if (authenticator != null) {
            authenticator.close();
        }
    }

    private final class Acceptor extends ChannelInboundHandlerAdapter {
        private int nextLaneIndex;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            Channel channel = (Channel) message;
            lastAcceptNanos = System.nanoTime();
            int excess = connections.size() - options.maxConnections();
            boolean hasEvicted = excess >= 0 && unauthenticatedBudget.tryEvictConnection(lastAcceptNanos);
            if (excess >= MAX_REFUSED_CONNECTIONS && !hasEvicted) {
                channel.unsafe().closeForcibly();
                return;
            }
            ServerLane lane = lanes.get(nextLaneIndex);
            nextLaneIndex = (nextLaneIndex + 1) % lanes.size();
            channel.config().setOption(ChannelOption.TCP_NODELAY, true);
            channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
            NettyTransport.limitUnsentBytes(channel);
            boolean isRefused = excess >= 0 && !hasEvicted;
            addHandlers(channel, lane, isRefused);
            getNettyLoop(lane).register(channel);
            connections.add(channel);
            if (isRefused) {
                getNettyLoop(lane).schedule(() -> channel.close(), REFUSAL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
        }

        private void addHandlers(Channel channel, ServerLane lane, boolean isRefused) {
            ClientConnection connection = new ClientConnection(channel, lane, lanes);
            ConnectionAuthenticator connectionAuthenticator = new ConnectionAuthenticator(channel, authenticator);
            UnauthenticatedBudget.Account account = authenticator == null
                    ? null
                    : unauthenticatedBudget.openAccount(
                            channel,
                            connectionAuthenticator.getClientAddress(),
                            connectionAuthenticator.getFirstLogin());
            if (account != null && !isRefused) {
                unauthenticatedBudget.addSlot(channel, connectionAuthenticator.getFirstLogin(), lastAcceptNanos);
            }
            ChannelPipeline pipeline = channel.pipeline().addLast(connection);
            if (account != null) {
                pipeline.addLast(account.createMeter());
            }
            if (tlsContext != null) {
                pipeline.addLast(tlsContext.newHandler(channel.alloc()));
            }
            // The decoder of a WebSocket replaces the codec, so the second meter also gets its frames.
            pipeline.addLast(BoundedHeadersFactory.createServerCodec());
            if (account != null) {
                pipeline.addLast(account.createMeter());
            }
            if (corsConfig != null) {
                pipeline.addLast(new CorsHandler(corsConfig));
            }
            HttpRequestReader reader = new HttpRequestReader(connectionAuthenticator, browserGuard, lane.memory());
            if (isRefused) {
                reader.refuseConnection(ClientError.of(StratagraphException.retryable(
                        "the server is at its limit of " + options.maxConnections() + " connections")));
            }
            pipeline.addLast(
                    reader, new HttpHandler(connection, connectionAuthenticator, unauthenticatedBytes, unreadChanges));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // Typically the limit of open files. Accepting again at once would spin.
            LOG.warn("Cannot accept a connection; pausing for 1 s: {}", cause.toString());
            listener.config().setAutoRead(false);
            context.executor().schedule(() -> listener.config().setAutoRead(true), 1, TimeUnit.SECONDS);
        }
    }
}
