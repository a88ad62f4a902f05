package io.stratagraph.front.server;

import io.stratagraph.front.plan.build.Compilation;
import io.stratagraph.front.plan.build.QueryCompiler;
import io.stratagraph.front.query.Query;
import io.stratagraph.front.query.QueryLimits;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.access.Role;
import io.stratagraph.front.server.wire.DriverProfile;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.front.transaction.TransactionManager;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/** Checks, admits and starts the requests of one lane, and reports their failures. Confined to the lane's loop. */
public final class RequestDispatcher {
    /** Lets the last responses reach their sockets. */
    private static final long FLUSH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final ClientError OVERLOADED = ClientError.of(
            StratagraphException.retryable("the front server is overloaded: too many requests are in progress"));
    private static final ClientError STOPPING =
            ClientError.of(StratagraphException.retryable("the front server is stopping"));

    private final EventLoop loop;
    private final long defaultTimeoutMillis;
    private final RequestMetrics metrics;
    private final QueryExecutor executor;
    private final SessionTable sessions;
    private final AdmissionControl admission;
    private @Nullable CompletableFuture<Void> drained;

    public RequestDispatcher(NodeRuntime runtime, TransactionManager transactions, ServerOptions options) {
        this.loop = runtime.getLoop();
        this.admission = new AdmissionControl(transactions::getSlowReadCount);
        this.defaultTimeoutMillis = options.defaultTimeout().toMillis();
        this.metrics = new RequestMetrics(runtime.getMeterRegistry(), options.slowQueryThreshold());
        this.executor = new QueryExecutor(transactions, metrics, runtime.getMemoryPool());
        this.sessions = new SessionTable(transactions, executor);
    }

    SessionTable getSessions() {
        return sessions;
    }

    /** Answers {@code message} through {@code responder}, exactly once. */
    void dispatch(ClientConnection connection, Login login, WireRequest message, Responder responder) {
        if (message.operation().equals(Tokens.OPS_CLOSE)) {
            closeSession(connection, login, message, responder);
            return;
        }
        Consumer<ClientError> errorSender = error -> {
            metrics.recordError(error.code());
            connection.getCommitGuard().recordResponse(message, error);
            responder.sendError(error);
        };
        long startNanos = loop.getNanos();
        int byteCount = message.byteCount();
        if (drained != null) {
            errorSender.accept(STOPPING);
            return;
        }
        if (!admission.tryAdmit(startNanos, byteCount)) {
            metrics.recordOverload();
            errorSender.accept(OVERLOADED);
            return;
        }
        QueryRequest request = tryPrepareRequest(connection, login.role(), message, responder, errorSender, startNanos);
        if (request == null) {
            releaseAdmission(byteCount);
            return;
        }
        Object sessionId = message.arguments().get(Tokens.ARGS_SESSION);
        Futures.callSafely(() -> startRequest(connection, login, request, sessionId))
                .whenComplete((_, failure) -> {
                    releaseAdmission(byteCount);
                    ClientError error = failure == null ? null : ClientError.of(failure);
                    if (error != null) {
                        errorSender.accept(error);
                    } else if (sessionId != null) {
                        connection.getCommitGuard().recordResponse(message, null);
                    }
                    metrics.recordCompletion(
                            request,
                            startNanos,
                            loop.getNanos(),
                            error == null ? "OK" : error.code().name());
                });
    }

    /** Refuses new requests. The future completes, in a later iteration, after the last admitted one has ended. */
    public CompletableFuture<Void> drain() {
        drained = new CompletableFuture<>();
        checkDrained();
        return drained;
    }

    int getActiveCount() {
        return admission.getActiveCount();
    }

    private void releaseAdmission(int byteCount) {
        admission.release(byteCount);
        checkDrained();
    }

    private void checkDrained() {
        if (drained != null && admission.getActiveCount() == 0) {
            Futures.forward(loop.delay(FLUSH_DELAY_NANOS), drained);
        }
    }

