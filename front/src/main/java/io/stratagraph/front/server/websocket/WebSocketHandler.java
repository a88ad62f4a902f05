package io.stratagraph.front.server.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.lane.BufferAccount;
import io.stratagraph.front.server.lane.ClientConnection;
import io.stratagraph.front.server.lane.MessageHeader;
import io.stratagraph.front.server.lane.RefusedMessage;
import io.stratagraph.front.server.lane.RequestDispatcher;
import io.stratagraph.front.server.lane.SessionDispatcher;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.RequestCompiler;
import io.stratagraph.front.server.request.Responder;
import io.stratagraph.front.server.wire.GraphSonFormat;
import io.stratagraph.front.server.wire.PingMessages;
import io.stratagraph.front.server.wire.RequestHeader;
import io.stratagraph.front.server.wire.RequestSyntax;
import io.stratagraph.front.server.wire.SessionIdSearch;
import io.stratagraph.front.server.wire.WireFormat;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.QueryLimits;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.jspecify.annotations.Nullable;

/**
 * Serves the Gremlin Server protocol on one WebSocket. Requests run concurrently, and reading pauses while the client
 * does not take its responses. Compression is declined: it costs more CPU than a typical request.
 */
public final class WebSocketHandler extends SimpleChannelInboundHandler<WebSocketFrame> {
    /** A message past the request limit but within this one is read whole, so its session is known. A larger one is truncated. */
    private static final int MAX_FRAME_BYTES = 2 * QueryLimits.MAX_REQUEST_BYTES;

    private static final ClientError TRUNCATED = ClientError.of(
            StratagraphException.retryable(
                    "the request was too large to keep until its connection had authenticated; send it again, or send a small request first"));

    private static final ClientError TOO_LARGE =
            ClientError.of(QueryLimits.newLimitError("bytes", QueryLimits.MAX_REQUEST_BYTES));

    /** The budget for held messages does not cover what is kept of a truncated one. */
    private static final int MAX_TRUNCATED_SESSION_COUNT = 1;

    /** The request number of a message whose response is written directly, and not through {@code responseGate}. */
    private static final long UNGATED = 0;

    private final ClientConnection connection;
    private final SaslGate gate;
    private final DriverProfile driver;
    private final Handshaker handshaker;

    /** Null unless the client is TinkerPop's Python driver. Other Python clients send concurrent requests. */
    private final @Nullable PythonResponseGate responseGate;

    private final UnattributedRefusal unattributedRefusal = new UnattributedRefusal();
    private @Nullable UUID lastRequestId;

    /** Whether a part of the next frame was read, first at {@code incompleteSinceNanos}. */
    private boolean hasIncompleteInput;

    private long incompleteSinceNanos;

    private WebSocketHandler(
            ChannelPipeline pipeline, FullHttpRequest request, ClientConnection connection, SaslGate gate) {
        String userAgent = request.headers().get(HttpHeaderNames.USER_AGENT, "");
        this.driver = DriverProfile.fromUserAgent(userAgent, true);
        this.responseGate = driver.ignoresResponseId() && DriverProfile.namesDriver(userAgent)
                ? new PythonResponseGate(connection)
                : null;
        this.connection = connection;
        this.gate = gate;
        BufferAccount input = new BufferAccount(connection.getLane().memory(), () -> evictMessage(pipeline));
        this.handshaker = new Handshaker(request.uri(), byteCount -> {
            recordIncompleteInput(byteCount);
            input.setByteCount(byteCount);
        });
    }

    /** Completes the handshake and replaces the handler of {@code context}. */
    public static void upgrade(
            ChannelHandlerContext context, FullHttpRequest request, ClientConnection connection, SaslGate gate) {
        WebSocketHandler handler = new WebSocketHandler(context.pipeline(), request, connection, gate);
        try {
            handler.handshaker.handshake(context.channel(), request);
        } catch (WebSocketHandshakeException e) {
            throw StratagraphException.invalidRequest("invalid WebSocket handshake: " + e.getMessage());
        }
        connection.markWebSocket();
        context.pipeline()
                .addLast(
                        new FrameBatcher(),
                        new WebSocketFrameAggregator(MAX_FRAME_BYTES + RequestHeader.PREFIX_BYTES),
                        handler)
                .remove(context.handler());
        if (gate.getLogin() == null) {
            String decoderName =
                    context.pipeline().context(RequestFrameDecoder.class).name();
            context.pipeline().addBefore(decoderName, null, gate.getLimiter());
        }
    }

