package io.stratagraph.front.server;

import io.stratagraph.transaction.SessionClaim;
import io.stratagraph.transaction.TransactionManager;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/**
 * Keeps a script that was still in transit when its transaction was rolled back from committing, by itself or in a later transaction.
 *
 * <p>Only the connection that carried the rollback shows that a script was sent after it. On any other, a write is refused
 * as retryable until one is sent again, which no client does for a transaction that it has rolled back. Inside a transaction,
 * the refusal ends that transaction, and the retry is admitted. What a WebSocket client sent before it read the refusal is no retry.
 */
final class RollbackFence {
    /** The token after a refusal inside a transaction. Its rollback sets no fence, or a client with a pool would never commit. */
    private static final long REFUSED = -1;

    /** Its token has the id of the rollback's connection in the upper half, and the hash of the last refused write in the lower. */
    private final SessionClaim claim;

    private final SessionKey key;

    RollbackFence(SessionKey key, TransactionManager transactions) {
        this.key = key;
        this.claim = new SessionClaim(transactions, key.userName() + ":rollback", key.sessionId());
    }

    CompletableFuture<Long> recordRollback(int connectionId, long deadlineNanos) {
        return claim.getAndUpdate(
                deadlineNanos, stored -> stored == REFUSED ? SessionClaim.NONE : createToken(connectionId, 0));
    }

    /** Returns whether {@code submitted}, a write or a commit, may join a transaction that another connection began. */
    CompletableFuture<Boolean> tryAdmitToTransaction(SessionRequest submitted) {
        int connectionId = submitted.connection().getId();
        return tryAdmit(
                submitted,
                stored -> isOpen(stored, connectionId) ? stored : REFUSED,
                stored -> isOpen(stored, connectionId));
    }

    /** Returns whether {@code write} may commit by itself. */
    CompletableFuture<Boolean> tryAdmitWrite(SessionRequest write) {
        int connectionId = write.connection().getId();
        LongUnaryOperator update = stored -> {
            if (isOpen(stored, connectionId)) {
                return stored;
            }
            int writeHash =
                    write.request().query().computeFingerprints().getLast().hashCode();
            return (int) stored == writeHash ? SessionClaim.NONE : createToken(stored >> Integer.SIZE, writeHash);
        };
        return tryAdmit(write, update, stored -> isOpen(update.applyAsLong(stored), connectionId));
    }

    private CompletableFuture<Boolean> tryAdmit(
            SessionRequest submitted, LongUnaryOperator update, LongPredicate admitsRequest) {
        Responder responder = submitted.request().responder();
        if (responder.precedesRefusal(key)) {
            return CompletableFuture.completedFuture(false);
        }
        return claim.getAndUpdate(submitted.request().deadlineNanos(), update).thenApply(stored -> {
            boolean isAdmitted = admitsRequest.test(stored);
            if (!isAdmitted) {
                responder.trackRefusal(key);
            }
            return isAdmitted;
        });
    }

    private static boolean isOpen(long token, int connectionId) {
        return token == SessionClaim.NONE || token == REFUSED || token >> Integer.SIZE == connectionId;
    }

    private static long createToken(long connectionId, int writeHash) {
        return connectionId << Integer.SIZE | Integer.toUnsignedLong(writeHash);
    }
}
