package io.stratagraph.front.operation;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.TransactionLimits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * An operator command, served as {@code POST /admin/NAME} on the Gremlin port. Each lane has its own instance.
 *
 * <p>A result is sent with status 200. A {@code StratagraphException} is sent as its message in plain text, with status
 * 503 (retryable), 409 (constraint violation), 400 (invalid request) or 500 (unknown outcome). An operation bounds
 * its own duration.
 *
 * @param name the path below {@code /admin/}, such as {@code schema/apply}
 * @param handler called on the lane's loop, which it must not block; may throw or fail the future. Its context is in the background class, has a deadline for one transaction, and is cancelled when the client disconnects.
 */
public record AdminOperation(
        String name, Role requiredRole, BiFunction<byte[], RequestContext, CompletableFuture<byte[]>> handler) {
    public static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(20);

    /** The largest request body. It holds any element that fits the one message between nodes in which a backup reads it. */
    public static final int MAX_REQUEST_BYTES = 128 << 20;

    /** Holds a row of the size of an ordinary write, which is accepted on any heap. */
    private static final int MIN_REQUEST_LIMIT_BYTES = TransactionLimits.MAX_WRITE_BYTES + (1 << 20);

    /** Reading the element of a row back reserves four bytes per byte. The copies of the row then also fit the heap. */
    private static final int MEMORY_BYTES_PER_BODY_BYTE = 5;

    /** Creates an operation that runs no transaction of its own, or must outlive its client. */
    public AdminOperation(String name, Role requiredRole, Function<byte[], CompletableFuture<byte[]>> handler) {
        this(name, requiredRole, (body, _) -> handler.apply(body));
    }

    /** Returns the largest request body for a front server on which a request can reserve {@code maxMemoryBytes}. */
    public static int computeMaxBodyBytes(long maxMemoryBytes) {
        return Math.clamp(maxMemoryBytes / MEMORY_BYTES_PER_BODY_BYTE, MIN_REQUEST_LIMIT_BYTES, MAX_REQUEST_BYTES);
    }

    /** Throws {@code INVALID_REQUEST} if {@code body} is malformed, or its decoded form exceeds the free heap. */
    public static <T> T decodeRequest(Codec<T> codec, byte[] body) {
        try {
            return codec.fromBytes(body);
        } catch (MalformedDataException e) {
            throw StratagraphException.invalidRequest("The request body is malformed: " + e.getMessage());
        } catch (OutOfMemoryError e) {
            throw StratagraphException.invalidRequest(
                    "The values in bodyBytes=%d exceed the free heap; give the front servers a larger heap"
                            .formatted(body.length));
        }
    }
}
