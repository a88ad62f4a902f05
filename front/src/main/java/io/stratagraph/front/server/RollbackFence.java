package io.stratagraph.front.server;

import io.stratagraph.front.query.Query;
import io.stratagraph.front.transaction.SessionClaim;
import io.stratagraph.front.transaction.TransactionManager;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/**
 * Keeps a script that was still in transit when its transaction was rolled back from committing, by itself or in a later transaction.
 *
 * <p>Only the connection that carried the rollback shows that a script was sent after it. On any other, a write is refused
 * as retryable until one is sent again, which no client does for a transaction that it has rolled back. Inside a transaction,
 * the refusal ends that transaction, and the retry is admitted.
 */
final class RollbackFence {
    /** The token after a refusal inside a transaction. Its rollback sets no fence, or a client with a pool would never commit. */
    private static final long REFUSED = -1;

    /** Its token has the id of the rollback's connection in the upper half, and the hash of the last refused write in the lower. */
    private final SessionClaim claim;

    RollbackFence(SessionKey key, TransactionManager transactions) {
        this.claim = new SessionClaim(transactions, key.userName() + ":rollback", key.sessionId());
    }

    CompletableFuture<Long> recordRollback(int connectionId, long deadlineNanos) {
        return claim.getAndUpdate(
                deadlineNanos, stored -> stored == REFUSED ? SessionClaim.NONE : createToken(connectionId, 0));
    }

    /** Returns whether a write or a commit that arrived on {@code connectionId} may join a transaction that another connection began. */
    CompletableFuture<Boolean> tryAdmitToTransaction(int connectionId, long deadlineNanos) {
        return claim.getAndUpdate(deadlineNanos, stored -> isOpen(stored, connectionId) ? stored : REFUSED)
                .thenApply(stored -> isOpen(stored, connectionId));
    }

    /** Returns whether {@code write}, which arrived on {@code connectionId}, may commit by itself. */
    CompletableFuture<Boolean> tryAdmitWrite(Query write, int connectionId, long deadlineNanos) {
        LongUnaryOperator update = stored -> {
            if (isOpen(stored, connectionId)) {
                return stored;
            }
            int writeHash = write.computeFingerprints().getLast().hashCode();
            return (int) stored == writeHash ? SessionClaim.NONE : createToken(stored >> Integer.SIZE, writeHash);
        };
        return claim.getAndUpdate(deadlineNanos, update)
                .thenApply(stored -> isOpen(update.applyAsLong(stored), connectionId));
    }

    private static boolean isOpen(long token, int connectionId) {
        return token == SessionClaim.NONE || token == REFUSED || token >> Integer.SIZE == connectionId;
    }

    private static long createToken(long connectionId, int writeHash) {
        return connectionId << Integer.SIZE | Integer.toUnsignedLong(writeHash);
    }
}
