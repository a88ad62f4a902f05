package io.stratagraph.front.server;

import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the requests of a WebSocket until it has authenticated by SASL PLAIN.
 *
 * <p>The first request is answered with a challenge (status 407). The driver sends an {@code authentication} request,
 * which gets no response of its own: the held requests then run, or each fails with status 401.
 */
final class SaslGate {
    private static final int MAX_HELD_REQUESTS = 256;
    private static final int MAX_HELD_BYTES = 1 << 20;

    private record HeldRequest(WireRequest request, Responder responder) {}

    private final ClientConnection connection;
    private final List<HeldRequest> heldRequests = new ArrayList<>();
    private @Nullable Login login;

    /** Creates a gate that is already open if {@code login} is not null. */
    SaslGate(ClientConnection connection, @Nullable Login login) {
        this.connection = connection;
        this.login = login;
    }

    /** Returns whether the user's entry in the user file has changed since this connection authenticated. */
    boolean isRevoked() {
        return login != null && !login.isValid();
    }

    void admit(WireRequest request, Responder responder) {
        if (login != null) {
            connection.getLane().dispatcher().dispatch(connection, login.role(), request, responder);
        } else if (request.operation().equals(Tokens.OPS_AUTHENTICATION)) {
            if (heldRequests.isEmpty()) {
                responder.sendError(ClientError.UNAUTHENTICATED);
            } else {
                verifyResponse(request);
            }
        } else if (heldRequests.size() >= MAX_HELD_REQUESTS || countHeldBytes() > MAX_HELD_BYTES) {
            responder.sendError(ClientError.of(StratagraphException.retryable(
                    "too many requests are already waiting for this connection to authenticate")));
        } else {
            heldRequests.add(new HeldRequest(request, responder));
            if (heldRequests.size() == 1) {
                responder.send(responder.encodeStatus(ResponseStatusCode.AUTHENTICATE));
            }
        }
    }

    private int countHeldBytes() {
        return heldRequests.stream()
                .mapToInt(held -> held.request().byteCount())
                .sum();
    }

    private void verifyResponse(WireRequest request) {
        Credentials credentials = Credentials.fromSaslPlain(request.arguments().get(Tokens.ARGS_SASL));
        connection.authenticate(credentials).whenComplete((verdict, failure) -> {
            if (login == null && failure == null) {
                login = verdict.orElse(null);
            }
            List<HeldRequest> released = List.copyOf(heldRequests);
            heldRequests.clear();
            for (HeldRequest held : released) {
                if (login != null) {
                    admit(held.request(), held.responder());
                } else {
                    held.responder().sendError(failure == null ? ClientError.UNAUTHENTICATED : ClientError.of(failure));
                }
            }
        });
    }
}
