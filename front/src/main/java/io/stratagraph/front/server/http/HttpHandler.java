package io.stratagraph.front.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.ConnectionAuthenticator;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.lane.ClientConnection;
import io.stratagraph.front.server.lane.CommitFailureGuard;
import io.stratagraph.front.server.lane.MessageHeader;
import io.stratagraph.front.server.lane.RefusedMessage;
import io.stratagraph.front.server.lane.SessionDispatcher;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.OptionNames;
import io.stratagraph.front.server.request.RequestCompiler;
import io.stratagraph.front.server.request.Responder;
import io.stratagraph.front.server.websocket.SaslGate;
import io.stratagraph.front.server.websocket.UnauthenticatedFrameLimiter;
import io.stratagraph.front.server.websocket.WebSocketHandler;
import io.stratagraph.front.server.wire.GraphSonFormat;
import io.stratagraph.front.server.wire.PlanTextFormat;
import io.stratagraph.front.server.wire.RequestHeader;
import io.stratagraph.front.server.wire.RequestSyntax;
import io.stratagraph.front.server.wire.SessionIdSearch;
import io.stratagraph.front.server.wire.WireFormat;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.VersionRange;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.feed.ChangesResponse;
import io.stratagraph.query.language.Query;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * Serves the HTTP requests of one connection, one at a time and in order, until one upgrades it to a WebSocket.
 *
 * <p>Queries are accepted only by POST: a web page can send a GET without an {@code Origin} header.
 */
public final class HttpHandler extends ChannelInboundHandlerAdapter {
    private static final String ADMIN_PREFIX = "/admin/";
    private static final String CHANGES_PATH = "/changes";
    private static final Map<String, PlanTextFormat> PLAN_FORMATS_BY_PATH =
            Map.of("/gremlin/explain", PlanTextFormat.EXPLAIN, "/gremlin/profile", PlanTextFormat.PROFILE);

    private final ClientConnection connection;
    private final ConnectionAuthenticator authenticator;
    private final Semaphore unauthenticatedBytes;
    private final UnreadChanges unreadChanges;
    /** The request being served, then the pipelined ones. Reading pauses while there are any of the latter. */
    private final Queue<ReceivedRequest> requests = new ArrayDeque<>();

