package io.stratagraph.protocol.transaction;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A condition that a coordinator tests once the commit timestamp is known, while the participants hold their locks. */
public interface CommitCheck {
    /** Returns {@code highestVote} or the timestamp after it. */
    long chooseCommitTimestamp(long highestVote);

    /** Returns why the transaction must not commit at {@code commitTimestamp}, or null. Never fails, and ends before the participants start recovery. */
    CompletableFuture<TransactionStatus.@Nullable Aborted> findRejection(long commitTimestamp);
}
