package io.stratagraph.front.server;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.server.AdmissionControl.Priority;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.front.server.wire.DriverProfile;
import io.stratagraph.front.server.wire.RequestSummary;
import io.stratagraph.front.server.wire.SessionIdSearch;
import io.stratagraph.front.server.wire.WireFormat;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.language.QueryLimits;
import io.stratagraph.query.plan.cache.PlanCache;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.process.NettyRuntime;
import io.stratagraph.runtime.work.MemoryAccount;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.read.ReadLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/** Checks, admits and starts the requests of one lane, and reports their failures. Confined to the lane's loop. */
public final class RequestDispatcher {

    private static final int MESSAGE_BYTES_PER_WORK_UNIT = 32;
    static final ClientError OVERLOADED = ClientError.of(
            StratagraphException.retryable("the cluster is overloaded: too many requests are in progress"));
    private static final String STOPPING_DETAIL = "the front server is stopping";
    static final ClientError STOPPING = ClientError.of(StratagraphException.retryable(STOPPING_DETAIL));

    private final EventLoop loop;
    private final Rpc rpc;
    private final MemoryPool memory;
    private final MemoryAccount exemptOutput;
    private final ReadLoad readLoad;
    private final long defaultTimeoutMillis;
    private final RequestMetrics metrics;
    private final HeavyQueryScheduler heavyQueries;
    private final QueryExecutor executor;
    private final SessionTable sessions;
    private final RequestTable requests;
    private final PauseDetector pauseDetector;
    private final StarvationDetector starvation;
    private final PlanCache plans = new PlanCache();
    private final AdmissionControl admission = new AdmissionControl();

    /** The connection that had the most requests in progress when it last sent one. */
    private @Nullable ClientConnection busiestConnection;

    public RequestDispatcher(NettyRuntime runtime, TransactionManager transactions, ServerOptions options) {
        this.loop = runtime.getLoop();
        this.rpc = runtime.getRpc();
        this.memory = runtime.getMemoryPool();
        this.exemptOutput = memory.openAccount(null);
        this.readLoad = transactions.getReadLoad();
        this.defaultTimeoutMillis = options.defaultTimeout().toMillis();
        this.metrics = new RequestMetrics(runtime.getMeterRegistry(), options.slowQueryThreshold());
        this.heavyQueries = new HeavyQueryScheduler(loop);
        this.executor = new QueryExecutor(transactions, metrics, heavyQueries);
        this.sessions = new SessionTable(transactions, executor, memory, runtime::getEpochMillis);
        this.starvation = new StarvationDetector(loop.getNanos(), runtime.getLoop()::getCpuNanos);
        this.pauseDetector = new PauseDetector(loop);
        this.requests = new RequestTable(loop, memory, this::recordDelay);
    }

    /** Thread-safe. */
    RequestCompiler createCompiler(WireRequest message) {
        return new RequestCompiler(message, defaultTimeoutMillis);
    }

    /** Responds to the message of {@code compiler} through {@code responder}, exactly once. */
    void dispatch(ClientConnection connection, Login login, RequestCompiler compiler, Responder responder) {
        WireRequest message = compiler.getMessage();
        if (message.operation().equals(Tokens.OPS_CLOSE)) {
            closeSession(connection, login, message, responder);
            return;
        }
        Object sessionId = message.arguments().get(Tokens.ARGS_SESSION);
        if (sessionId == null) {
            runRequest(connection, login, compiler, null, responder, error -> sendError(responder, error));
            return;
        }
        SessionKey key = new SessionKey(login.userName(), sessionId.toString());
        RequestDispatcher owner = connection.getSessionLane(key).dispatcher();
        boolean isRefusing = isRefusing(connection, responder);
        Cancellable use = connection.keepOpen();
        boolean isCommit = message.isOperation(GraphOp.TX_COMMIT);
        // The .NET driver closes no session.
        boolean precedesClose = (isCommit || message.isOperation(GraphOp.TX_ROLLBACK))
                && responder.getDriver().language() != DriverProfile.Language.DOTNET;
        // Set before the results are sent, and again afterwards to restart its timeout.
        connection.setAwaitsSessionClose(precedesClose);
        Consumer<@Nullable ClientError> listener = error -> loop.execute(() -> {
            connection.setAwaitsSessionClose(precedesClose);
            connection.getCommitGuard().recordResponse(key, isCommit ? error : null);
            sendError(responder, error);
            use.cancel();
        });
        if (key.sessionId().length() > SessionKey.MAX_ID_LENGTH) {
            listener.accept(
                    ClientError.of(QueryLimits.newLimitError("characters in a session id", SessionKey.MAX_ID_LENGTH)));
            return;
        }
        owner.loop.execute(() -> {
            if (isRefusing && !owner.sessions.hasTransaction(key)) {
                owner.refuseInSession(connection, key, compiler, STOPPING, listener);
            } else {
                owner.runRequest(connection, login, compiler, key, new ForwardingResponder(responder, loop), listener);
            }
        });
    }

