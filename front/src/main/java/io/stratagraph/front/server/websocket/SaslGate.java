package io.stratagraph.front.server.websocket;

import io.stratagraph.front.server.access.ConnectionAuthenticator;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.lane.ClientConnection;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.Responder;
import io.stratagraph.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the requests of a WebSocket until it has authenticated by SASL PLAIN.
 *
 * <p>The first request gets a challenge (status 407). The driver sends an {@code authentication} request,
 * which gets no response of its own: the held requests then run, or each fails with status 401. Only a login
 * identifies a session, so the transactions of requests that have failed end at the next login.
 */
public final class SaslGate {
    /** A request that waits for the login. {@code UnauthenticatedBudget} bounds their count. */
    interface HeldRequest {
        void dispatch();

        /** Responds with {@code error}, because no login was accepted. */
        void sendError(ClientError error);

        /** Runs after {@link #sendError}, at the next login. */
        void endTransaction(ClientError error);
    }

    private final ConnectionAuthenticator authenticator;
    private final UnauthenticatedFrameLimiter limiter;
    private final List<HeldRequest> heldRequests = new ArrayList<>();
    private final List<Runnable> pendingAborts = new ArrayList<>();
    private final ClientConnection connection;

    /** Keeps a draining connection open for the held requests. */
    private Cancellable connectionUse = () -> {};

    private @Nullable Login login;
    private boolean isVerifying;

    /** Creates a gate that is already open if {@code login} is not null. */
    public SaslGate(
            ClientConnection connection,
            ConnectionAuthenticator authenticator,
            UnauthenticatedFrameLimiter limiter,
            @Nullable Login login) {
        this.connection = connection;
        this.authenticator = authenticator;
        this.limiter = limiter;
        this.login = login;
    }

    /** Returns null until the connection has authenticated. */
    @Nullable
    Login getLogin() {
        return login;
    }

    /** Returns the handler that bounds the bytes of the held requests. */
    UnauthenticatedFrameLimiter getLimiter() {
        return limiter;
    }

    /** Dispatches {@code request} once the connection has authenticated. The first one is challenged through {@code responder}. */
    void holdRequest(Responder responder, HeldRequest request) {
        if (login != null) {
            request.dispatch();
            return;
        }
        heldRequests.add(request);
        if (heldRequests.size() == 1) {
            connectionUse = connection.keepOpen();
            authenticator.extendTimeout();
            responder.send(responder.encodeStatus(ResponseStatusCode.AUTHENTICATE));
        }
    }

    void verifyResponse(@Nullable String saslResponse, Responder responder) {
        if (heldRequests.isEmpty() || isVerifying) {
            responder.sendError(ClientError.UNAUTHENTICATED);
            return;
        }
        isVerifying = true;
        Credentials credentials = Credentials.fromSaslPlain(saslResponse);
        authenticator.authenticate(credentials).whenComplete((verdict, failure) -> {
            isVerifying = false;
            List<HeldRequest> released = List.copyOf(heldRequests);
            heldRequests.clear();
            connectionUse.cancel();
            if (failure == null && verdict.isPresent()) {
                login = verdict.get();
                limiter.liftLimit();
                pendingAborts.forEach(Runnable::run);
                pendingAborts.clear();
                released.forEach(HeldRequest::dispatch);
            } else {
                ClientError error = failure == null ? ClientError.UNAUTHENTICATED : ClientError.of(failure);
                for (HeldRequest held : released) {
                    held.sendError(error);
                    pendingAborts.add(() -> held.endTransaction(error));
                }
            }
        });
    }
}
