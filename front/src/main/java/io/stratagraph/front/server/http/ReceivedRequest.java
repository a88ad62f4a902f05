package io.stratagraph.front.server.http;

import io.netty.handler.codec.http.FullHttpRequest;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.request.ClientError;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request whose headers have been checked.
 *
 * @param message with a {@code refusal}, holds at most the start of the body and, after a login, its end; needs no release
 * @param login null unless the credentials were accepted, also for a WebSocket handshake that leaves authentication to SASL
 * @param mayLackSession whether a part of the body that {@code message} lacks may name a session
 * @param bodyEnd completes when the client sends no more of the body. Closing earlier could lose the response.
 */
record ReceivedRequest(
        FullHttpRequest message,
        @Nullable Login login,
        @Nullable ClientError refusal,
        boolean mayLackSession,
        CompletableFuture<Void> bodyEnd) {}