    private void refuseInSession(
            ClientConnection connection,
            SessionKey key,
            RequestCompiler compiler,
            ClientError error,
            Consumer<@Nullable ClientError> listener) {
        sessions.recordRefusal(
                        key,
                        new RefusedRequest(
                                error.code(), connection.getId(), compiler.opensTransaction(), compiler.mayCommit()))
                .thenAccept(isInDoubt -> listener.accept(isInDoubt ? error.toUnknownOutcome() : error));
    }

    /** Ends the transaction of a {@code message} that was not decoded, if it names a session, and then passes {@code error} to {@code sender}. */
    void refuseUndecoded(
            ClientConnection connection,
            Login login,
            @Nullable WireFormat format,
            ByteBuf message,
            ClientError error,
            Consumer<ClientError> sender) {
        boolean isBytecode =
                format != null && format.decodeHeader(message).operation().equals(Tokens.OPS_BYTECODE);
        List<CompletableFuture<?>> updates = new ArrayList<>();
        Set<String> sessionIds = SessionIdSearch.findSessionIds(message);
        boolean opensTransaction = !sessionIds.isEmpty() && SessionIdSearch.mayOpenTransaction(message, isBytecode);
        RefusedRequest refused = new RefusedRequest(error.code(), connection.getId(), opensTransaction, false);
        for (String sessionId : sessionIds) {
            SessionKey key = new SessionKey(login.userName(), sessionId);
            RequestDispatcher owner = connection.getSessionLane(key).dispatcher();
            updates.add(Futures.callAcrossLoops(loop, owner.loop, () -> owner.sessions.recordRefusal(key, refused)));
        }
        Cancellable use = connection.keepOpen();
        CompletableFuture.allOf(updates.toArray(CompletableFuture<?>[]::new)).thenRun(() -> {
            sender.accept(error);
            use.cancel();
        });
    }

    /** Returns the id of {@code message} if the caller must refuse it with {@link #OVERLOADED} instead of decoding it, or else null. */
    @Nullable
    UUID refuseBeforeDecoding(ClientConnection connection, WireFormat format, ByteBuf message) {
        int requestCount = countCompetingRequests(connection);
        RequestSummary summary =
                admission.isNearLimit(requestCount) && message.readableBytes() <= RequestIntake.LARGE_MESSAGE_BYTES
                        ? format.summarizeRequest(message)
                        : null;
        if (summary == null
                || admission.tryAdmit(
                        loop.getNanos(), requestCount, summary.mayWrite() ? Priority.WRITE : Priority.READ)) {
            return null;
        }
        metrics.recordOverload();
        metrics.recordError(OVERLOADED.code());
        return summary.id();
    }

    PauseDetector getPauseDetector() {
        return pauseDetector;
    }

    /** Fails the requests in progress, except for those whose commit may have begun. */
    public void cancelRequests() {
        requests.listRequests()
                .forEach(request -> request.getContext().cancel(StratagraphException.retryable(STOPPING_DETAIL)));
    }

    /** Returns whether the lane is slow for lack of processor time. Thread-safe. */
    public boolean isStarved() {
        return starvation.isStarved(loop.getNanos());
    }

