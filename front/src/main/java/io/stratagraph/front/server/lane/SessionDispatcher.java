package io.stratagraph.front.server.lane;

import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.QueryRequest;
import io.stratagraph.front.server.request.RequestCompiler;
import io.stratagraph.front.server.request.Responder;
import io.stratagraph.front.server.session.RefusedRequest;
import io.stratagraph.front.server.session.Session;
import io.stratagraph.front.server.session.SessionKey;
import io.stratagraph.front.server.session.SessionRequest;
import io.stratagraph.front.server.session.SessionTable;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.query.language.QueryLimits;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.jspecify.annotations.Nullable;

/** Passes the requests of a session from the lane of their connection to the lane of that session. Confined to its lane's loop. */
public final class SessionDispatcher {
    private final RequestDispatcher requests;
    private final EventLoop loop;
    private final SessionTable sessions;
    private final Duration closeTimeout;

    SessionDispatcher(RequestDispatcher requests, EventLoop loop, SessionTable sessions, Duration closeTimeout) {
        this.requests = requests;
        this.loop = loop;
        this.sessions = sessions;
        this.closeTimeout = closeTimeout;
    }

    /** Responds to the message of {@code compiler} through {@code responder}, exactly once. */
    void dispatch(
            ClientConnection connection, SessionKey key, Login login, RequestCompiler compiler, Responder responder) {
        WireRequest message = compiler.getMessage();
        SessionDispatcher owner = findOwner(connection, key);
        boolean isRefusing = RequestDispatcher.isRefusing(connection, responder);
        Cancellable use = connection.keepOpen();
        boolean isCommit = message.isOperation(GraphOp.TX_COMMIT);
        boolean precedesClose = (isCommit || message.isOperation(GraphOp.TX_ROLLBACK))
                && responder.getDriver().closesSessions();
        // Set before the results are sent, and again afterwards to restart its timeout.
        connection.setAwaitsSessionClose(precedesClose);
        Consumer<@Nullable ClientError> listener = error -> loop.execute(() -> {
            connection.setAwaitsSessionClose(precedesClose);
            connection.getCommitGuard().recordResponse(key, isCommit ? error : null);
            requests.sendError(responder, error);
            use.cancel();
        });
        if (key.sessionId().length() > SessionKey.MAX_ID_LENGTH) {
            listener.accept(
                    ClientError.of(QueryLimits.newLimitError("characters in a session id", SessionKey.MAX_ID_LENGTH)));
            return;
        }
        owner.loop.execute(() -> {
            if (isRefusing && !owner.sessions.hasTransaction(key)) {
                owner.refuseInSession(connection, key, compiler, RequestDispatcher.STOPPING, listener);
            } else {
                owner.runRequest(connection, login, compiler, key, new ForwardingResponder(responder, loop), listener);
            }
        });
    }

    /** Returns the dispatcher that runs the session {@code key}, which is the same for every connection. */
    private static SessionDispatcher findOwner(ClientConnection connection, SessionKey key) {
        List<ServerLane> lanes = connection.getAllLanes();
        return lanes.get(Math.floorMod(key.hashCode(), lanes.size()))
                .dispatcher()
                .getSessions();
    }

    /** Runs on the session's lane, to which {@code connection} need not belong. */
    private void runRequest(
            ClientConnection connection,
            Login login,
            RequestCompiler compiler,
            SessionKey key,
            Responder responder,
            Consumer<@Nullable ClientError> listener) {
        QueryRequest request = requests.tryAdmitRequest(
                loop.getNanos(),
                requests.getForegroundCount(),
                login,
                compiler,
                responder,
                error -> refuseInSession(
                        connection,
                        key,
                        compiler,
                        error,
                        refusal -> requests.getResends().checkRefusal(login, compiler.getKeys(), refusal, listener)));
        if (request == null) {
            return;
        }
        requests.startRequest(
                request,
                () -> {
                    // The session must also learn of a request that the reservation cancels. It runs none before a
                    // later task of the loop.
                    CompletableFuture<Void> submitted = sessions.activateSession(key)
                            .submit(new SessionRequest(request, login, connection, compiler.opensTransaction()));
                    requests.reserveMessageMemory(request, compiler.getMessage());
                    return submitted;
                },
                listener);
    }

    private void refuseInSession(
            ClientConnection connection,
            SessionKey key,
            RequestCompiler compiler,
            ClientError error,
            Consumer<ClientError> listener) {
        sessions.recordRefusal(
                        key,
                        new RefusedRequest(
                                error.code(), connection.getId(), compiler.opensTransaction(), compiler.mayCommit()))
                .thenAccept(isInDoubt -> listener.accept(isInDoubt ? error.toUnknownOutcome() : error));
    }

    /** Ends the transaction of each session of {@code message}, and then passes the error to send to {@code sender}. */
    public void refuseMessage(
            ClientConnection connection,
            Login login,
            RefusedMessage message,
            ClientError error,
            Consumer<ClientError> sender) {
        RefusedRequest refused =
                new RefusedRequest(error.code(), connection.getId(), message.opensTransaction(), message.mayCommit());
        List<CompletableFuture<Boolean>> verdicts = new ArrayList<>();
        for (String sessionId : message.sessionIds()) {
            SessionKey key = new SessionKey(login.userName(), sessionId);
            SessionDispatcher owner = findOwner(connection, key);
            verdicts.add(Futures.callAcrossLoops(loop, owner.loop, () -> owner.sessions.recordRefusal(key, refused)));
        }
        Cancellable use = connection.keepOpen();
        Futures.collectAll(verdicts)
                .thenApply(isInDoubt -> isInDoubt.contains(true) ? error.toUnknownOutcome() : error)
                .thenAccept(refusal -> requests.getResends().checkRefusal(login, message.keys(), refusal, checked -> {
                    sender.accept(checked);
                    use.cancel();
                }));
    }

    /**
     * Ends each transaction of {@code login} on this front server that may use several connections, since a refused request whose session
     * is unknown may belong to any. Takes effect before any request that the client sends after a later response on {@code connection}.
     */
    public static void abortPooledTransactions(ClientConnection connection, Login login) {
        for (ServerLane lane : connection.getAllLanes()) {
            SessionDispatcher owner = lane.dispatcher().getSessions();
            owner.loop.execute(() -> owner.sessions.abortPooledTransactions(login.userName()));
        }
    }

    /** Bypasses admission, because an error response to a close terminates a process that uses the JavaScript driver. */
    void closeSession(ClientConnection connection, SessionKey key, Responder responder) {
        boolean isGuarded = responder.getDriver().mayIgnoreCommitResponse();
        // An HTTP client may have sent its commit over another connection.
        boolean checksCluster = isGuarded && !responder.isStreaming();
        long deadlineNanos = loop.getNanos() + closeTimeout.toNanos();
        SessionDispatcher owner = findOwner(connection, key);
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
            } else if (responder.getDriver().ignoresCommitResponse()) {
                CommitFailureGuard.raiseInPython(connection, responder, error);
            } else {
                connection.close();
            }
        });
    }
}
