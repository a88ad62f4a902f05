package io.stratagraph.front.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.server.access.BrowserGuard;
import io.stratagraph.front.server.access.ConnectionAuthenticator;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.lane.BufferAccount;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.wire.RequestHeader;
import io.stratagraph.front.server.wire.SessionIdSearch;
import io.stratagraph.front.server.wire.WireFormat;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.query.language.QueryLimits;
import io.stratagraph.runtime.work.MemoryPool;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * Turns the parts of each HTTP request into a {@link ReceivedRequest}. Checks the origin, the credentials and the length
 * from the headers, and collects the body only if they pass. The body of a refused request is discarded as it arrives.
 */
public final class HttpRequestReader extends ChannelInboundHandlerAdapter {
    /** A driver reads an error only with its request id, so the refusal of its message waits for the body's start. */
    private static final long REQUEST_ID_TIMEOUT_SECONDS = 1;

    /** For a query. One that is too large but within this limit is refused by its request id. */
    private static final int MAX_QUERY_BODY_BYTES = 4 * QueryLimits.MAX_REQUEST_BYTES;

    private static final int SUFFIX_BYTES = 4 << 10;
    private static final int SESSION_NAME_BYTES = Tokens.ARGS_SESSION.length();

    private static final ClientError MALFORMED =
            ClientError.invalidHttpRequest(HttpResponseStatus.BAD_REQUEST, "malformed HTTP request");
    private static final ClientError TOO_LARGE = ClientError.invalidHttpRequest(
            HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
            "the body is too large: a query has at most %d bytes, and an operator command %d"
                    .formatted(QueryLimits.MAX_REQUEST_BYTES, AdminOperation.MAX_REQUEST_BYTES));

    private final ConnectionAuthenticator authenticator;
    private final BrowserGuard browserGuard;
    private final BufferAccount bodyAccount;
    private final int maxAdminBodyBytes;

    /** Not empty only while a password is verified, when reading pauses. */
    private final Queue<HttpObject> pendingParts = new ArrayDeque<>();

    private boolean isVerifying;
    private @Nullable ClientError connectionRefusal;
    private @Nullable PartialRequest current;

    public HttpRequestReader(ConnectionAuthenticator authenticator, BrowserGuard browserGuard, MemoryPool memory) {
        this.bodyAccount =
                new BufferAccount(memory, () -> Objects.requireNonNull(current).discardBody(BufferAccount.REFUSAL));
        this.maxAdminBodyBytes = AdminOperation.computeMaxBodyBytes(memory.getMaxBytes());
        this.authenticator = authenticator;
        this.browserGuard = browserGuard;
    }

    /** Makes the first request fail with {@code error} and end the connection. Like any refusal, that ends its transaction. */
    public void refuseConnection(ClientError error) {
        connectionRefusal = error;
    }

    /** Returns the format of the body if that is a driver's request message, and null if it is a JSON object. */
    static @Nullable WireFormat findMessageFormat(HttpRequest request) {
        String contentType = request.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
        return contentType.startsWith("application/vnd.") ? WireFormat.findFormat(contentType) : null;
    }

