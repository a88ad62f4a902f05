package io.stratagraph.transaction;

import io.stratagraph.model.graph.ClaimKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Looks up idempotency keys without running a write. */
public final class IdempotencyKeys {
    private IdempotencyKeys() {}

    /** Returns whether a committed write has one of {@code keys}. */
    public static CompletableFuture<Boolean> isAnyStored(
            TransactionManager transactions, List<String> keys, long deadlineNanos) {
        List<ClaimKey> claims = keys.stream().map(ClaimKey::forIdempotencyKey).toList();
        return transactions.runWrite(
                deadlineNanos,
                transaction -> transaction
                        .getWriteState()
                        .readClaims(claims)
                        .thenApply(values -> values.stream().anyMatch(value -> value.length > 0)));
    }
}
