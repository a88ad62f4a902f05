package io.stratagraph.front.server.websocket;

import io.stratagraph.front.server.access.ConnectionAuthenticator;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.Responder;
import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the requests of a WebSocket until it has authenticated by SASL PLAIN.
 *
 * <p>The first request gets a challenge (status 407). The driver sends an {@code authentication} request,
 * which gets no response of its own: the held requests then run, or each fails with status 401.
 */
public final class SaslGate {
    private static final int MAX_HELD_REQUESTS = 256;

    private record HeldRequest(Responder responder, Runnable action) {}

    private final ConnectionAuthenticator authenticator;
    private final UnauthenticatedFrameLimiter limiter;
    private final List<HeldRequest> heldRequests = new ArrayList<>();
    private @Nullable Login login;
    private boolean isVerifying;

    /** Creates a gate that is already open if {@code login} is not null. */
    public SaslGate(ConnectionAuthenticator authenticator, UnauthenticatedFrameLimiter limiter, @Nullable Login login) {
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

    /** Runs {@code action} once the connection has authenticated, or else sends an error to {@code responder}. */
    void holdRequest(Responder responder, Runnable action) {
        if (login != null) {
            action.run();
            return;
        }
        if (heldRequests.size() >= MAX_HELD_REQUESTS) {
            responder.sendError(ClientError.of(StratagraphException.retryable(
                    "too many requests are already waiting for this connection to authenticate")));
            return;
        }
        heldRequests.add(new HeldRequest(responder, action));
        if (heldRequests.size() == 1) {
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
            if (failure == null && verdict.isPresent()) {
                login = verdict.get();
                limiter.liftLimit();
                released.forEach(held -> held.action().run());
            } else {
                ClientError error = failure == null ? ClientError.UNAUTHENTICATED : ClientError.of(failure);
                released.forEach(held -> held.responder().sendError(error));
            }
        });
    }
}