    /** Runs an operator command in a context of its own. {@code contextListener} gets that context, and null at the end. */
    public CompletableFuture<byte[]> runOperation(
            Consumer<@Nullable RequestContext> contextListener,
            String userName,
            AdminOperation operation,
            byte[] body) {
        RequestContext context = new RequestContext(
                memory, WorkClass.BACKGROUND, loop.getNanos() + AdminOperation.TRANSACTION_TIMEOUT.toNanos());
        context.setUserName(userName);
        contextListener.accept(context);
        return Futures.callSafely(() -> {
                    context.reserveMemory(MemoryCharges.computeRequestCharge(memory, body.length));
                    return operation.handler().apply(body, context);
                })
                .whenComplete((_, _) -> {
                    contextListener.accept(null);
                    context.close();
                });
    }

    List<ActiveRequest> listRequests() {
        return requests.listRequests();
    }

    int getForegroundCount() {
        return requests.getForegroundCount();
    }

    /** Returns the account of each {@link OutputBacklog} that cannot be evicted yet. Thread-safe. */
    MemoryAccount getExemptOutput() {
        return exemptOutput;
    }

    /** An HTTP response can tell its client to reconnect, but a WebSocket has no such message. */
    private static boolean isRefusing(ClientConnection connection, Responder responder) {
        return connection.isDraining() && responder.isStreaming();
    }

    private void sendError(Responder responder, @Nullable ClientError error) {
        if (error != null) {
            metrics.recordError(error.code());
            responder.sendError(error);
        }
    }

    private void recordDelay(long timerDelayNanos) {
        starvation.recordDelay(loop.getNanos(), timerDelayNanos);
        long laneDelayNanos = Math.max(timerDelayNanos, loop.getQueueDelayNanos(WorkClass.SHORT_READ));
        admission.recordDelay(
                loop.getNanos(), Math.max(laneDelayNanos, readLoad.getQueueDelayNanos()), getForegroundCount());
    }

    /**
     * Calls {@code listener} once, with the error to send or with null after the results. With a {@code session}, {@code
     * connection} may belong to another lane.
     */
    private void runRequest(
            ClientConnection connection,
            Login login,
            RequestCompiler compiler,
            @Nullable SessionKey session,
            Responder responder,
            Consumer<@Nullable ClientError> listener) {
        if (session == null && (isRefusing(connection, responder) || !connection.isOpen())) {
            listener.accept(STOPPING);
            return;
        }
        QueryRequest request = tryAdmitRequest(
                session == null ? countCompetingRequests(connection) : getForegroundCount(),
                login,
                compiler,
                responder,
                error -> {
                    if (session == null) {
                        listener.accept(error);
                    } else {
                        refuseInSession(connection, session, compiler, error, listener);
                    }
                });
        if (request == null) {
            return;
        }
        WireRequest message = compiler.getMessage();
        ActiveRequest state = request.state();
        state.runningQuery = new StatusEndpoints.RunningQuery(message.id(), login.userName(), request.query());
        requests.addRequest(state);
        admission.recordAdmission();
        if (session == null) {
            state.connection = connection;
            connection.changeRequestCount(1);
        }
        state.getOutcome().whenComplete((_, failure) -> {
            requests.removeRequest(state);
            if (session == null) {
                connection.changeRequestCount(-1);
            }
            ClientError error = failure == null ? null : ClientError.of(failure);
            state.errorBarrier.thenAccept(
                    isInDoubt -> listener.accept(error != null && isInDoubt ? error.toUnknownOutcome() : error));
            long endNanos = loop.getNanos();
            rpc.recordClientRequest(endNanos - state.getStartNanos());
            heavyQueries.recordRequest(request.context(), endNanos);
            metrics.recordCompletion(
                    request,
                    state.getStartNanos(),
                    endNanos,
                    error == null ? "OK" : error.code().name());
        });
        Futures.callSafely(() -> {
                    // A session must also learn of a request that the reservation cancels. It runs none before a later
                    // task of the loop.
                    CompletableFuture<Void> submitted = session == null
                            ? null
                            : sessions.activateSession(session)
                                    .submit(new SessionRequest(
                                            request, login, connection, compiler.opensTransaction()));
                    request.context().reserveMemory(MemoryCharges.computeRequestCharge(memory, message.byteCount()));
                    return submitted == null ? executor.runAlone(request) : submitted;
                })
                .whenComplete((_, failure) -> state.finish(failure, loop.getNanos()));
    }

