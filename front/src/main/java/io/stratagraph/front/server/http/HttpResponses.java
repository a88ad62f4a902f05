package io.stratagraph.front.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.protocol.feed.ChangesResponse;
import java.nio.charset.StandardCharsets;

/** Builds complete HTTP responses. */
final class HttpResponses {
    private static final int RETRY_DELAY_SECONDS = 1;

    private HttpResponses() {}

    static FullHttpResponse create(HttpResponseStatus status, String contentType, ByteBuf body) {
        FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
                .set("x-content-type-options", "nosniff");
        if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"stratagraph\", charset=\"UTF-8\"");
        }
        if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, RETRY_DELAY_SECONDS);
        }
        return response;
    }

    static FullHttpResponse createChanges(ChangesResponse changes) {
        FullHttpResponse response =
                create(HttpResponseStatus.OK, "application/x-ndjson", Unpooled.wrappedBuffer(changes.lines()));
        response.headers()
                .set("stratagraph-cursor", changes.cursor().toString())
                .set("stratagraph-current-cursor", changes.current().toString())
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store");
        return response;
    }

    static FullHttpResponse createJsonError(ClientError error, String requestId) {
        String body = JsonNodeFactory.instance
                .objectNode()
                .put("code", error.code().name())
                .put("message", error.message())
                // Tools for Amazon Neptune read this name.
                .put("detailedMessage", error.message())
                .put("requestId", requestId)
                .toString();
        return create(error.httpStatus(), "application/json", Unpooled.copiedBuffer(body, StandardCharsets.UTF_8));
    }

    static FullHttpResponse createTextError(ClientError error) {
        ByteBuf body = Unpooled.copiedBuffer(error.message(), StandardCharsets.UTF_8);
        return create(error.httpStatus(), "text/plain; charset=utf-8", body);
    }
}
