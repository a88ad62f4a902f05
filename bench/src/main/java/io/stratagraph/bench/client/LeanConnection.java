package io.stratagraph.bench.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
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
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.runtime.NodeAddress;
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
import org.jspecify.annotations.Nullable;

/** One pipelined WebSocket connection to a Gremlin server, which reconnects by itself. Confined to its event loop. */
final class LeanConnection {
    private static final int INITIAL_BURST_BYTES = 8 << 10;

    /** A response starts with a version byte, a null flag, the request id and the status code. */
    private static final int REQUEST_ID_OFFSET = 2;

    private static final int STATUS_CODE_OFFSET = REQUEST_ID_OFFSET + 2 * Long.BYTES;
    private static final int MAX_OPEN_REQUESTS = 8192;
    private static final int MAX_MESSAGE_BYTES = 10 << 20;
    private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
    private static final int RECONNECT_DELAY_MILLIS = 250;

    private record OpenRequest(CompletableFuture<List<Object>> future, EncodedResults results) {}

    private final EventLoop loop;
    private final Servers servers;
    private final NodeAddress endpoint;
    private final Map<UUID, OpenRequest> openRequests = new HashMap<>();
    private final CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
    /** Not null from the end of the handshake until the connection closes. */
    private @Nullable Channel channel;

    private final ByteBuf payload = Unpooled.buffer();
    private @Nullable ByteBuf unsentFrames;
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
        template.writeRequest(payload.clear(), requestId, arguments);
        if (unsentFrames == null) {
            unsentFrames = openChannel.alloc().ioBuffer(INITIAL_BURST_BYTES);
        }
        RequestFrames.appendFrame(unsentFrames, payload, random.nextInt());
        OpenRequest request = new OpenRequest(new CompletableFuture<>(), new EncodedResults());
        openRequests.put(requestId, request);
        return request.future();
    }

    void flush() {
        ByteBuf frames = unsentFrames;
        unsentFrames = null;
        if (frames != null && channel != null) {
            channel.writeAndFlush(frames, channel.voidPromise());
        } else {
            ReferenceCountUtil.release(frames);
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

    /** Must be called without a channel, so that the unsent requests are dropped. */
    private void failOpenRequests(RequestFailure failure) {
        flush();
        List<OpenRequest> lostRequests = List.copyOf(openRequests.values());
        openRequests.clear();
        lostRequests.forEach(request -> request.future().completeExceptionally(failure));
    }

    private void handleResponse(ByteBuf message) {
        int start = message.readerIndex();
        if (message.getBoolean(start + REQUEST_ID_OFFSET - 1)) {
            return;
        }
        UUID requestId = new UUID(
                message.getLong(start + REQUEST_ID_OFFSET), message.getLong(start + REQUEST_ID_OFFSET + Long.BYTES));
        ResponseStatusCode code = ResponseStatusCode.getFromValue(message.getInt(start + STATUS_CODE_OFFSET));
        OpenRequest request = code == ResponseStatusCode.PARTIAL_CONTENT
                ? openRequests.get(requestId)
                : openRequests.remove(requestId);
        if (request == null) {
            return;
        }
        switch (code) {
            case PARTIAL_CONTENT, SUCCESS, NO_CONTENT -> {
                if (!discardsResults) {
                    request.results().addMessage(ByteBufUtil.getBytes(message));
                }
                if (code != ResponseStatusCode.PARTIAL_CONTENT) {
                    request.future().complete(request.results());
                }
            }
            default -> {
                ResponseMessage response = EncodedResults.decodeMessage(ByteBufUtil.getBytes(message));
                request.future()
                        .completeExceptionally(
                                RequestFailure.fromMessage(response.getStatus().getMessage()));
            }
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
        protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
            if (!(frame instanceof CloseWebSocketFrame close)) {
                handleResponse(frame.content());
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