    public HttpHandler(
            ClientConnection connection,
            ConnectionAuthenticator authenticator,
            Semaphore unauthenticatedBytes,
            UnreadChanges unreadChanges) {
        this.connection = connection;
        this.authenticator = authenticator;
        this.unauthenticatedBytes = unauthenticatedBytes;
        this.unreadChanges = unreadChanges;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ReceivedRequest request = (ReceivedRequest) message;
        requests.add(request);
        if (requests.size() == 1) {
            new Exchange(context, request).start();
        } else {
            context.channel().config().setAutoRead(false);
        }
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

    /** Returns the driver's message in {@code body}, without its MIME type. */
    private static ByteBuf sliceMessage(ByteBuf body) {
        ByteBuf message = body.slice();
        if (MessageHeader.isPresent(message)) {
            MessageHeader.readFormat(message);
        }
        return message;
    }

    /** One request and its response. */
    private final class Exchange {
        private final ChannelHandlerContext context;
        private final FullHttpRequest request;
        private final ReceivedRequest received;
        private final String path;

        Exchange(ChannelHandlerContext context, ReceivedRequest received) {
            this.context = context;
            this.request = received.message();
            this.received = received;
            this.path = new QueryStringDecoder(request.uri()).rawPath();
        }

        void start() {
            try {
                routeRequest();
            } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
                sendFailure(ClientError.of(e));
            }
        }

        private boolean readsChanges() {
            return path.equals(CHANGES_PATH) || path.equals(ADMIN_PREFIX + ChangesResponse.OPERATION);
        }

        private void routeRequest() {
            Login login = received.login();
            ClientError refusal = received.refusal();
            boolean gremlinPath = path.equals("/gremlin") || path.equals("/");
            PlanTextFormat planFormat = PLAN_FORMATS_BY_PATH.get(path);
            if (refusal != null) {
                sendFailure(
                        received.mayLackSession() && (gremlinPath || planFormat != null)
                                ? refuseInUnknownSession(login, refusal)
                                : refusal);
            } else if (gremlinPath && HttpRequestReader.isUpgrade(request)) {
                SaslGate gate = new SaslGate(
                        connection, authenticator, new UnauthenticatedFrameLimiter(unauthenticatedBytes), login);
                WebSocketHandler.upgrade(context, request, connection, gate);
                context.pipeline().remove(HttpRequestReader.class);
            } else if (login == null || !login.isValid()) {
                sendFailure(ClientError.UNAUTHENTICATED);
            } else if (path.equals(StatusEndpoints.SERVER_PATH)) {
                sendJson(StatusEndpoints.getServerStatus(connection.getLane()));
            } else if (path.equals(AdminProtocol.QUERY_STATUS_PATH)) {
                sendJson(StatusEndpoints.handleQueryStatus(connection, login, decodeParameters()));
            } else if (StatusEndpoints.SUMMARY_PATHS.contains(path)) {
                sendJson(StatusEndpoints.fetchSummary(connection.getLane()));
            } else if (path.equals(CHANGES_PATH)) {
                readChanges(login);
            } else if (!gremlinPath && planFormat == null && !path.startsWith(ADMIN_PREFIX)) {
                sendFailure(ClientError.invalidHttpRequest(HttpResponseStatus.NOT_FOUND, "unknown path; use /gremlin"));
            } else if (!request.method().equals(HttpMethod.POST)) {
                sendFailure(ClientError.invalidHttpRequest(
                        HttpResponseStatus.METHOD_NOT_ALLOWED,
                        "method " + request.method() + " is not supported; use POST"));
            } else if (gremlinPath) {
                runQuery(login);
            } else if (planFormat != null) {
                reportPlan(login, planFormat);
            } else {
                runAdminOperation(login, path.substring(ADMIN_PREFIX.length()));
            }
        }

        /** Ends the transactions to which the request may belong, and returns its error. A script may be the resend of a commit. */
        private ClientError refuseInUnknownSession(@Nullable Login login, ClientError refusal) {
            if (login != null) {
                SessionDispatcher.abortPooledTransactions(connection, login);
            }
            RefusedMessage message = RefusedMessage.searchMessage(
                    HttpRequestReader.findMessageFormat(request), sliceMessage(request.content()));
            return message.mayCommit() ? refusal.toUnknownOutcome() : refusal;
        }

        /** Returns the parameters of the URL and of a form in the body. */
        private Map<String, List<String>> decodeParameters() {
            String form = new QueryStringDecoder(request.uri()).rawQuery() + "&"
                    + request.content().toString(StandardCharsets.UTF_8);
            try {
                return new QueryStringDecoder(form, false).parameters();
            } catch (IllegalArgumentException e) {
                throw StratagraphException.invalidRequest("the parameters are not URL-encoded: " + e.getMessage());
            }
        }

        private void sendJson(CompletableFuture<?> json) {
            json.whenComplete((result, failure) -> {
                if (failure != null) {
                    sendFailure(ClientError.of(failure));
                } else {
                    sendResponse(HttpResponses.create(
                            HttpResponseStatus.OK, "application/json", Unpooled.wrappedBuffer(Json.toBytes(result))));
                }
            });
        }

        /** Every role may read the change feed. */
        private void readChanges(Login login) {
            if (!request.method().equals(HttpMethod.GET)) {
                sendFailure(ClientError.invalidHttpRequest(
                        HttpResponseStatus.METHOD_NOT_ALLOWED,
                        "method " + request.method() + " is not supported; use GET"));
                return;
            }
            runOperation(
                            login,
                            Objects.requireNonNull(
                                    connection.getLane().adminOperations().get(ChangesResponse.OPERATION)),
                            new QueryStringDecoder(request.uri()).rawQuery().getBytes(StandardCharsets.ISO_8859_1))
                    .thenApply(body -> HttpResponses.createChanges(ChangesResponse.BODY_CODEC.fromBytes(body)))
                    .whenComplete((response, failure) -> {
                        if (failure != null) {
                            sendFailure(ClientError.of(failure));
                        } else {
                            sendResponse(response);
                        }
                    });
        }

        private void runAdminOperation(Login login, String name) {
            Role role = login.role();
            AdminOperation operation = connection.getLane().adminOperations().get(name);
            String version = request.headers().get(AdminProtocol.VERSION_HEADER, AdminProtocol.VERSIONS.toString());
            String clusterId = request.headers().get(AdminProtocol.CLUSTER_ID_HEADER);
            String leases = request.headers().get(AdminProtocol.LEASES_HEADER);
            long nowNanos = System.nanoTime();
            if (VersionRange.tryParse(version)
                    .filter(AdminProtocol.VERSIONS::overlaps)
                    .isEmpty()) {
                sendFailure(ClientError.invalidHttpRequest(
                        HttpResponseStatus.NOT_FOUND,
                        "the command has protocolVersion=%s, and the server %s; use the command of the server's release"
                                .formatted(version, AdminProtocol.VERSIONS)));
            } else if (operation == null) {
                sendFailure(ClientError.invalidHttpRequest(HttpResponseStatus.NOT_FOUND, "unknown operation " + name));
            } else if (!role.includes(operation.requiredRole())) {
                sendFailure(ClientError.missingRole(role, operation.requiredRole()));
            } else if (clusterId != null
                    && !clusterId.equals(connection.getLane().clusterId().get().toString())) {
                sendFailure(ClientError.invalidHttpRequest(
                        HttpResponseStatus.MISDIRECTED_REQUEST,
                        "the request is for clusterId=%s, but this front server belongs to clusterId=%s"
                                .formatted(
                                        clusterId,
                                        connection.getLane().clusterId().get())));
            } else if (leases != null && !CommandLeases.containsValidLease(leases, nowNanos)) {
                sendResponse(HttpResponses.create(
                        HttpResponseStatus.PRECONDITION_REQUIRED,
                        "text/plain",
                        Unpooled.copiedBuffer(CommandLeases.issueLease(nowNanos), StandardCharsets.UTF_8)));
            } else {
                runOperation(login, operation, ByteBufUtil.getBytes(request.content()))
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

        private CompletableFuture<byte[]> runOperation(Login login, AdminOperation operation, byte[] body) {
            if (readsChanges()) {
                unreadChanges.evictStalledReaders(connection);
            }
            return connection
                    .getLane()
                    .dispatcher()
                    .runOperation(connection::setOperation, login.userName(), operation, body);
        }

        private void runQuery(Login login) {
            WireFormat format = negotiateFormat(request.headers().get(HttpHeaderNames.ACCEPT));
            if (format == null) {
                sendFailure(
                        ClientError.invalidHttpRequest(
                                HttpResponseStatus.NOT_ACCEPTABLE,
                                "no type in the Accept header is supported; use GraphSON 3 or GraphBinary 1, or a TinkerPop driver of 3.7 or 3.8 for Java, JavaScript, Python, Go or .NET. The drivers of TinkerPop 4 are not supported"));
                return;
            }
            RequestCompiler bound = hasKeyOutsideBody() ? null : tryBindQuery();
            if (bound == null) {
                dispatchQuery(login, format, this::decodeQuery);
            } else {
                dispatchRequest(login, format, bound);
            }
        }

        private @Nullable RequestCompiler tryBindQuery() {
            WireFormat messageFormat = HttpRequestReader.findMessageFormat(request);
            if (messageFormat != null) {
                return connection
                        .getIntake()
                        .tryBindMessage(
                                RequestSyntax.of(messageFormat), sliceMessage(request.content()), identifyDriver());
            }
            RequestCompiler bound = connection
                    .getIntake()
                    .tryBindMessage(RequestSyntax.JSON_ARGUMENTS, request.content(), DriverProfile.UNKNOWN);
            return bound == null ? null : bound.withId(generateRequestId());
        }

        private void reportPlan(Login login, PlanTextFormat format) {
            String operation = format == PlanTextFormat.EXPLAIN ? WireRequest.EXPLAIN : WireRequest.PROFILE;
            dispatchQuery(login, format, () -> {
                WireRequest query = decodeQuery();
                return new WireRequest(query.id(), operation, query.arguments(), query.byteCount());
            });
        }

        private void dispatchQuery(Login login, WireFormat format, Supplier<WireRequest> decoder) {
            connection
                    .getIntake()
                    .addMessage(
                            request.content(),
                            decoder,
                            compiler -> dispatchRequest(login, format, compiler),
                            failure -> sendFailure(ClientError.of(failure)));
        }

        private void dispatchRequest(Login login, WireFormat format, RequestCompiler compiler) {
            WireRequest query = compiler.getMessage();
            boolean bytecode = query.operation().equals(Tokens.OPS_BYTECODE);
            connection
                    .getLane()
                    .dispatcher()
                    .dispatch(connection, login, compiler, new HttpResponder(format, query.id(), bytecode));
        }

        private boolean hasKeyOutsideBody() {
            return request.headers().names().stream().anyMatch(Query::mentionsIdempotency)
                    || Query.mentionsIdempotency(request.uri());
        }

        /** Options are read only from the body, so a key elsewhere would let a resend apply twice. */
        private void checkNoKeyOutsideBody() {
            if (hasKeyOutsideBody()) {
                throw StratagraphException.invalidRequest(
                        "an idempotency key in a header or the URL has no effect; send it as \"idempotencyKey\" in the body");
            }
        }

        /** The body is a JSON object, or a request message as the Java driver's HTTP channelizer sends it. */
        private WireRequest decodeQuery() {

            checkNoKeyOutsideBody();
            WireFormat messageFormat = HttpRequestReader.findMessageFormat(request);
            if (messageFormat != null) {
                return messageFormat.decodeRequest(sliceMessage(request.content()), identifyDriver());
            }
            Map<?, ?> arguments = GraphSonFormat.decodeHttpArguments(request.content());
            return new WireRequest(
                    parseQueryId(arguments.get(OptionNames.QUERY_ID)),
                    Tokens.OPS_EVAL,
                    arguments,
                    request.content().readableBytes());
        }

        private UUID parseQueryId(@Nullable Object queryId) {
            try {
                return queryId == null ? generateRequestId() : UUID.fromString(queryId.toString());
            } catch (IllegalArgumentException e) {
                throw StratagraphException.invalidRequest("queryId must be a UUID");
            }
        }

        private UUID generateRequestId() {
            RandomGenerator random = connection.getLane().loop().getRandom();
            return new UUID(random.nextLong(), random.nextLong());
        }

        /** Returns the id in a driver's message, by which the driver matches {@code error} to its request. */
        private String findRequestId(WireFormat format, ClientError error) {
            RequestHeader header = format.decodeHeader(sliceMessage(request.content()));
            return header.operation().equals(Tokens.OPS_CLOSE)
                            && identifyDriver().mayIgnoreCommitResponse()
                    ? CommitFailureGuard.describeRefusedClose(error)
                    : Objects.requireNonNullElseGet(header.id(), this::generateRequestId)
                            .toString();
        }

        private DriverProfile identifyDriver() {
            return DriverProfile.fromUserAgent(request.headers().get(HttpHeaderNames.USER_AGENT, ""), false);
        }

        private void sendFailure(ClientError error) {
            if (path.startsWith(ADMIN_PREFIX)) {
                sendResponse(HttpResponses.createTextError(error));
                return;
            }
            WireFormat format = HttpRequestReader.findMessageFormat(request);
            Consumer<ClientError> sender = sent -> sendResponse(HttpResponses.createJsonError(
                    sent, format == null ? generateRequestId().toString() : findRequestId(format, sent)));
            ByteBuf message = sliceMessage(request.content());
            Login login = received.login();
            if (login == null) {
                // Without a login, no session can tell whether the resend of a commit is stored.
                sender.accept(SessionIdSearch.mentionsCommit(message) ? error.toUnknownOutcome() : error);
            } else {
                RefusedMessage refused = RefusedMessage.searchMessage(format, message);
                connection
                        .getLane()
                        .dispatcher()
                        .getSessions()
                        .refuseMessage(
                                connection,
                                login,
                                received.refusal() == null ? refused.withKeysOf(format, message) : refused,
                                error,
                                sender);
            }
        }

        private void sendResponse(FullHttpResponse response) {
            sendResponse(response, false);
        }

        /** A draining connection stays open if the client {@code needsConnection} for the rest of a transaction. */
        private void sendResponse(FullHttpResponse response, boolean needsConnection) {
            boolean keepAlive = HttpUtil.isKeepAlive(request)
                    && (!connection.isDraining()
                            || requests.size() > 1
                            || needsConnection
                            || connection.awaitsSessionClose());
            HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), keepAlive);
            int byteCount = response.content().readableBytes();
            CompletableFuture<Void> written = connection.writeAndTrack(response);
            if (readsChanges()) {
                unreadChanges.addResponse(connection, byteCount);
                written = written.thenRun(() -> unreadChanges.removeResponse(connection));
            }
            if (keepAlive) {
                written.thenRun(this::startNextExchange);
            } else {
                written.runAfterBoth(received.bodyEnd(), context::close);
            }
        }

        private void startNextExchange() {
            requests.remove();
            ReceivedRequest next = requests.peek();
            context.channel().config().setAutoRead(requests.size() <= 1);
            if (next != null && context.channel().isActive()) {
                context.executor().execute(new Exchange(context, next)::start);
            }
        }

        private final class HttpResponder extends Responder {
            HttpResponder(WireFormat format, UUID requestId, boolean asTraversers) {
                super(format, identifyDriver(), requestId, asTraversers);
            }

            @Override
            public boolean isStreaming() {
                return false;
            }

            @Override
            public CompletableFuture<Void> awaitCapacity() {
                throw new IllegalStateException("An HTTP response is one message");
            }

            @Override
            public void send(ByteBuf message) {
                sendResponse(
                        HttpResponses.create(HttpResponseStatus.OK, getMimeType(), message), leavesTransactionOpen());
            }

            @Override
            public void sendError(ClientError error) {
                sendResponse(HttpResponses.createJsonError(error, getRequestId().toString()));
            }
        }
    }
}
