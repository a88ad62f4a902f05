package io.stratagraph.protocol.transaction;

import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.index.IntentBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a {@link CommitCoordinator} knows about an attempt. */
public sealed interface CommitResult {
    /**
     * The transaction is durable, and visible at every timestamp that is issued from now on.
     *
     * @param intents completes once the participants have applied it. It never fails; it lacks the batches that were
     *     not asked for or did not arrive
     */
    record Committed(long commitTimestamp, CompletableFuture<List<IntentBatch>> intents) implements CommitResult {}

    /**
     * Nothing was applied, and nothing will be.
     *
     * @param failedCondition the key of a conflict or the taken id, where known
     * @param partition the participant that refused the transaction or could not be asked, or {@link #NO_PARTITION}
     */
    record Aborted(
            AbortReason reason, String message, @Nullable ReadCondition failedCondition, int partition)
            implements CommitResult {
        public static final int NO_PARTITION = -1;

        public Aborted(AbortReason reason, String message, @Nullable ReadCondition failedCondition) {
            this(reason, message, failedCondition, NO_PARTITION);
        }
    }

    /** The transaction is applied whole or not at all; the storage leaders decide it. */
    record Unknown(String message) implements CommitResult {}
}