    /** Leaves out what the busiest connection has beyond this one, so that a client that floods the lane is refused alone. */
    private int countCompetingRequests(ClientConnection connection) {
        if (busiestConnection == null || connection.getRequestCount() > busiestConnection.getRequestCount()) {
            busiestConnection = connection;
        }
        int excessCount =
                busiestConnection.getRequestCount() - requests.getLongRunningCount() - connection.getRequestCount();
        return getForegroundCount() - Math.max(0, excessCount);
    }

    /** Returns null after it has passed an error to {@code listener}. */
    private @Nullable QueryRequest tryAdmitRequest(
            int requestCount,
            Login login,
            RequestCompiler compiler,
            Responder responder,
            Consumer<ClientError> listener) {
        long startNanos = loop.getNanos();
        try {
            // Each check precedes the work that the next one needs, so that a refusal costs little.
            if (!tryAdmit(
                    startNanos,
                    requestCount,
                    compiler.getMessage().byteCount() > RequestIntake.LARGE_MESSAGE_BYTES
                            ? Priority.HEAVY
                            : Priority.WRITE,
                    listener)) {
                return null;
            }
            compiler.applyCache(plans);
            Query query = compiler.getQuery();
            if (query.isMutating() && !query.isExplanation() && !login.role().includes(Role.WRITE)) {
                listener.accept(ClientError.missingRole(login.role(), Role.WRITE));
                return null;
            }
            if (!query.isMutating() && !tryAdmit(startNanos, requestCount, Priority.READ, listener)) {
                return null;
            }
            RequestOptions options = compiler.getOptions();
            Compilation compilation = compiler.getCompilation();
            if (!query.isMutating()
                    && query.hasStatements()
                    && compilation instanceof Compilation.Fallback
                    && !tryAdmit(startNanos, requestCount, Priority.HEAVY, listener)) {
                return null;
            }
            ActiveRequest request = new ActiveRequest(memory, startNanos, options.timeoutMillis());
            request.getContext().recordWork(compiler.getMessage().byteCount() / MESSAGE_BYTES_PER_WORK_UNIT);
            request.getContext().setUserName(login.userName());
            request.getContext().setSheddable(!query.isMutating());
            return new QueryRequest(query, compilation, options, loop, request, responder);
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
            listener.accept(ClientError.of(RequestCompiler.convertFailure(e)));
        }
        return null;
    }

    private boolean tryAdmit(long nowNanos, int requestCount, Priority priority, Consumer<ClientError> listener) {
        if (admission.tryAdmit(nowNanos, requestCount, priority)) {
            return true;
        }
        metrics.recordOverload();
        listener.accept(OVERLOADED);
        return false;
    }

    /** Bypasses admission, because an error response to a close terminates a process that uses the JavaScript driver. */
    private void closeSession(ClientConnection connection, Login login, WireRequest message, Responder responder) {
        SessionKey key = new SessionKey(
                login.userName(), String.valueOf(message.arguments().get(Tokens.ARGS_SESSION)));
        boolean isGuarded = responder.getDriver().mayIgnoreCommitResponse();
        // An HTTP client may have sent its commit over another connection.
        boolean checksCluster = isGuarded && !responder.isStreaming();
        long deadlineNanos = loop.getNanos() + TimeUnit.MILLISECONDS.toNanos(defaultTimeoutMillis);
        RequestDispatcher owner = connection.getSessionLane(key).dispatcher();
        Cancellable use = connection.keepOpen();
        CompletableFuture<Void> closed = Futures.callAcrossLoops(loop, owner.loop, () -> {
            Session session = owner.sessions.activateSession(key);
            CompletableFuture<Void> aborted = session.abort("its session was closed");
            return checksCluster ? session.closeInCluster(deadlineNanos) : aborted;
        });
        closed.whenComplete((_, failure) -> {
            connection.setAwaitsSessionClose(false);
            use.cancel();
            ClientError commitError = connection.getCommitGuard().takeFailure(key);
            ClientError error = commitError == null && failure != null ? ClientError.of(failure) : commitError;
            if (!isGuarded || error == null) {
                responder.send(responder.encodeResults(List.of(), true));
            } else if (responder.getDriver().language() == DriverProfile.Language.PYTHON) {
                CommitFailureGuard.raiseInPython(connection, responder, error);
            } else {
                connection.close();
            }
        });
    }
}
