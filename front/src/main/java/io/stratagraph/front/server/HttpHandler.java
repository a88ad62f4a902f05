package io.stratagraph.front.server;

import io.stratagraph.front.server.wire.DriverProfile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.stratagraph.front.query.QueryLimits;
import io.stratagraph.front.server.access.BrowserGuard;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.front.server.wire.GraphSonFormat;
import io.stratagraph.front.server.wire.WireFormat;
import io.stratagraph.front.server.wire.WireRequest;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * Serves the HTTP requests of one connection, one at a time and in order, until one upgrades it to a WebSocket.
 *
 * <p>Queries are accepted only by POST: a web page can send a GET without an {@code Origin} header.
 */
final class HttpHandler extends ChannelInboundHandlerAdapter {
    private static final String ADMIN_PREFIX = "/admin/";

    private final ClientConnection connection;
    private final BrowserGuard browserGuard;
    /** The request being served, then the pipelined ones. Reading pauses while there are any of the latter. */
    private final Queue<FullHttpRequest> requests = new ArrayDeque<>();

    HttpHandler(ClientConnection connection, BrowserGuard browserGuard) {
        this.connection = connection;
        this.browserGuard = browserGuard;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        FullHttpRequest pooled = (FullHttpRequest) message;
        // A heap copy needs no release, whichever way the request ends.
        FullHttpRequest request = pooled.replace(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(pooled.content())));
        request.setDecoderResult(pooled.decoderResult());
        pooled.release();
        requests.add(request);
        if (requests.size() == 1) {
            new Exchange(context, request).start();
        } else {
            context.channel().config().setAutoRead(false);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.handleClose();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    /** Returns the first supported format of an {@code Accept} header. */
    private static @Nullable WireFormat negotiateFormat(@Nullable String accept) {
        if (accept == null) {
            return GraphSonFormat.TYPED;
        }
        for (String range : accept.replace(" ", "").toLowerCase(Locale.ROOT).split(",", -1)) {
            String mimeType = range.indexOf(';') < 0 ? range : range.replaceAll(";(q|charset)=[^;]*", "");
            WireFormat format = mimeType.endsWith("/*") ? GraphSonFormat.TYPED : WireFormat.findFormat(mimeType);
            if (format != null) {
                return format;
            }
        }
        return null;
    }

    /** One request and its response. */
    private final class Exchange {
        private final ChannelHandlerContext context;
        private final FullHttpRequest request;
        private final String path;

        Exchange(ChannelHandlerContext context, FullHttpRequest request) {
            this.context = context;
            this.request = request;
            this.path = new QueryStringDecoder(request.uri()).rawPath();
        }

        void start() {
            HttpHeaders headers = request.headers();
            String violation =
                    browserGuard.findViolation(headers.get(HttpHeaderNames.HOST), headers.get(HttpHeaderNames.ORIGIN));
            if (request.decoderResult().isFailure()) {
                HttpUtil.setKeepAlive(request, false);
                sendFailure(ClientError.invalidHttpRequest(HttpResponseStatus.BAD_REQUEST, "malformed HTTP request"));
            } else if (violation != null) {
                sendFailure(ClientError.forbidden(violation));
            } else {
                Credentials credentials = Credentials.fromBasicHeader(headers.get(HttpHeaderNames.AUTHORIZATION));
                connection
                        .authenticate(credentials)
                        .thenAccept(login -> routeRequest(login, credentials != null))
                        .exceptionally(failure -> {
                            sendFailure(ClientError.of(failure));
                            return null;
                        });
            }
        }

        private void routeRequest(Optional<Login> login, boolean hasCredentials) {
            boolean gremlinPath = path.equals("/gremlin") || path.equals("/");
            boolean upgrade = gremlinPath
                    && request.headers().containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true);
            if (upgrade && (login.isPresent() || !hasCredentials)) {
                WebSocketHandler.upgrade(context, request, connection, login.orElse(null));
            } else if (login.isEmpty()) {
                sendFailure(ClientError.UNAUTHENTICATED);
            } else if (!gremlinPath && !path.startsWith(ADMIN_PREFIX)) {
                sendFailure(ClientError.invalidHttpRequest(HttpResponseStatus.NOT_FOUND, "unknown path; use /gremlin"));
            } else if (!request.method().equals(HttpMethod.POST)) {
                sendFailure(ClientError.invalidHttpRequest(
                        HttpResponseStatus.METHOD_NOT_ALLOWED,
                        "method " + request.method() + " is not supported; use POST"));
            } else if (gremlinPath) {
                runQuery(login.get().role());
            } else {
                runAdminOperation(login.get().role(), path.substring(ADMIN_PREFIX.length()));
            }
        }

        private void runAdminOperation(Role role, String name) {
            AdminOperation operation = connection.getLane().adminOperations().get(name);
            String version = request.headers().get(AdminOperation.VERSION_HEADER, AdminOperation.PROTOCOL_VERSION);
            if (!version.equals(AdminOperation.PROTOCOL_VERSION)) {
                sendFailure(ClientError.invalidHttpRequest(
                        HttpResponseStatus.NOT_FOUND,
                        "the command has protocolVersion=%s, and the server %s; use the command of the server's release"
                                .formatted(version, AdminOperation.PROTOCOL_VERSION)));
            } else if (operation == null) {
                sendFailure(ClientError.invalidHttpRequest(HttpResponseStatus.NOT_FOUND, "unknown operation " + name));
            } else if (!role.includes(operation.requiredRole())) {
                sendFailure(ClientError.missingRole(role, operation.requiredRole()));
            } else {
                ByteBuf body = request.content();
                operation
                        .handler()
                        .apply(body.isReadable() ? body.array() : new byte[0])
                        .whenComplete((result, failure) -> {
                            if (failure != null) {
                                sendFailure(ClientError.of(failure));
                            } else {
                                sendResponse(HttpResponses.create(
                                        HttpResponseStatus.OK,
                                        "application/octet-stream",
                                        Unpooled.wrappedBuffer(result)));
                            }
                        });
            }
        }

        private void runQuery(Role role) {
            if (request.content().readableBytes() > QueryLimits.MAX_REQUEST_BYTES) {
                throw QueryLimits.newLimitError("bytes", QueryLimits.MAX_REQUEST_BYTES);
            }
            WireFormat format = negotiateFormat(request.headers().get(HttpHeaderNames.ACCEPT));
            if (format == null) {
                sendFailure(ClientError.invalidHttpRequest(
                        HttpResponseStatus.NOT_ACCEPTABLE,
                        "no type in the Accept header is supported; use GraphSON 3 or GraphBinary 1"));
                return;
            }
            WireRequest query = decodeQuery();
            boolean bytecode = query.operation().equals(Tokens.OPS_BYTECODE);
            connection
                    .getLane()
                    .dispatcher()
                    .dispatch(connection, role, query, new HttpResponder(format, query.id(), bytecode));
        }

        /** The body is a JSON object, or a request message as the Java driver's HTTP channelizer sends it. */
        private WireRequest decodeQuery() {
            String contentType = request.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
            WireFormat messageFormat =
                    contentType.startsWith("application/vnd.") ? WireFormat.findFormat(contentType) : null;
            if (messageFormat != null) {
                ByteBuf body = request.content();
                if (MessageHeader.isPresent(body)) {
                    MessageHeader.readFormat(body);
                }
                return messageFormat.decodeRequest(body);
            }
            Map<?, ?> arguments = GraphSonFormat.decodeHttpArguments(request.content());
            RandomGenerator random = connection.getLane().loop().getRandom();
            return new WireRequest(
                    new UUID(random.nextLong(), random.nextLong()),
                    Tokens.OPS_EVAL,
                    arguments,
                    request.content().readableBytes());
        }

        private void sendFailure(ClientError error) {
            sendResponse(
                    path.startsWith(ADMIN_PREFIX)
                            ? HttpResponses.createTextError(error)
                            : HttpResponses.createJsonError(error));
        }

        private void sendResponse(FullHttpResponse response) {
            boolean keepAlive = HttpUtil.isKeepAlive(request);
            HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), keepAlive);
            connection.writeAndTrack(response).thenRun(keepAlive ? this::startNextExchange : context::close);
        }

        private void startNextExchange() {
            requests.remove();
            FullHttpRequest next = requests.peek();
            context.channel().config().setAutoRead(requests.size() <= 1);
            if (next != null && context.channel().isActive()) {
                context.executor().execute(new Exchange(context, next)::start);
            }
        }

        private final class HttpResponder extends Responder {
            HttpResponder(WireFormat format, UUID requestId, boolean asTraversers) {
                super(format, DriverProfile.fromUserAgent(request.headers().get(HttpHeaderNames.USER_AGENT, ""), false), requestId, asTraversers);
            }

            @Override
            boolean isStreaming() {
                return false;
            }

            @Override
            CompletableFuture<Void> sendAndTrack(ByteBuf message) {
                throw new IllegalStateException("An HTTP response is one message");
            }

            @Override
            void send(ByteBuf message) {
                sendResponse(HttpResponses.create(HttpResponseStatus.OK, getMimeType(), message));
            }

            @Override
            void sendError(ClientError error) {
                sendFailure(error);
            }
        }
    }
}
