package io.stratagraph.transaction;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs a write once per idempotency key. The key is an expiring claim that is committed with the write and holds a
 * format version, the fingerprints of the write and its result. Of two concurrent requests, one fails validation of the claim, and its next attempt
 * returns the other's result.
 */
final class IdempotentWrite<T> implements Function<GraphTransaction, CompletableFuture<T>> {
    /** Timestamps skip up to 3 s at each election of the metadata leader, and its clock may run fast. */
    private static final Duration RETENTION_MARGIN = Duration.ofHours(1);

    private static final long RETENTION = Timestamps.fromMillis(
            TransactionLimits.IDEMPOTENCY_RETENTION.plus(RETENTION_MARGIN).toMillis());

    private final ClaimKey key;
    private final List<String> fingerprints;
    private final Codec<T> resultCodec;
    private final Function<GraphTransaction, CompletableFuture<T>> body;

    IdempotentWrite(IdempotencyKey key, Codec<T> resultCodec, Function<GraphTransaction, CompletableFuture<T>> body) {
        TransactionLimits.measureName("idempotency key", key.name());
        this.key = ClaimKey.forIdempotencyKey(key.name());
        this.fingerprints = key.fingerprints();
        this.resultCodec = resultCodec;
        this.body = body;
    }

    ClaimKey getKey() {
        return key;
    }

    @Override
    public CompletableFuture<T> apply(GraphTransaction transaction) {
        WriteState state = transaction.getWriteState();
        return state.readClaims(List.of(key)).thenCompose(values -> {
            if (values.getFirst().length > 0) {
                return CompletableFuture.completedFuture(decodeResult(values.getFirst()));
            }
            return body.apply(transaction).thenApply(result -> {
                long expiryTimestamp = transaction.getTimestamp() + RETENTION;
                state.writes().addExplicitMutation(new Mutation.PutClaim(key, encodeResult(result), expiryTimestamp));
                return result;
            });
        });
    }

    private T decodeResult(byte[] claimValue) {
        StoredWrite stored = StoredWrite.CODEC.fromBytes(claimValue);
        if (stored.fingerprints().isEmpty()) {
            throw new UnverifiableResendException();
        }
        if (!stored.matches(fingerprints)) {
            throw StratagraphException.invalidRequest(
                    "The idempotencyKey was already used for a different write, so this one was not applied. A resend must have the same steps and values; a new write needs a new key");
        }
        return resultCodec.fromBytes(stored.result());
    }

    private byte[] encodeResult(T result) {
        byte[] bytes = resultCodec.toBytes(result);
        if (bytes.length > TransactionLimits.MAX_VALUE_BYTES) {
            throw StratagraphException.invalidRequest(
                    "The result to keep for idempotencyKey has byteCount=%d, above maxValueBytes=%d; return less"
                            .formatted(bytes.length, TransactionLimits.MAX_VALUE_BYTES));
        }
        return StoredWrite.CODEC.toBytes(new StoredWrite(fingerprints, bytes));
    }
}