    static boolean isUpgrade(HttpRequest request) {
        return request.headers().containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true);
    }

    private static boolean isDriverHandshake(HttpRequest request) {
        return isUpgrade(request)
                && DriverProfile.isStockDriver(request.headers().get(HttpHeaderNames.USER_AGENT, ""));
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        authenticator.startTimeout();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        pendingParts.forEach(ReferenceCountUtil::release);
        pendingParts.clear();
        bodyAccount.setByteCount(0);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        pendingParts.add((HttpObject) message);
        readPendingParts(context);
    }

    private void readPendingParts(ChannelHandlerContext context) {
        while (!isVerifying && !pendingParts.isEmpty()) {
            HttpObject part = pendingParts.remove();
            try {
                if (part instanceof HttpRequest head) {
                    current = new PartialRequest(context, head);
                }
                if (current != null) {
                    current.readPart(part);
                }
            } finally {
                ReferenceCountUtil.release(part);
            }
        }
        if (isVerifying) {
            context.channel().config().setAutoRead(false);
        }
    }

    private final class PartialRequest {
        private final ChannelHandlerContext context;
        private final HttpRequest head;
        private final ByteBuf body;
        private final CompletableFuture<Void> bodyEnd = new CompletableFuture<>();
        private @Nullable Login login;
        private @Nullable ClientError refusal;
        private boolean hasWholeBody;
        private boolean mayHaveDiscardedSession;
        private boolean isEmitted;
        private boolean hasNewContent;
        private @Nullable Future<?> timeout;

        PartialRequest(ChannelHandlerContext context, HttpRequest head) {
            this.context = context;
            this.head = head;
            this.body = new UnpooledHeapByteBuf(
                    UnpooledByteBufAllocator.DEFAULT, 0, isAdminRequest() ? maxAdminBodyBytes : MAX_QUERY_BODY_BYTES);
        }

        private boolean isAdminRequest() {
            return head.uri().startsWith("/admin/");
        }

        private ClientError createSizeError(long byteCount) {
            return isAdminRequest() && byteCount <= AdminOperation.MAX_REQUEST_BYTES
                    ? ClientError.invalidHttpRequest(
                            HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                            "bodyBytes=%d is above maxBodyBytes=%d, which follows from this front server's heap; give the front servers a larger heap, for which 25 times bodyBytes suffices"
                                    .formatted(byteCount, maxAdminBodyBytes))
                    : TOO_LARGE;
        }

        void readPart(HttpObject part) {
            if (part.decoderResult().isFailure()) {
                refusal = MALFORMED;
                finishLastRequest();
            } else if (part instanceof HttpContent content) {
                appendContent(content.content());
                if (content instanceof LastHttpContent) {
                    hasWholeBody = true;
                    finishRequest();
                }
            } else {
                checkHeaders();
            }
        }

        private void checkHeaders() {
            if (connectionRefusal != null) {
                HttpUtil.setKeepAlive(head, false);
            }
            HttpHeaders headers = head.headers();
            String violation =
                    browserGuard.findViolation(headers.get(HttpHeaderNames.HOST), headers.get(HttpHeaderNames.ORIGIN));
            if (violation != null && !isDriverHandshake(head)) {
                refuseFromHeaders(ClientError.forbidden(violation));
                return;
            }
            Credentials credentials = Credentials.fromBasicHeader(headers.get(HttpHeaderNames.AUTHORIZATION));
            CompletableFuture<?> checked = authenticator
                    .authenticate(credentials)
                    .whenComplete((verdict, failure) -> {
                        if (failure != null) {
                            refuseFromHeaders(ClientError.of(failure));
                        } else {
                            login = verdict.orElse(null);
                            admitBody(credentials == null && isUpgrade(head));
                        }
                    });
            if (!checked.isDone()) {
                isVerifying = true;
                checked.whenComplete((_, _) -> {
                    isVerifying = false;
                    context.channel().config().setAutoRead(true);
                    readPendingParts(context);
                });
            }
        }

        private void admitBody(boolean usesSasl) {
            long byteCount = HttpUtil.getContentLength(head, 0L);
            if (login == null && (!usesSasl || byteCount > 0 || HttpUtil.isTransferEncodingChunked(head))) {
                refuseFromHeaders(ClientError.UNAUTHENTICATED);
            } else if (connectionRefusal != null) {
                refuseFromHeaders(connectionRefusal);
            } else if (byteCount > body.maxCapacity()) {
                refuseFromHeaders(createSizeError(byteCount));
            } else {
                continueIfExpected();
            }
        }

        private void continueIfExpected() {
            if (HttpUtil.is100ContinueExpected(head)) {
                context.writeAndFlush(new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE, Unpooled.EMPTY_BUFFER));
            }
        }

        private void refuseFromHeaders(ClientError error) {
            refusal = error;
            // RETRYABLE is a statement about the request's transaction, which only the body identifies.
            boolean needsBody = error.code() == ErrorCode.RETRYABLE;
            if (HttpUtil.is100ContinueExpected(head) && !needsBody) {
                finishLastRequest();
            } else if (login == null && findMessageFormat(head) == null && !needsBody) {
                emitRequest();
            } else {
                continueIfExpected();
                scheduleTimeout();
            }
        }

        /** After a login, the refusal waits as long as the body keeps arriving, since its end may name a session. */
        private void scheduleTimeout() {
            hasNewContent = false;
            timeout = context.executor()
                    .schedule(
                            () -> {
                                if (login != null && hasNewContent) {
                                    scheduleTimeout();
                                } else {
                                    emitRequest();
                                }
                            },
                            REQUEST_ID_TIMEOUT_SECONDS,
                            TimeUnit.SECONDS);
        }

        private void appendContent(ByteBuf content) {
            if (refusal == null && content.readableBytes() > body.maxWritableBytes()) {
                discardBody(createSizeError((long) body.readableBytes() + content.readableBytes()));
            }
            if (refusal == null) {
                body.writeBytes(content);
                bodyAccount.setByteCount(body.capacity());
            } else if (!isEmitted) {
                hasNewContent = true;
                body.writeBytes(
                        content,
                        Math.clamp(
                                (long) RequestHeader.PREFIX_BYTES - body.readableBytes(), 0, content.readableBytes()));
                if (login != null) {
                    appendToSuffix(content);
                } else if (body.readableBytes() == RequestHeader.PREFIX_BYTES) {
                    emitRequest();
                }
            }
        }

        /** Keeps the last {@link #SUFFIX_BYTES} that follow the prefix of a refused body. */
        private void appendToSuffix(ByteBuf content) {
            while (content.isReadable()) {
                body.writeBytes(content, Math.min(content.readableBytes(), SUFFIX_BYTES));
                trimBody();
            }
        }

        private void trimBody() {
            int keptBytes = RequestHeader.PREFIX_BYTES + SUFFIX_BYTES;
            if (body.readableBytes() > keptBytes) {
                // The margins cover an argument that is only partly discarded.
                int startIndex = RequestHeader.PREFIX_BYTES - SessionIdSearch.MAX_ID_BYTES;
                int endIndex = body.writerIndex() - SUFFIX_BYTES + SESSION_NAME_BYTES;
                mayHaveDiscardedSession = mayHaveDiscardedSession
                        || SessionIdSearch.mentionsSession(body.slice(startIndex, endIndex - startIndex));
                body.setBytes(RequestHeader.PREFIX_BYTES, body, body.writerIndex() - SUFFIX_BYTES, SUFFIX_BYTES)
                        .capacity(keptBytes);
            }
        }

        private void discardBody(ClientError error) {
            refusal = error;
            trimBody();
            bodyAccount.setByteCount(0);
        }

        /** Ends a request after which the start of the next one cannot be found. */
        private void finishLastRequest() {
            HttpUtil.setKeepAlive(head, false);
            finishRequest();
        }

        private void finishRequest() {
            current = null;
            bodyAccount.setByteCount(0);
            if (timeout != null) {
                timeout.cancel(false);
            }
            bodyEnd.complete(null);
            emitRequest();
        }

        private void emitRequest() {
            if (!isEmitted && context.channel().isActive()) {
                isEmitted = true;
                FullHttpRequest message = new DefaultFullHttpRequest(
                        head.protocolVersion(),
                        head.method(),
                        head.uri(),
                        body,
                        head.headers(),
                        EmptyHttpHeaders.INSTANCE);
                context.fireChannelRead(new ReceivedRequest(
                        message, login, refusal, mayHaveDiscardedSession || !hasWholeBody, bodyEnd));
            }
        }
    }
}
