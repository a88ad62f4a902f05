package io.stratagraph.front.server.http;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpRequest;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.model.StratagraphException;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** Responds to the first request of a connection past the connection limit, and closes it. */
public final class ConnectionRefusalHandler extends SimpleChannelInboundHandler<Object> {
    private static final long CLOSE_DELAY_SECONDS = 5;

    private final int maxConnections;

    public ConnectionRefusalHandler(int maxConnections) {
        this.maxConnections = maxConnections;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.executor().schedule(() -> context.close(), CLOSE_DELAY_SECONDS, TimeUnit.SECONDS);
        context.fireChannelActive();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest) {
            ClientError error = ClientError.of(
                    StratagraphException.retryable("the server is at its limit of " + maxConnections + " connections"));
            context.writeAndFlush(HttpResponses.createJsonError(
                            error, UUID.randomUUID().toString()))
                    .addListener(ChannelFutureListener.CLOSE);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
