package io.stratagraph.front.server.lane;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.stratagraph.front.memory.MemoryCharges;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.request.ActiveRequest;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.QueryExecutor;
import io.stratagraph.front.server.request.QueryRequest;
import io.stratagraph.front.server.request.RequestCompiler;
import io.stratagraph.front.server.request.RequestMetrics;
import io.stratagraph.front.server.request.RequestOptions;
import io.stratagraph.front.server.request.RequestTable;
import io.stratagraph.front.server.request.RequestTemplates;
import io.stratagraph.front.server.request.Responder;
import io.stratagraph.front.server.request.RunningQuery;
import io.stratagraph.front.server.scheduling.AdmissionControl;
import io.stratagraph.front.server.scheduling.AdmissionControl.Priority;
import io.stratagraph.front.server.scheduling.HeavyQueryScheduler;
import io.stratagraph.front.server.scheduling.LaneSelector;
import io.stratagraph.front.server.scheduling.PauseDetector;
import io.stratagraph.front.server.scheduling.StarvationDetector;
import io.stratagraph.front.server.session.SessionKey;
import io.stratagraph.front.server.session.SessionTable;
import io.stratagraph.front.server.wire.RequestSummary;
import io.stratagraph.front.server.wire.RequestSyntax;
import io.stratagraph.front.server.wire.WireFormat;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.cache.PlanCache;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.work.MemoryAccount;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.ForeignVertexException;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.read.ReadLoad;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/** Checks, admits and starts the requests of one lane, and reports their failures. Confined to the lane's loop. */
public final class RequestDispatcher {

    private static final int MESSAGE_BYTES_PER_WORK_UNIT = 32;
    public static final ClientError OVERLOADED = ClientError.of(
            StratagraphException.retryable("the cluster is overloaded: too many requests are in progress"));
    private static final String STOPPING_DETAIL = "the front server is stopping";
    public static final ClientError STOPPING = ClientError.of(StratagraphException.retryable(STOPPING_DETAIL));

    private final EventLoop loop;
    private final Rpc rpc;
    private final MemoryPool memory;
    private final MemoryAccount exemptOutput;
    private final ReadLoad readLoad;
    private final long defaultTimeoutMillis;
    private final RequestMetrics metrics;
    private final HeavyQueryScheduler heavyQueries;
    private final QueryExecutor executor;
    private final SessionDispatcher sessions;
    private final ResendCheck resends;
    private final RequestTable requests;
    private final PauseDetector pauseDetector;
    private final StarvationDetector starvation;
    private final PlanCache plans = new PlanCache();
    private final RequestTemplates templates;
    private final AdmissionControl admission = new AdmissionControl();

    /** The operator commands in progress that only read, such as a waiting request for changes. */
    private final Set<RequestContext> readOperations = new LinkedHashSet<>();

    /** The connection that had the most requests in progress when it last sent one. */
    private @Nullable RequestSource busiestSource;

    /** Null until the first request, since the other lanes do not exist before. */
    private @Nullable LaneSelector laneSelector;

    /** The requests of this lane's connections that are in progress on other lanes. */
    private int forwardedRequestCount;

    public RequestDispatcher(
            NodeRuntime runtime,
            TransactionManager transactions,
            Duration defaultTimeout,
            Duration slowQueryThreshold) {
        this.loop = runtime.getLoop();
        this.rpc = runtime.getRpc();
        this.memory = runtime.getMemoryPool();
        this.exemptOutput = memory.openAccount(null);
        this.readLoad = transactions.getReadLoad();
        this.defaultTimeoutMillis = defaultTimeout.toMillis();
        this.templates = new RequestTemplates(defaultTimeoutMillis);
        this.metrics = new RequestMetrics(runtime.getMeterRegistry(), slowQueryThreshold);
        this.heavyQueries = new HeavyQueryScheduler(loop);
        this.executor = new QueryExecutor(transactions, metrics, heavyQueries);
        this.sessions = new SessionDispatcher(
                this, loop, new SessionTable(transactions, executor, memory, runtime::getEpochMillis), defaultTimeout);
        this.resends = new ResendCheck(transactions);
        this.starvation = new StarvationDetector(loop.getNanos(), runtime.getLoop()::getCpuNanos);
        this.pauseDetector = new PauseDetector(loop);
        this.requests = new RequestTable(loop, memory, this::recordDelay, transactions::hasLeaderlessPartition);
    }

    /** Thread-safe. */
    RequestCompiler createCompiler(WireRequest message) {
        return new RequestCompiler(message, defaultTimeoutMillis);
    }

    /** See {@link RequestTemplates#tryBindRequest}. */
    @Nullable
    RequestCompiler tryBindRequest(RequestSyntax syntax, ByteBuf content, DriverProfile driver) {
        RequestCompiler bound = templates.tryBindRequest(syntax, content, driver);
        if (bound != null) {
            metrics.recordTemplateMatch();
        }
        return bound;
    }