    private void evictMessage(ChannelPipeline pipeline) {
        handshaker.decoder.evictMessage(pipeline.context(handshaker.decoder));
    }

    /** Returns the error for the current message if only its start was kept, or else null. */
    private @Nullable ClientError findTruncationError() {
        return switch (handshaker.decoder.getTruncation()) {
            case TOO_LARGE -> TOO_LARGE;
            case EVICTED -> BufferAccount.REFUSAL;
            case null -> gate.getLimiter().isMessageTruncated() ? TRUNCATED : null;
        };
    }

    private void recordIncompleteInput(long byteCount) {
        if (byteCount > 0 && !hasIncompleteInput) {
            hasIncompleteInput = true;
            incompleteSinceNanos = connection.getLane().loop().getNanos();
        }
    }

    /** Returns the number in {@code responseGate} of the request that was just read. */
    private long startRequest() {
        if (responseGate == null) {
            return UNGATED;
        }
        return responseGate.startRequest(
                hasIncompleteInput
                        ? incompleteSinceNanos
                        : connection.getLane().loop().getNanos());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        switch (frame) {
            case BinaryWebSocketFrame _ -> handleMessage(context, frame.content(), false);
            case TextWebSocketFrame _ -> handleMessage(context, frame.content(), true);
            case PingWebSocketFrame _ ->
                connection.write(new PongWebSocketFrame(frame.content().retain()));
            case PongWebSocketFrame _ when responseGate != null -> responseGate.handlePong(frame.content());
            case CloseWebSocketFrame _ ->
                connection.writeAndTrack(frame.retain()).thenRun(connection::close);
            default -> {}
        }
        hasIncompleteInput = false;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (responseGate != null) {
            responseGate.discardHeldFrame();
        }
        context.fireChannelInactive();
    }

    private void handleMessage(ChannelHandlerContext context, ByteBuf message, boolean text) {
        WireFormat format = MessageHeader.isPresent(message) ? MessageHeader.readFormat(message) : GraphSonFormat.TYPED;
        if (format == null) {
            connection.closeWithStatus(WebSocketCloseStatus.INVALID_MESSAGE_TYPE, "use GraphBinary 1 or GraphSON 3");
            return;
        }
        if (connection.hasSentClose()) {
            // No response can follow the close, and a driver may continue the transaction on a new connection.
            if (gate.getLogin() != null && connection.isDraining()) {
                refuseInSessions(RefusedMessage.searchMessage(format, message), RequestDispatcher.STOPPING, _ -> {});
            }
        } else if (gate.getLogin() == null || findTruncationError() != null) {
            handleHeader(context, format, message, text);
        } else {
            dispatchMessage(context, format, message, text, startRequest());
        }
    }

    /** Decodes only the header of {@code message}, which suffices to respond to it or to verify a password. */
    private void handleHeader(ChannelHandlerContext context, WireFormat format, ByteBuf message, boolean text) {
        RequestHeader header = format.decodeHeader(message);
        boolean isSaslResponse = header.operation().equals(Tokens.OPS_AUTHENTICATION);
        long requestNumber = isSaslResponse ? UNGATED : startRequest();
        FrameResponder responder = new FrameResponder(
                format,
                Objects.requireNonNullElse(header.id(), Responder.UNMATCHED_REQUEST_ID),
                false,
                text,
                requestNumber);
        if (isSaslResponse) {
            gate.verifyResponse(header.saslResponse(), responder);
            return;
        }
        ClientError truncationError = findTruncationError();
        gate.holdRequest(
                responder,
                truncationError != null
                        ? new TruncatedRequest(format, message, truncationError, responder)
                        : new WholeRequest(context, message, responder));
    }

    private void dispatchMessage(
            ChannelHandlerContext context, WireFormat format, ByteBuf message, boolean text, long requestNumber) {
        UUID refusedId = connection.getLane().dispatcher().refuseBeforeDecoding(connection, format, message);
        if (refusedId != null) {
            new FrameResponder(format, refusedId, false, text, requestNumber).sendError(RequestDispatcher.OVERLOADED);
            return;
        }
        RequestCompiler bound = connection.getIntake().tryBindMessage(RequestSyntax.of(format), message, driver);
        if (bound != null) {
            dispatchRequest(format, bound, text, requestNumber);
            return;
        }
        connection
                .getIntake()
                .addMessage(
                        message,
                        () -> format.decodeRequest(message, driver),
                        request -> dispatchRequest(format, request, text, requestNumber),
                        failure -> {
                            if (failure instanceof StratagraphException) {
                                refuseMessage(format, message, text, requestNumber, ClientError.of(failure));
                            } else {
                                exceptionCaught(context, failure);
                            }
                        });
    }

