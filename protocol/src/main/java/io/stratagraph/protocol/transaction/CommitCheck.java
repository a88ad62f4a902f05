package io.stratagraph.protocol.transaction;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A condition that a coordinator tests once the commit timestamp is known, while the participants hold their locks. */
@FunctionalInterface
public interface CommitCheck {
    /** Returns why the transaction must not commit at {@code commitTimestamp}, or null. Never fails, and ends before the participants start recovery. */
    CompletableFuture<TransactionStatus.@Nullable Aborted> findRejection(long commitTimestamp);
}
