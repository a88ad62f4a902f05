package io.stratagraph.front.server;

import io.stratagraph.transaction.SessionClaim;
import io.stratagraph.transaction.TransactionManager;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The cluster's record that a script of a session has committed by itself since a transaction last began or ended. */
final class AutocommitMarker {
    private final SessionClaim claim;
    private final LongSupplier wallClockMillis;

    AutocommitMarker(SessionKey key, TransactionManager transactions, LongSupplier wallClockMillis) {
        // No user name has a colon, so this is not the claim of another session.
        this.claim = new SessionClaim(transactions, key.userName() + ":autocommit", key.sessionId());
        this.wallClockMillis = wallClockMillis;
    }

    /** Sets or clears the marker, and returns whether it was set. An unchanged marker costs only a read. */
    CompletableFuture<Boolean> getAndSet(boolean isSet, long deadlineNanos) {
        // A token that changes every hour renews the claim before it expires.
        long token = isSet ? 1 + TimeUnit.MILLISECONDS.toHours(wallClockMillis.getAsLong()) : SessionClaim.NONE;
        return claim.getAndUpdate(deadlineNanos, _ -> token).thenApply(stored -> stored != SessionClaim.NONE);
    }
}