    private void refuseMessage(
            WireFormat format, ByteBuf message, boolean text, long requestNumber, ClientError error) {
        UUID requestId = Objects.requireNonNullElse(format.decodeHeader(message).id(), Responder.UNMATCHED_REQUEST_ID);
        refuseInSessions(
                RefusedMessage.searchMessage(format, message).withKeysOf(format, message),
                error,
                new FrameResponder(format, requestId, false, text, requestNumber)::sendError);
    }

    private void refuseInSessions(RefusedMessage message, ClientError error, Consumer<ClientError> sender) {
        connection
                .getLane()
                .dispatcher()
                .getSessions()
                .refuseMessage(connection, Objects.requireNonNull(gate.getLogin()), message, error, sender);
    }

    private void dispatchRequest(WireFormat format, RequestCompiler compiler, boolean text, long requestNumber) {
        WireRequest request = compiler.getMessage();
        boolean bytecode = request.operation().equals(Tokens.OPS_BYTECODE);
        // CommitFailureGuard relies on the driver reading these responses late.
        boolean bypassesGate =
                request.isOperation(GraphOp.TX_COMMIT) || request.operation().equals(Tokens.OPS_CLOSE);
        FrameResponder responder =
                new FrameResponder(format, request.id(), bytecode, text, bypassesGate ? UNGATED : requestNumber);
        responder.isGuardedCommit = driver.ignoresCommitResponse() && request.isOperation(GraphOp.TX_COMMIT);
        lastRequestId = request.id();
        Login login = Objects.requireNonNull(gate.getLogin());
        if (!login.isValid()) {
            refuseInSessions(RefusedMessage.of(compiler), ClientError.UNAUTHENTICATED, error -> {
                responder.sendError(error);
                // The Java driver cannot respond to a second challenge, but it authenticates again on a new connection.
                connection.closeWithStatus(WebSocketCloseStatus.POLICY_VIOLATION, "the user was changed or removed");
            });
            return;
        }
        RefusedMessage earlier = unattributedRefusal.takeRefusal(compiler);
        if (earlier != null) {
            refuseInSessions(earlier, TRUNCATED, _ -> {});
        }
        connection.getLane().dispatcher().dispatch(connection, login, compiler, responder);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    /** Without a login, no session can tell whether the resend of a commit is stored. */
    private static ClientError convertLoginError(ClientError error, boolean mayCommit) {
        return mayCommit ? error.toUnknownOutcome() : error;
    }

    private final class WholeRequest implements SaslGate.HeldRequest {
        private final ChannelHandlerContext context;
        private final byte[] bytes;
        private final FrameResponder responder;

        WholeRequest(ChannelHandlerContext context, ByteBuf message, FrameResponder responder) {
            this.context = context;
            this.bytes = ByteBufUtil.getBytes(message);
            this.responder = responder;
        }

        @Override
        public void dispatch() {
            if (connection.isOpen() && !connection.hasSentClose()) {
                dispatchMessage(
                        context,
                        responder.format,
                        Unpooled.wrappedBuffer(bytes),
                        responder.text,
                        responder.requestNumber);
            }
        }

        @Override
        public void sendError(ClientError error) {
            responder.sendError(
                    convertLoginError(error, SessionIdSearch.mentionsCommit(Unpooled.wrappedBuffer(bytes))));
        }

        @Override
        public void endTransaction(ClientError error) {
            refuseInSessions(
                    RefusedMessage.searchMessage(responder.format, Unpooled.wrappedBuffer(bytes)), error, _ -> {});
        }
    }

    private final class TruncatedRequest implements SaslGate.HeldRequest {
        private final RefusedMessage message;
        private final boolean isAttributed;
        private final boolean mayCommit;
        private final ClientError refusal;
        private final Responder responder;

        TruncatedRequest(WireFormat format, ByteBuf prefix, ClientError refusal, Responder responder) {
            RefusedMessage found = RefusedMessage.searchMessage(format, prefix);
            this.message = found.withSessionIds(found.sessionIds().stream()
                    .limit(MAX_TRUNCATED_SESSION_COUNT)
                    .toList());
            // In the prefix of a longer message, an id may be a part of the query.
            boolean hasWholeId = message.equals(found)
                    && !found.sessionIds().isEmpty()
                    && prefix.writerIndex() < RequestHeader.PREFIX_BYTES;
            this.isAttributed = hasWholeId
                    || (driver.namesSessionProcessor() && SessionIdSearch.showsSessionlessProcessor(format, prefix));
            this.mayCommit = SessionIdSearch.mentionsCommit(prefix) || (found.mayCommit() && !isAttributed);
            this.refusal = mayCommit && !isAttributed ? refusal.toUnknownOutcome() : refusal;
            this.responder = responder;
        }

        @Override
        public void dispatch() {
            // The intake keeps the refusal behind an earlier message that another thread is decoding.
            connection
                    .getIntake()
                    .addMessage(
                            Unpooled.EMPTY_BUFFER,
                            () -> {
                                throw StratagraphException.retryable("the message is truncated");
                            },
                            _ -> {},
                            _ -> recordRefusal(refusal, responder::sendError));
        }

        @Override
        public void sendError(ClientError error) {
            responder.sendError(convertLoginError(error, mayCommit));
        }

        @Override
        public void endTransaction(ClientError error) {
            recordRefusal(error, _ -> {});
        }

        private void recordRefusal(ClientError error, Consumer<ClientError> sender) {
            if (!isAttributed) {
                unattributedRefusal.recordRefusal(message);
                if (!driver.usesOneWebSocketPerSession()) {
                    SessionDispatcher.abortPooledTransactions(connection, Objects.requireNonNull(gate.getLogin()));
                }
            }
            refuseInSessions(message, error, sender);
        }
    }

    private static final class Handshaker extends WebSocketServerHandshaker13 {
        private final RequestFrameDecoder decoder;

        Handshaker(String uri, LongConsumer bufferListener) {
            super(uri, null, false, MAX_FRAME_BYTES);
            this.decoder = new RequestFrameDecoder(decoderConfig(), bufferListener);
        }

        @Override
        protected WebSocketFrameDecoder newWebsocketDecoder() {
            return decoder;
        }
    }

    private final class FrameResponder extends Responder {
        private final WireFormat format;
        private final boolean text;
        private final long requestNumber;

        /** Set for a commit of the Python driver; see {@code CommitFailureGuard}. */
        private boolean isGuardedCommit;

        FrameResponder(WireFormat format, UUID requestId, boolean asTraversers, boolean text, long requestNumber) {
            super(format, driver, requestId, asTraversers);
            this.format = format;
            this.requestNumber = requestNumber;
            this.text = text && format instanceof GraphSonFormat;
        }

        @Override
        public boolean isStreaming() {
            return true;
        }

        @Override
        public CompletableFuture<Void> awaitCapacity() {
            return connection.getBacklog().awaitCapacity();
        }

        @Override
        public void send(ByteBuf message) {
            if (responseGate == null || requestNumber == UNGATED) {
                connection.write(createFrame(message));
            } else {
                responseGate.sendPartial(requestNumber, createFrame(message));
            }
        }

        @Override
        public void sendFinal(ByteBuf message) {
            endResponse(message, ResponseStatusCode.NO_CONTENT, "");
        }

        @Override
        public void sendError(ClientError error) {
            endResponse(
                    isGuardedCommit ? encodeCommitError(error) : encodeError(error), error.status(), error.message());
        }

        private ByteBuf encodeCommitError(ClientError error) {
            return getRequestId().equals(lastRequestId) ? encodeUnmatchedError(error) : encodeUnreadable(error);
        }

        /** {@code status} and {@code statusText} are what remains of {@code message} without its results. */
        private void endResponse(ByteBuf message, ResponseStatusCode status, String statusText) {
            if (responseGate == null || requestNumber == UNGATED) {
                connection.write(createFrame(message));
                return;
            }
            responseGate.sendFinal(requestNumber, new PythonResponseGate.FinalMessage() {
                private ByteBuf remainder = message;

                @Override
                public boolean trySendResultsAhead() {
                    if (status.isSuccess()) {
                        send(PingMessages.tryMarkPartial(format, message) ? message : encodeResults(List.of(), false));
                        remainder = encodeStatus(status);
                    }
                    return status.isSuccess();
                }

                @Override
                public byte[] encodePingPayload() {
                    return PingMessages.encodeStatus(format, getRequestId(), status, statusText);
                }

                @Override
                public WebSocketFrame createFrame() {
                    return FrameResponder.this.createFrame(remainder);
                }
            });
        }

        private WebSocketFrame createFrame(ByteBuf message) {
            return text ? new TextWebSocketFrame(message) : new BinaryWebSocketFrame(message);
        }
    }
}
