package io.stratagraph.transaction;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/**
 * The cluster's record that a client session has a transaction that was neither committed nor rolled back. It is an
 * expiring claim that holds a token: a positive one names an open transaction on some front server.
 */
public final class SessionClaim {
    /** The token of an absent claim: the session has no unfinished transaction. */
    public static final long NONE = 0;

    /** The transaction can no longer commit. */
    public static final long ABORTED = -1;

    /** As {@link #ABORTED}, and the response to a close has said so. */
    public static final long CLOSED = -2;

    private static final Codec<Long> TOKEN_CODEC = Codecs.forType(Long.class).withFormatVersion("session claim", 1);
    private static final long RETENTION =
            Timestamps.fromMillis(Duration.ofDays(2).toMillis());

    private final TransactionManager transactions;
    private final ClaimKey key;

    public SessionClaim(TransactionManager transactions, String userName, String sessionId) {
        this.transactions = transactions;
        this.key = ClaimKey.forSession(userName, sessionId);
    }

    /** Atomically replaces the token and returns the previous one. An unchanged token costs only a read. */
    public CompletableFuture<Long> getAndUpdate(long deadlineNanos, LongUnaryOperator update) {
        return transactions.runWrite(deadlineNanos, transaction -> updateToken(transaction, update));
    }

    /** Removes the claim if it has {@code token}, and returns the token that it had. */
    public CompletableFuture<Long> release(long token, long deadlineNanos) {
        return getAndUpdate(deadlineNanos, stored -> stored == token ? NONE : stored);
    }

    /**
     * Commits {@code transaction} and removes the claim atomically, provided that the claim still has {@code token}.
     * The transaction must have begun after the token was stored.
     */
    public CompletableFuture<Void> commitAndRelease(GraphTransaction transaction, long token) {
        // A transaction without writes must stay without, or its reads would be validated.
        CompletableFuture<Long> released = transaction.getWriteState().writes().isEmpty()
                ? release(token, transaction.getContext().getDeadlineNanos())
                : updateToken(transaction, _ -> NONE);
        return released.thenCompose(stored -> {
            if (stored != token) {
                throw StratagraphException.retryable("a request to another front server has ended the transaction");
            }
            return transactions.commit(transaction);
        });
    }

    private CompletableFuture<Long> updateToken(GraphTransaction transaction, LongUnaryOperator update) {
        WriteState state = transaction.getWriteState();
        return state.readClaims(List.of(key)).thenApply(values -> {
            long stored = values.getFirst().length == 0 ? NONE : TOKEN_CODEC.fromBytes(values.getFirst());
            long updated = update.applyAsLong(stored);
            if (updated != stored) {
                long expiryTimestamp = transaction.getTimestamp() + RETENTION;
                state.writes()
                        .addExplicitMutation(
                                updated == NONE
                                        ? new Mutation.RemoveClaim(key)
                                        : new Mutation.PutClaim(key, TOKEN_CODEC.toBytes(updated), expiryTimestamp));
            }
            return stored;
        });
    }
}
