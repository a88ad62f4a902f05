package io.stratagraph.front.server;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.stratagraph.front.query.QueryLimits;

/** Collects the body of an HTTP request. Netty's own refusal of a large one has no message. */
final class RequestAggregator extends HttpObjectAggregator {
    RequestAggregator() {
        super(AdminOperation.MAX_REQUEST_BYTES);
    }

    @Override
    protected Object newContinueResponse(HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
        Object response = super.newContinueResponse(start, maxContentLength, pipeline);
        if (response instanceof FullHttpResponse refusal
                && refusal.status().equals(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE)) {
            refusal.release();
            return createRefusal();
        }
        return response;
    }

    /** The rest of a body of known length is discarded as it arrives, so that its sender gets to read the refusal. */
    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        boolean keepsAlive = HttpUtil.isKeepAlive(oversized) && !(oversized instanceof FullHttpMessage);
        context.writeAndFlush(createRefusal())
                .addListener(keepsAlive ? ChannelFutureListener.CLOSE_ON_FAILURE : ChannelFutureListener.CLOSE);
    }

    private static FullHttpResponse createRefusal() {
        return HttpResponses.createJsonError(ClientError.invalidHttpRequest(
                HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                "the body is too large: a query has at most %d bytes, and an operator command %d"
                        .formatted(QueryLimits.MAX_REQUEST_BYTES, AdminOperation.MAX_REQUEST_BYTES)));
    }
}
