package io.stratagraph.bench.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.ssl.SslContext;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.runtime.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.tinkerpop.gremlin.util.message.ResponseMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.SerializationException;
import org.jspecify.annotations.Nullable;

/** One pipelined WebSocket connection to a Gremlin server, which reconnects by itself. Confined to its event loop. */
final class LeanConnection {
    private static final GraphBinaryMessageSerializerV1 SERIALIZER = new GraphBinaryMessageSerializerV1();
    private static final int INITIAL_REQUEST_BYTES = 1024;
    private static final int MAX_OPEN_REQUESTS = 8192;
    private static final int MAX_MESSAGE_BYTES = 10 << 20;
    private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
    private static final int RECONNECT_DELAY_MILLIS = 250;

    private record OpenRequest(CompletableFuture<List<Object>> future, List<Object> results) {}

    private final EventLoop loop;
    private final Servers servers;
    private final NodeAddress endpoint;
    private final Map<UUID, OpenRequest> openRequests = new HashMap<>();
    private final CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
    /** Not null from the end of the handshake until the connection closes. */
    private @Nullable Channel channel;

    private boolean hasUnflushedWrites;
    private boolean isClosed;
    private boolean discardsResults;

    LeanConnection(EventLoop loop, Servers servers, NodeAddress endpoint) {
        this.servers = servers;
        this.loop = loop;
        this.endpoint = endpoint;
        loop.execute(this::openChannel);
    }

    CompletableFuture<Void> getFirstAttemptFuture() {
        return firstAttempt;
    }

    int getOpenRequestCount() {
        return openRequests.size();
    }

    boolean canSend() {
        return channel != null && openRequests.size() < MAX_OPEN_REQUESTS;
    }

    CompletableFuture<List<Object>> send(RequestTemplate template, List<Object> arguments) {
        Channel openChannel = channel;
        if (openChannel == null) {
            throw new IllegalStateException("The connection to endpoint=%s is closed".formatted(endpoint));
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        UUID requestId = new UUID(random.nextLong(), random.nextLong());
        ByteBuf payload = openChannel.alloc().buffer(INITIAL_REQUEST_BYTES);
        template.writeRequest(payload, requestId, arguments);
        OpenRequest request = new OpenRequest(new CompletableFuture<>(), new ArrayList<>());
        openRequests.put(requestId, request);
        openChannel.write(new BinaryWebSocketFrame(payload), openChannel.voidPromise());
        hasUnflushedWrites = true;
        return request.future();
    }

    void flush() {
        if (hasUnflushedWrites && channel != null) {
            hasUnflushedWrites = false;
            channel.flush();
        }
    }

    void setReading(boolean isReading) {
        if (channel != null) {
            channel.config().setAutoRead(isReading);
        }
    }

    void drainResponses() {
        discardsResults = true;
        setReading(true);
    }

    void close() {
        isClosed = true;
        if (channel != null) {
            channel.close();
        }
    }

    private void openChannel() {
        if (isClosed) {
            return;
        }
        WebSocketClientProtocolConfig config = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("ws://" + endpoint + "/gremlin")
                .customHeaders(createHandshakeHeaders())
                .maxFramePayloadLength(MAX_MESSAGE_BYTES)
                .handshakeTimeoutMillis(CONNECT_TIMEOUT_MILLIS)
                .generateOriginHeader(false)
                .handleCloseFrames(false)
                .build();
        ChannelFuture attempt = new Bootstrap()
                .group(loop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        SslContext sslContext = servers.sslContext();
                        if (sslContext != null) {
                            newChannel
                                    .pipeline()
                                    .addLast(sslContext.newHandler(
                                            newChannel.alloc(), endpoint.host(), endpoint.port()));
                        }
                        newChannel
                                .pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_MESSAGE_BYTES),
                                        new WebSocketClientProtocolHandler(config),
                                        new WebSocketFrameAggregator(MAX_MESSAGE_BYTES),
                                        new ResponseHandler());
                    }
                })
                .connect(endpoint.host(), endpoint.port());
        attempt.channel().closeFuture().addListener(_ -> handleDisconnect());
    }

    /** Authenticates in the handshake, which spares this client the SASL exchange. */
    private HttpHeaders createHandshakeHeaders() {
        HttpHeaders headers = new DefaultHttpHeaders();
        if (servers.user() != null) {
            headers.set(
                    HttpHeaderNames.AUTHORIZATION,
                    new Credentials(servers.user(), Objects.requireNonNull(servers.password())).toBasicHeader());
        }
        return headers;
    }

    private void handleDisconnect() {
        channel = null;
        firstAttempt.complete(null);
        failOpenRequests(new RequestFailure(ErrorCode.UNKNOWN_OUTCOME, "The connection closed"));
        if (!isClosed) {
            loop.schedule(this::openChannel, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void failOpenRequests(RequestFailure failure) {
        List<OpenRequest> lostRequests = List.copyOf(openRequests.values());
        openRequests.clear();
        lostRequests.forEach(request -> request.future().completeExceptionally(failure));
    }

    private void handleResponse(ResponseMessage response) {
        ResponseStatusCode code = response.getStatus().getCode();
        OpenRequest request = code == ResponseStatusCode.PARTIAL_CONTENT
                ? openRequests.get(response.getRequestId())
                : openRequests.remove(response.getRequestId());
        if (request == null) {
            return;
        }
        if (!discardsResults && response.getResult().getData() instanceof List<?> batch) {
            batch.forEach(result -> Traversers.addExpanded(result, request.results()));
        }
        switch (code) {
            case PARTIAL_CONTENT -> {}
            case SUCCESS, NO_CONTENT -> request.future().complete(request.results());
            default ->
                request.future()
                        .completeExceptionally(
                                RequestFailure.fromMessage(response.getStatus().getMessage()));
        }
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<WebSocketFrame> {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (ClientHandshakeStateEvent.HANDSHAKE_COMPLETE.equals(event)) {
                channel = context.channel();
                firstAttempt.complete(null);
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) throws SerializationException {
            if (!(frame instanceof CloseWebSocketFrame close)) {
                handleResponse(SERIALIZER.deserializeResponse(frame.content()));
                return;
            }
            channel = null;
            if (close.statusCode() == WebSocketCloseStatus.ENDPOINT_UNAVAILABLE.code()) {
                // A front server that drains has responded to every request that it ran.
                failOpenRequests(new RequestFailure(ErrorCode.RETRYABLE, "The server is stopping"));
            }
            context.close();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