    /** Responds to the message of {@code compiler} through {@code responder}, exactly once. */
    public void dispatch(ClientConnection connection, Login login, RequestCompiler compiler, Responder responder) {
        WireRequest message = compiler.getMessage();
        Object sessionId = message.arguments().get(Tokens.ARGS_SESSION);
        if (message.operation().equals(Tokens.OPS_CLOSE)) {
            sessions.closeSession(connection, new SessionKey(login.userName(), String.valueOf(sessionId)), responder);
        } else if (sessionId != null) {
            sessions.dispatch(
                    connection, new SessionKey(login.userName(), sessionId.toString()), login, compiler, responder);
        } else {
            runAlone(connection, login, compiler, responder);
        }
    }

    public ResendCheck getResends() {
        return resends;
    }

    public SessionDispatcher getSessions() {
        return sessions;
    }

    /** Returns the id of {@code message} if the caller must refuse it with {@link #OVERLOADED} instead of decoding it, or else null. */
    @Nullable
    public UUID refuseBeforeDecoding(ClientConnection connection, WireFormat format, ByteBuf message) {
        int requestCount = countCompetingRequests(connection.getSource(this));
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

    /** See {@link AdmissionControl#recordWarmUp}. Thread-safe. */
    public void recordWarmUp() {
        loop.execute(admission::recordWarmUp);
    }

    public PauseDetector getPauseDetector() {
        return pauseDetector;
    }

    /** Fails the requests in progress, except for those whose commit may have begun. */
    public void cancelRequests() {
        requests.listRequests()
                .forEach(request -> request.getContext().cancel(StratagraphException.retryable(STOPPING_DETAIL)));
        List.copyOf(readOperations).forEach(context -> context.cancel(StratagraphException.retryable(STOPPING_DETAIL)));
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
        if (operation.requiredRole() == Role.READ) {
            readOperations.add(context);
        }
        return Futures.callSafely(() -> {
                    context.reserveMemory(MemoryCharges.computeRequestCharge(memory, body.length));
                    return operation.handler().apply(body, context);
                })
                .whenComplete((_, _) -> {
                    readOperations.remove(context);
                    contextListener.accept(null);
                    context.close();
                });
    }

    public List<ActiveRequest> listRequests() {
        return requests.listRequests();
    }

    int getForegroundCount() {
        return requests.getForegroundCount();
    }

    /** Returns the account of each {@code OutputBacklog} that cannot be evicted yet. Thread-safe. */
    MemoryAccount getExemptOutput() {
        return exemptOutput;
    }

    /** An HTTP response can tell its client to reconnect, but a WebSocket has no such message. */
    static boolean isRefusing(ClientConnection connection, Responder responder) {
        return connection.isDraining() && responder.isStreaming();
    }

    void sendError(Responder responder, @Nullable ClientError error) {
        if (error != null) {
            metrics.recordError(error.code());
            responder.sendError(error);
        }
    }

    private long recordDelay(long timerDelayNanos) {
        starvation.recordDelay(loop.getNanos(), timerDelayNanos);
        long laneDelayNanos = Math.max(timerDelayNanos, loop.getQueueDelayNanos(WorkClass.SHORT_READ));
        long delayNanos = Math.max(laneDelayNanos, readLoad.getQueueDelayNanos());
        admission.recordDelay(loop.getNanos(), delayNanos, readLoad.getBusiestQueueDelayNanos(), getForegroundCount());
        return delayNanos;
    }

    private void runAlone(ClientConnection connection, Login login, RequestCompiler compiler, Responder responder) {
        if (isRefusing(connection, responder)) {
            sendError(responder, STOPPING);
            return;
        }
        if (laneSelector == null) {
            List<ServerLane> lanes = connection.getAllLanes();
            laneSelector = new LaneSelector(
                    lanes.indexOf(connection.getLane()),
                    lanes.size(),
                    index -> lanes.get(index).loop().getIterationNanos(),
                    loop.getNanos());
        }
        long nowNanos = loop.getNanos();
        // An application's frequent requests match templates. Other queries may be long, and keep their own lanes.
        boolean prefersFirstLane = compiler.isFromTemplate() && rpc.hasSingleSocketLoop();
        new SessionlessRequest(connection, login, compiler, responder, nowNanos)
                .startOnLane(laneSelector.selectLane(
                        nowNanos, loop.getRandom(), prefersFirstLane, getForegroundCount() + forwardedRequestCount));
    }

    /** Cancels this lane's queries from {@code channel}, including those that the calling thread has passed to it. Thread-safe. */
    void cancelQueries(Channel channel, StratagraphException reason) {
        loop.execute(() -> {
            for (ActiveRequest request : requests.listRequests()) {
                if (channel.equals(request.getChannel())) {
                    request.getContext().cancel(reason);
                }
            }
        });
    }

    /** Cancels {@code request} and throws if the lane has no memory for its {@code message}. */
    void reserveMessageMemory(QueryRequest request, WireRequest message) {
        request.context().reserveMemory(MemoryCharges.computeRequestCharge(memory, message.byteCount()));
    }

    /** Starts {@code work}, and calls {@code listener} once, with the error to send or with null after the results. */
    void startRequest(
            QueryRequest request, Supplier<CompletableFuture<Void>> work, Consumer<@Nullable ClientError> listener) {
        ActiveRequest state = request.state();
        requests.addRequest(state);
        admission.recordAdmission();
        state.getOutcome().whenComplete((_, failure) -> {
            requests.removeRequest(state);
            ClientError error = failure == null ? null : ClientError.of(failure);
            state.getErrorBarrier()
                    .thenAccept(isInDoubt ->
                            listener.accept(error != null && isInDoubt ? error.toUnknownOutcome() : error));
            long endNanos = loop.getNanos();
            rpc.recordClientRequest(endNanos - state.getStartNanos());
            heavyQueries.recordRequest(request.context(), endNanos);
            if (failure == null || !(Futures.unwrap(failure) instanceof ForeignVertexException)) {
                metrics.recordCompletion(
                        request,
                        state.getStartNanos(),
                        endNanos,
                        error == null ? "OK" : error.code().name());
            }
        });
        Futures.callSafely(work).whenComplete((_, failure) -> state.finish(failure, loop.getNanos()));
    }

    /** Leaves out what the busiest connection has beyond this one, so that a client that floods the lane is refused alone. */
    private int countCompetingRequests(RequestSource source) {
        if (busiestSource == null || source.requestCount > busiestSource.requestCount) {
            busiestSource = source;
        }
        int excessCount = busiestSource.requestCount - requests.getLongRunningCount() - source.requestCount;
        return getForegroundCount() - Math.max(0, excessCount);
    }

    /** Returns null after it has passed an error to {@code listener}. */
    @Nullable
    QueryRequest tryAdmitRequest(
            long arrivalNanos,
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
            ActiveRequest request = new ActiveRequest(memory, arrivalNanos, options.timeoutMillis());
            request.getContext().recordWork(compiler.getMessage().byteCount() / MESSAGE_BYTES_PER_WORK_UNIT);
            request.getContext().setUserName(login.userName());
            request.setRunningQuery(new RunningQuery(compiler.getMessage().id(), login.userName(), query));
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

    /** A request of a connection of this lane. It runs on any lane, and once more on another if that queues its contended vertex. */
    private final class SessionlessRequest {
        private final ClientConnection connection;
        private final Login login;
        private final RequestCompiler compiler;
        private final Responder responder;
        private final long arrivalNanos;
        private int laneIndex;
        private boolean isForwarded;
        private boolean hasMoved;

        SessionlessRequest(
                ClientConnection connection,
                Login login,
                RequestCompiler compiler,
                Responder responder,
                long arrivalNanos) {
            this.connection = connection;
            this.login = login;
            this.compiler = compiler;
            this.responder = responder;
            this.arrivalNanos = arrivalNanos;
        }

        void startOnLane(int newLaneIndex) {
            if (!connection.isOpen()) {
                sendError(responder, STOPPING);
                return;
            }
            laneIndex = newLaneIndex;
            RequestDispatcher runner = connection.getAllLanes().get(laneIndex).dispatcher();
            RequestSource source = connection.getSource(runner);
            connection.changeRequestCount(1);
            isForwarded = !runner.equals(RequestDispatcher.this);
            if (!isForwarded) {
                runQuery(runner, source, responder, Runnable::run);
            } else {
                metrics.recordForwarding();
                forwardedRequestCount++;
                Responder forwarder = new ForwardingResponder(responder, loop);
                runner.loop.execute(() -> runQuery(runner, source, forwarder, loop));
            }
        }

        /** Runs on the loop of {@code runner}. {@code ownLoop} leads back to that of the connection. */
        private void runQuery(RequestDispatcher runner, RequestSource source, Responder target, Executor ownLoop) {
            QueryRequest request = runner.tryAdmitRequest(
                    arrivalNanos,
                    runner.countCompetingRequests(source),
                    login,
                    compiler,
                    target,
                    error -> ownLoop.execute(() -> resends.checkRefusal(
                            login, compiler.getKeys(), error, checked -> finishRun(checked, null))));
            if (request == null) {
                return;
            }
            request.state().setChannel(source.channel);
            if (!hasMoved && request.query().isMutating()) {
                request.context().setSlotOwnership(slot -> getOwnerIndex(slot) == laneIndex);
            }
            source.requestCount++;
            runner.startRequest(
                    request,
                    () -> {
                        runner.reserveMessageMemory(request, compiler.getMessage());
                        return runner.executor.runAlone(request);
                    },
                    error -> {
                        source.requestCount--;
                        Throwable failure = error == null
                                ? null
                                : request.state().getOutcome().exceptionNow();
                        ownLoop.execute(() -> finishRun(error, failure));
                    });
        }

        private void finishRun(@Nullable ClientError error, @Nullable Throwable failure) {
            if (isForwarded) {
                forwardedRequestCount--;
            }
            if (failure instanceof ForeignVertexException foreign) {
                hasMoved = true;
                startOnLane(getOwnerIndex(foreign.getSlot()));
            } else {
                sendError(responder, error);
            }
            connection.changeRequestCount(-1);
        }

        private int getOwnerIndex(int slot) {
            return slot % connection.getAllLanes().size();
        }
    }
}
