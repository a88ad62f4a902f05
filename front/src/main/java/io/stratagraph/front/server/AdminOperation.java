package io.stratagraph.front.server;

import io.stratagraph.front.server.access.Role;
import java.util.concurrent.CompletableFuture;

/**
 * An operator command, served as {@code POST /admin/NAME} on the Gremlin port. Each lane has its own instance.
 *
 * <p>A result is sent with status 200. A {@code StratagraphException} is sent as its message in plain text, with status
 * 503 (retryable), 409 (constraint violation), 400 (invalid request) or 500 (unknown outcome). The server sets no
 * deadline: an operation bounds its own duration.
 */
public interface AdminOperation {
    /** The largest request body. */
    int MAX_REQUEST_BYTES = 64 << 20;

    /** Returns the path below {@code /admin/}, such as {@code schema/apply}. */
    String getName();

    Role getRequiredRole();

    /** Starts the operation. Called on the lane's loop, which it must not block; may throw or fail the future. */
    CompletableFuture<byte[]> execute(byte[] request);
}
