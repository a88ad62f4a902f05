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
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * The cluster's record of a client session: whether it has a transaction that was neither committed nor rolled back, and
 * which connection ended the last one. Each part is an expiring claim that holds 64 bits, and is absent if they are 0.
 */
public final class SessionClaim {
    /** The token of an absent claim: the session has no unfinished transaction. */
    public static final long NONE = 0;

    /** The transaction can no longer commit. */
    public static final long ABORTED = -1;

    /** As {@link #ABORTED}, and the response to a close has said so. */
    public static final long CLOSED = -2;

    /**
     * The claims that change together.
     *
     * @param token if positive, names an open transaction on some front server
     * @param binding 0 until a transaction ends. Then the upper half is the id of the connection that ended the last one. In
     *     the lower half, bit 0 is {@link #hasCommitted}, and the others count the ends, so that each renews the claim.
     */
    public record State(long token, long binding) {
        public State withToken(long newToken) {
            return new State(newToken, binding);
        }

        /** Returns the state after a commit or a rollback on the connection {@code connectionId}, which is positive. */
        public State endTransaction(int connectionId, boolean isCommit) {
            int lowerHalf = ((int) binding + 2) | (isCommit ? 1 : 0);
            return new State(NONE, (long) connectionId << Integer.SIZE | Integer.toUnsignedLong(lowerHalf));
        }

        public boolean admitsConnection(int connectionId) {
            return binding == 0 || binding >> Integer.SIZE == connectionId;
        }

        /** Returns whether the session has ever committed a transaction. */
        public boolean hasCommitted() {
            return (binding & 1) != 0;
        }
    }

    private static final Codec<Long> VALUE_CODEC = Codecs.forType(Long.class).withFormatVersion("session claim", 1);
    private static final long RETENTION =
            Timestamps.fromMillis(Duration.ofDays(2).toMillis());

    private final TransactionManager transactions;
    private final ClaimKey tokenKey;
    private final ClaimKey bindingKey;
    private final ClaimKey markerKey;

    public SessionClaim(TransactionManager transactions, String userName, String sessionId) {
        this.transactions = transactions;
        this.tokenKey = ClaimKey.forSession(userName, sessionId);
        // No user name has a colon, so these are not the claims of another session.
        this.bindingKey = ClaimKey.forSession(userName + ":rollback", sessionId);
        this.markerKey = ClaimKey.forSession(userName + ":autocommit", sessionId);
    }

    /** Atomically replaces the state and returns the previous one. An unchanged state costs only a read. */
    public CompletableFuture<State> getAndUpdate(long deadlineNanos, UnaryOperator<State> update) {
        return transactions.runWrite(deadlineNanos, transaction -> updateState(transaction, update));
    }

    /**
     * Sets or clears the marker that a script has committed by itself since a transaction last began or ended, and returns
     * whether it was set. An unchanged marker costs only a read.
     */
    public CompletableFuture<Boolean> getAndSetAutocommitMarker(boolean isSet, long epochMillis, long deadlineNanos) {
        // A value that changes every hour renews the claim before it expires.
        long marker = isSet ? 1 + TimeUnit.MILLISECONDS.toHours(epochMillis) : 0;
        return transactions.runWrite(
                deadlineNanos,
                transaction -> transaction
                        .getWriteState()
                        .readClaims(List.of(markerKey))
                        .thenApply(values -> {
                            long stored = decodeValue(values.getFirst());
                            replaceValue(transaction, markerKey, stored, marker);
                            return stored != 0;
                        }));
    }

    /**
     * Commits {@code transaction} and records its end on {@code connectionId} atomically, provided that the claim still has
     * {@code token}. The transaction must have begun after the token was stored.
     */
    public CompletableFuture<Void> commitAndRelease(GraphTransaction transaction, long token, int connectionId) {
        UnaryOperator<State> release =
                stored -> stored.token() == token ? stored.endTransaction(connectionId, true) : stored;
        // A transaction without writes must stay without, or its reads would be validated.
        CompletableFuture<State> released = transaction.getWriteState().writes().isEmpty()
                ? getAndUpdate(transaction.getContext().getDeadlineNanos(), release)
                : updateState(transaction, release);
        return released.thenCompose(stored -> {
            if (stored.token() != token) {
                throw StratagraphException.retryable("a request to another front server has ended the transaction");
            }
            return transactions.commit(transaction);
        });
    }

    private CompletableFuture<State> updateState(GraphTransaction transaction, UnaryOperator<State> update) {
        return transaction
                .getWriteState()
                .readClaims(List.of(tokenKey, bindingKey))
                .thenApply(values -> {
                    State stored = new State(decodeValue(values.getFirst()), decodeValue(values.getLast()));
                    State updated = update.apply(stored);
                    replaceValue(transaction, tokenKey, stored.token(), updated.token());
                    replaceValue(transaction, bindingKey, stored.binding(), updated.binding());
                    return stored;
                });
    }

    private static long decodeValue(byte[] bytes) {
        return bytes.length == 0 ? 0 : VALUE_CODEC.fromBytes(bytes);
    }

    private static void replaceValue(GraphTransaction transaction, ClaimKey key, long stored, long updated) {
        if (updated != stored) {
            long expiryTimestamp = transaction.getTimestamp() + RETENTION;
            transaction
                    .getWriteState()
                    .writes()
                    .addExplicitMutation(
                            updated == 0
                                    ? new Mutation.RemoveClaim(key)
                                    : new Mutation.PutClaim(key, VALUE_CODEC.toBytes(updated), expiryTimestamp));
        }
    }
}
