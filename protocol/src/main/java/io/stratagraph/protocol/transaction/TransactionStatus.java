package io.stratagraph.protocol.transaction;

import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.protocol.index.IntentBatch;
import org.jspecify.annotations.Nullable;

/**
 * One participant's response about a transaction. Every response but {@link NotLeader} reports applied, and therefore
 * durable, state.
 */
public sealed interface TransactionStatus
        permits TransactionStatus.Prepared,
                TransactionStatus.Committed,
                TransactionStatus.Aborted,
                TransactionStatus.NoRecord,
                TransactionStatus.NotLeader {

    /** Returns the redirect of a node that does not lead the partition, or null. */
    default @Nullable Redirect toRedirect() {
        return this instanceof NotLeader notLeader ? new Redirect(notLeader.leaderHint()) : null;
    }

    /** The participant has a prepare record, and accepts any commit timestamp from {@code minCommitTimestamp} on. */
    record Prepared(long minCommitTimestamp) implements TransactionStatus {}

    /** The participant has applied the transaction. {@code intents} are present only in the first response that asks. */
    record Committed(long commitTimestamp, @Nullable IntentBatch intents) implements TransactionStatus {}

    /** The participant has an abort record, and will never prepare the transaction. */
    record Aborted(
            AbortReason reason, String message, @Nullable ReadCondition failedCondition) implements TransactionStatus {}

    /**
     * The attempt is below the participant's low watermark, so it will never prepare it. It may have had an outcome and
     * collected it, which for a commit happens only after all participants have resolved it.
     */
    record NoRecord() implements TransactionStatus {}

    /** The node does not lead the partition. It may have proposed the request before it stepped down. */
    record NotLeader(@Nullable String leaderHint) implements TransactionStatus {}
}
