package io.stratagraph.server.warmup;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.net.NettyTransport;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatus;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.SerializationException;
import org.jspecify.annotations.Nullable;

/** Keeps a varying number of {@link WarmUpRequests} in progress on one WebSocket, so that batches of every size occur. */
final class WarmUpClient extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
    private static final int[] WINDOW_SIZES = {8, 64, 32, 128, 64, 256};
    private static final int RESPONSES_PER_WINDOW_SIZE = 500;
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** HotSpot drops the queued compilation of a method that has not been called for 50 ms. */
    private static final int THROTTLED_FLUSH_DELAY_MILLIS = 20;

    private final GraphBinaryMessageSerializerV1 serializer = new GraphBinaryMessageSerializerV1();
    private final WarmUpRequests requests = new WarmUpRequests();
    private final AtomicLong successCount = new AtomicLong();
    private final AtomicLong errorCount = new AtomicLong();
    private volatile @Nullable Throwable failure;
    private volatile boolean isThrottled;
    private boolean isFlushScheduled;
    private int openCount;

    void connect(EventLoop loop, NodeAddress address, Credentials credentials) {
        WebSocketClientProtocolConfig config = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("ws://" + address + "/gremlin")
                .customHeaders(new DefaultHttpHeaders().set(HttpHeaderNames.AUTHORIZATION, credentials.toBasicHeader()))
                .maxFramePayloadLength(MAX_MESSAGE_BYTES)
                .generateOriginHeader(false)
                .build();
        new Bootstrap()
                .group(loop)
                .channel(NettyTransport.getSocketChannelClass())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_MESSAGE_BYTES))
                                .addLast(new WebSocketClientProtocolHandler(config), WarmUpClient.this);
                    }
                })
                .connect(address.host(), address.port())
                .syncUninterruptibly();
    }

    /** Thread-safe. */
    void setThrottled(boolean isThrottled) {
        this.isThrottled = isThrottled;
    }

    /** Throws if the connection has failed or a request was invalid. Thread-safe. */
    long getSuccessCount() {
        if (failure != null) {
            throw new IllegalStateException("A request failed after successCount=" + successCount, failure);
        }
        return successCount.get();
    }

    /** Returns how many valid requests got an error. Thread-safe. */
    long getErrorCount() {
        return errorCount.get();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SerializationException {
        if (ClientHandshakeStateEvent.HANDSHAKE_COMPLETE.equals(event)) {
            sendRequests(context);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame)
            throws SerializationException {
        ResponseStatus status = serializer.deserializeResponse(frame.content()).getStatus();
        if (status.getCode() == ResponseStatusCode.PARTIAL_CONTENT) {
            return;
        }
        if (status.getCode().isSuccess()) {
            successCount.incrementAndGet();
        } else if (status.getMessage().startsWith(ErrorCode.INVALID_REQUEST.name())) {
            throw new IllegalStateException(status.getMessage());
        } else {
            errorCount.incrementAndGet();
        }
        openCount--;
        sendRequests(context);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!isThrottled) {
            context.flush();
        } else if (!isFlushScheduled) {
            isFlushScheduled = true;
            Runnable flush = () -> {
                isFlushScheduled = false;
                context.flush();
            };
            context.executor().schedule(flush, THROTTLED_FLUSH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failure = cause;
        context.close();
    }

    private void sendRequests(ChannelHandlerContext context) throws SerializationException {
        long count = successCount.get();
        boolean isLoading = count < WarmUpRequests.LOAD_REQUEST_COUNT;
        int windowSize = isLoading ? 1 : WINDOW_SIZES[(int) (count / RESPONSES_PER_WINDOW_SIZE % WINDOW_SIZES.length)];
        for (; openCount < windowSize; openCount++) {
            RequestMessage request = isLoading ? requests.createLoadRequest((int) count) : requests.drawRequest();
            context.write(new BinaryWebSocketFrame(serializer.serializeRequestAsBinary(request, context.alloc())));
        }
    }
}