    /** Returns null if it has answered the message itself. */
    private @Nullable QueryRequest tryPrepareRequest(
            ClientConnection connection,
            Role role,
            WireRequest message,
            Responder responder,
            Consumer<ClientError> errorSender,
            long startNanos) {
        try {
            Query query = parseQuery(message);
            if (query.isMutating() && !role.includes(Role.WRITE)) {
                errorSender.accept(ClientError.missingRole(role, Role.WRITE));
                return null;
            }
            RequestOptions options = RequestOptions.parse(
                    message.arguments(), query.getOptions(), query.allowsCustomOptions(), defaultTimeoutMillis);
            long deadlineNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(options.timeoutMillis());
            Compilation compilation = QueryCompiler.compileQuery(query, options.materializesProperties());
            return new QueryRequest(
                    query, compilation, options, deadlineNanos, loop, connection.getCancellations(), responder);
        } catch (StratagraphException e) {
            errorSender.accept(ClientError.of(e));
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
            errorSender.accept(ClientError.of(
                    new StratagraphException(ErrorCode.INVALID_REQUEST, "cannot read the query: " + e, e)));
        }
        return null;
    }

    /** Bypasses admission, because an error response to a close terminates a process that uses the JavaScript driver. */
    private void closeSession(ClientConnection connection, Login login, WireRequest message, Responder responder) {
        SessionKey key = new SessionKey(
                login.userName(), String.valueOf(message.arguments().get(Tokens.ARGS_SESSION)));
        boolean isGuarded = responder.getDriver().mayIgnoreCommitResponse();
        // An HTTP client may have sent its commit over another connection.
        boolean checksCluster = isGuarded && !responder.isStreaming();
        long deadlineNanos = loop.getNanos() + TimeUnit.MILLISECONDS.toNanos(defaultTimeoutMillis);
        CompletableFuture<Void> closed = connection.getSessionTable(key).callSession(key, loop, session -> {
            CompletableFuture<Void> aborted = session.abort("its session was closed");
            return checksCluster ? session.closeInCluster(deadlineNanos) : aborted;
        });
        closed.whenComplete((_, failure) -> {
            ClientError commitError = connection.getCommitGuard().takeFailure(message);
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

    private static Query parseQuery(WireRequest message) {
        if (!message.operation().equals(Tokens.OPS_BYTECODE)
                && !message.operation().equals(Tokens.OPS_EVAL)) {
            throw StratagraphException.invalidRequest("unknown operation " + message.operation());
        }
        Map<?, ?> arguments = message.arguments();
        if (arguments.get(Tokens.ARGS_ALIASES) instanceof Map<?, ?> aliases) {
            for (Object source : aliases.values()) {
                if (!Tokens.VAL_TRAVERSAL_SOURCE_ALIAS.equals(source)) {
                    throw StratagraphException.invalidRequest("the only traversal source is g, not " + source);
                }
            }
        }
        return switch (arguments.get(Tokens.ARGS_GREMLIN)) {
            case Bytecode bytecode -> Query.fromBytecode(bytecode);
            case String script -> Query.fromScript(script, copyBindings(arguments.get(Tokens.ARGS_BINDINGS)));
            case null, default ->
                throw StratagraphException.invalidRequest("the argument 'gremlin' must be a script or bytecode");
        };
    }

    private static Map<String, ?> copyBindings(@Nullable Object argument) {
        if (argument == null) {
            return Map.of();
        }
        if (!(argument instanceof Map<?, ?> bindings)) {
            throw StratagraphException.invalidRequest("the argument 'bindings' must be a map");
        }
        Map<String, @Nullable Object> copy = HashMap.newHashMap(bindings.size());
        bindings.forEach((name, value) -> copy.put(String.valueOf(name), value));
        return copy;
    }

    private CompletableFuture<Void> startRequest(
            ClientConnection connection, Login login, QueryRequest request, @Nullable Object sessionId) {
        if (sessionId == null) {
            return executor.runAlone(request);
        }
        SessionKey key = new SessionKey(login.userName(), sessionId.toString());
        if (key.sessionId().length() > SessionKey.MAX_ID_LENGTH) {
            throw QueryLimits.newLimitError("characters in a session id", SessionKey.MAX_ID_LENGTH);
        }
        return connection.getSessionTable(key).callSession(key, loop, session -> session.submit(request, connection));
    }
}
