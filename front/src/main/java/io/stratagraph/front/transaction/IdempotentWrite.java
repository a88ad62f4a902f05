package io.stratagraph.front.transaction;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs a write once per idempotency key. The key is an expiring claim that is committed with the write and holds a
 * format version and the result. Of two concurrent requests, one fails validation of the claim, and its next attempt
 * returns the other's result.
 */
final class IdempotentWrite<T> implements Function<GraphTransaction, CompletableFuture<T>> {
    private static final int FORMAT_VERSION = 1;
    private static final long RETENTION = Timestamps.fromMillis(TransactionLimits.IDEMPOTENCY_RETENTION.toMillis());

    private final ClaimKey key;
    private final Codec<T> resultCodec;
    private final Function<GraphTransaction, CompletableFuture<T>> body;

    IdempotentWrite(String key, Codec<T> resultCodec, Function<GraphTransaction, CompletableFuture<T>> body) {
        TransactionLimits.measureName("idempotency key", key);
        this.key = ClaimKey.forIdempotencyKey(key);
        this.resultCodec = resultCodec.withFormatVersion("stored result", FORMAT_VERSION);
        this.body = body;
    }

    @Override
    public CompletableFuture<T> apply(GraphTransaction transaction) {
        WriteState state = transaction.getWriteState();
        return state.readClaims(List.of(key)).thenCompose(values -> {
            if (values.getFirst().length > 0) {
                return CompletableFuture.completedFuture(resultCodec.fromBytes(values.getFirst()));
            }
            return body.apply(transaction).thenApply(result -> {
                long expiryTimestamp = transaction.getTimestamp() + RETENTION;
                state.writes().addExplicitClaim(new Mutation.PutClaim(key, encodeResult(result), expiryTimestamp));
                return result;
            });
        });
    }

    private byte[] encodeResult(T result) {
        byte[] bytes = resultCodec.toBytes(result);
        if (bytes.length > TransactionLimits.MAX_VALUE_BYTES) {
            throw StratagraphException.invalidRequest(
                    "The result to keep for idempotencyKey has byteCount=%d, above maxValueBytes=%d; return less"
                            .formatted(bytes.length, TransactionLimits.MAX_VALUE_BYTES));
        }
        return bytes;
    }
}
