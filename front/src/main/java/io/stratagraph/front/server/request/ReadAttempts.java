package io.stratagraph.front.server.request;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.read.StorageRefusedException;
import io.stratagraph.transaction.search.SnapshotExpiredException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Refuses to run a read again at a new snapshot once its client has received results. */
final class ReadAttempts {
    /** A failover can end a younger snapshot, and the same read then succeeds when it is sent again. */
    private static final long LONG_READ_NANOS = TimeUnit.SECONDS.toNanos(5);

    private long startNanos;
    private @Nullable Throwable failure;

    void startAttempt(long nowNanos, boolean hasSentResults) {
        if (hasSentResults) {
            throw createError(nowNanos - startNanos);
        }
        startNanos = nowNanos;
    }

    void setFailure(@Nullable Throwable failure) {
        this.failure = failure == null ? null : Futures.unwrap(failure);
    }

    private StratagraphException createError(long ageNanos) {
        boolean hasExpired = failure instanceof SnapshotExpiredException
                || (failure instanceof StorageRefusedException refusal
                        && refusal.getDetail().contains(StorageMethods.EXPIRED_SNAPSHOT_CAUSE));
        return hasExpired && ageNanos >= LONG_READ_NANOS
                ? StratagraphException.invalidRequest(
                        "the read outlived its snapshot after %d s, so its results are incomplete; read less at once, or use `stratagraph export`, which has no time limit"
                                .formatted(TimeUnit.NANOSECONDS.toSeconds(ageNanos)))
                : StratagraphException.retryable("the snapshot became unavailable while results were streaming");
    }
}
