package io.stratagraph.runtime.process;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.NetUtil;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.net.NettyTransport;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Serves {@code GET /health} and {@code GET /metrics} on a thread of its own. On loopback it refuses a {@code Host}
 * that a web page could have pointed at this machine through DNS rebinding.
 */
final class AdminServer implements AutoCloseable {
    private static final int READ_TIMEOUT_SECONDS = 30;
    private static final long HEALTH_TIMEOUT_SECONDS = 5;
    private static final String PLAIN_TEXT = "text/plain; version=0.0.4; charset=utf-8";

    private final EventLoopGroup group = NettyTransport.createSingleThreadGroup("admin");
    private final PrometheusMeterRegistry registry;
    private final Supplier<CompletableFuture<Optional<String>>> findProblem;
    private final String host;
    private final Channel listener;
    private boolean hasJvmMetrics;

    /** @param findProblem yields the reason why the node is unhealthy, or nothing if it is ready */
    AdminServer(
            NodeAddress address,
            PrometheusMeterRegistry registry,
            Supplier<CompletableFuture<Optional<String>>> findProblem) {
        this.registry = registry;
        this.findProblem = findProblem;
        this.host = address.host();
        try {
            this.listener = NettyTransport.listen(
                    group,
                    address,
                    channel -> channel.pipeline()
                            .addLast(
                                    new ReadTimeoutHandler(READ_TIMEOUT_SECONDS),
                                    new HttpServerCodec(),
                                    new RequestHandler()));
        } catch (UncheckedIOException e) {
            close();
            throw e;
        }
    }

    NodeAddress getAddress() {
        return new NodeAddress(host, ((InetSocketAddress) listener.localAddress()).getPort());
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private boolean isAllowedHost(Channel channel, String header) {
        String name = header.replaceFirst(":[0-9]+$", "");
        return !((InetSocketAddress) channel.localAddress()).getAddress().isLoopbackAddress()
                || name.equalsIgnoreCase("localhost")
                || name.equalsIgnoreCase(host)
                || NetUtil.isValidIpV4Address(name)
                || NetUtil.isValidIpV6Address(name);
    }

    /** Binds the JVM's metrics at the first scrape, since loading JMX costs start-up time and memory. */
    private String scrapeMetrics() {
        if (!hasJvmMetrics) {
            hasJvmMetrics = true;
            new JvmMemoryMetrics().bindTo(registry);
            new ProcessorMetrics().bindTo(registry);
            new UptimeMetrics().bindTo(registry);
            new FileDescriptorMetrics().bindTo(registry);
            for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
                FunctionCounter.builder("jvm.gc.collection.seconds", collector, bean -> bean.getCollectionTime() / 1e3)
                        .tag("collector", collector.getName())
                        .description("Time spent in garbage collections, by collector")
                        .register(registry);
            }
        }
        return registry.scrape();
    }

    private static void sendResponse(Channel channel, HttpResponseStatus status, String text) {
        ByteBuf body = Unpooled.copiedBuffer(text, StandardCharsets.UTF_8);
        FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, PLAIN_TEXT)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
        channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (!(message instanceof HttpRequest request)) {
                return;
            }
            Channel channel = context.channel();
            String path = request.uri().replaceFirst("\\?.*", "");
            if (request.decoderResult().isFailure()) {
                sendResponse(channel, HttpResponseStatus.BAD_REQUEST, "Malformed HTTP request\n");
            } else if (!isAllowedHost(channel, request.headers().get(HttpHeaderNames.HOST, host))) {
                sendResponse(
                        channel, HttpResponseStatus.FORBIDDEN, "The Host header must be localhost or an IP address\n");
            } else if (!request.method().equals(HttpMethod.GET)
                    && !request.method().equals(HttpMethod.HEAD)) {
                sendResponse(channel, HttpResponseStatus.METHOD_NOT_ALLOWED, "The method must be GET\n");
            } else if (path.equals("/metrics")) {
                sendResponse(channel, HttpResponseStatus.OK, scrapeMetrics());
            } else if (path.equals("/health")) {
                respondWithHealth(channel);
            } else {
                sendResponse(channel, HttpResponseStatus.NOT_FOUND, "The path must be /health or /metrics\n");
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            context.close();
        }

        private void respondWithHealth(Channel channel) {
            findProblem
                    .get()
                    .orTimeout(HEALTH_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .exceptionally(error -> Optional.of("not responding: " + Futures.unwrap(error)))
                    .thenAccept(problem -> sendResponse(
                            channel,
                            problem.isEmpty() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                            problem.orElse("ready") + "\n"));
        }
    }
}
