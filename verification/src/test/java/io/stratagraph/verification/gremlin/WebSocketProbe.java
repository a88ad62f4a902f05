package io.stratagraph.verification.gremlin;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakerFactory;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatus;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;

/**
 * One WebSocket that sends single session requests, to replay the sequences of drivers that the tests cannot install.
 *
 * <p>It uses Netty, because the JDK's client never reports an end of stream that arrives while its listener is still running.
 */
final class WebSocketProbe implements AutoCloseable {
    static final String OK = "OK";

    /** A message that does not end its response. For Python, one precedes the end of every slow response. */
    private static final String PARTIAL = "partial";

    private static final long TIMEOUT_SECONDS = 60;
    private static final int MAX_MESSAGE_BYTES = Integer.MAX_VALUE;
    private static final EventLoopGroup LOOPS = new NioEventLoopGroup(1, new DefaultThreadFactory("probe", true));
    private static final GraphBinaryMessageSerializerV1 SERIALIZER = new GraphBinaryMessageSerializerV1();

    private final BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> handshake = new CompletableFuture<>();
    private final CompletableFuture<Integer> closeStatus = new CompletableFuture<>();
    private final WebSocketClientHandshaker handshaker;
    private final Channel channel;
    private volatile String closeReason = "";

    WebSocketProbe(NodeAddress endpoint, String userAgent) {
        handshaker = WebSocketClientHandshakerFactory.newHandshaker(
                URI.create("ws://" + endpoint + "/gremlin"),
                WebSocketVersion.V13,
                /* subprotocol= */ null,
                /* allowExtensions= */ false,
                new DefaultHttpHeaders().add("User-Agent", userAgent),
                MAX_MESSAGE_BYTES,
                /* performMasking= */ true,
                /* allowMaskMismatch= */ false,
                /* forceCloseTimeoutMillis= */ -1,
                /* absoluteUpgradeUrl= */ false,
                /* generateOriginHeader= */ false);
        channel = new Bootstrap()
                .group(LOOPS)
                .channel(NioSocketChannel.class)
                // submitAfterClose may write after the server has closed its socket.
                .option(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        newChannel
                                .pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_MESSAGE_BYTES),
                                        new WebSocketFrameAggregator(MAX_MESSAGE_BYTES),
                                        new ResponseHandler());
                    }
                })
                .connect(endpoint.host(), endpoint.port())
                .syncUninterruptibly()
                .channel();
        handshake.join();
    }

    /** Encodes a script, bytecode or, if {@code gremlin} is null, the close of the session. */
    static byte[] encodeRequest(String sessionId, Object gremlin) throws IOException {
        return encodeRequest(sessionId, gremlin, Map.of());
    }

    private static byte[] encodeRequest(String sessionId, Object gremlin, Map<String, ?> bindings) throws IOException {
        String operation = gremlin == null ? "close" : gremlin instanceof String ? "eval" : "bytecode";
        RequestMessage.Builder request =
                RequestMessage.build(operation).processor("session").addArg("session", sessionId);
        if (gremlin != null) {
            request.addArg("gremlin", gremlin).addArg("aliases", Map.of("g", "g"));
        }
        if (gremlin instanceof String && !bindings.isEmpty()) {
            request.addArg("bindings", bindings);
        }
        return ByteBufUtil.getBytes(
                SERIALIZER.serializeRequestAsBinary(request.create(), new UnpooledByteBufAllocator(false)));
    }

    /** Returns {@link #OK}, {@link #PARTIAL}, the message of an error response, which follows "unmatched" if its id is zero, or "unreadable" and the reader's message. */
    static String describeResponse(ByteBuf message) {
        try {
            ResponseMessage response = SERIALIZER.deserializeResponse(message);
            ResponseStatus status = response.getStatus();
            if (status.getCode() == ResponseStatusCode.PARTIAL_CONTENT) {
                return PARTIAL;
            }
            String prefix = new UUID(0, 0).equals(response.getRequestId()) ? "unmatched: " : "";
            return status.getCode().isSuccess() ? OK : prefix + status.getMessage();
        } catch (IOException | IllegalArgumentException e) {
            return "unreadable: " + e.getMessage();
        }
    }

    /** Returns what {@link #describeResponse} does, or "closed". */
    String submit(String sessionId, Object gremlin) throws IOException, InterruptedException {
        return submit(sessionId, gremlin, Map.of());
    }

    String submit(String sessionId, Object gremlin, Map<String, ?> bindings) throws IOException, InterruptedException {
        sendMessage(encodeRequest(sessionId, gremlin, bindings));
        return awaitOutcome();
    }

    void sendRequest(String sessionId, Object gremlin) throws IOException {
        sendMessage(encodeRequest(sessionId, gremlin));
    }

    /** Sends {@code gremlin} and the close of the session in one packet. */
    void sendWithClose(String sessionId, Object gremlin) throws IOException {
        channel.write(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(encodeRequest(sessionId, gremlin))));
        sendRequest(sessionId, null);
    }

    String awaitOutcome() throws InterruptedException {
        return outcomes.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Waits for the server's close, and sends {@code gremlin} in place of the reply to it. Returns the close's status. */
    int submitAfterClose(String sessionId, Object gremlin) throws IOException {
        int status = closeStatus.join();
        sendMessage(encodeRequest(sessionId, gremlin));
        return status;
    }

    String getCloseReason() {
        return closeReason;
    }

    String closeSession(String sessionId) throws IOException, InterruptedException {
        return submit(sessionId, null);
    }

    @Override
    public void close() {
        channel.close().syncUninterruptibly();
    }

    private void sendMessage(byte[] message) {
        channel.writeAndFlush(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(message)))
                .syncUninterruptibly();
    }

    /** Does not reply to a close frame. The server does not wait for that. */
    private final class ResponseHandler extends SimpleChannelInboundHandler<Object> {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            handshaker.handshake(context.channel());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            switch (message) {
                case FullHttpResponse response -> {
                    handshaker.finishHandshake(context.channel(), response);
                    handshake.complete(null);
                }
                case BinaryWebSocketFrame frame -> {
                    String outcome = describeResponse(frame.content());
                    if (!outcome.equals(PARTIAL)) {
                        outcomes.add(outcome);
                    }
                }
                case PingWebSocketFrame frame ->
                    context.writeAndFlush(new PongWebSocketFrame(frame.content().retain()));
                case CloseWebSocketFrame frame -> {
                    closeReason = frame.reasonText();
                    recordEnd(frame.statusCode(), "closed");
                }
                default -> throw new IllegalStateException("Unexpected message=" + message);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                recordEnd(WebSocketCloseStatus.ABNORMAL_CLOSURE.code(), "closed");
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            recordEnd(WebSocketCloseStatus.ABNORMAL_CLOSURE.code(), "failed: " + cause);
        }

        private void recordEnd(int status, String outcome) {
            handshake.completeExceptionally(new IOException("The handshake ended with outcome=" + outcome));
            if (closeStatus.complete(status)) {
                outcomes.add(outcome);
            }
        }
    }
}
