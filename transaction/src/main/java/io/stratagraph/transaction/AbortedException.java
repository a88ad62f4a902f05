package io.stratagraph.transaction;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.CommitResult;

/** A commit that is aborted for good, so that a new attempt cannot apply the writes twice. */
public final class AbortedException extends StratagraphException {
    private static final long serialVersionUID = 1L;

    final transient CommitResult.Aborted abort;

    AbortedException(CommitResult.Aborted abort) {
        // Retry code that was written for Amazon Neptune looks for this name.
        super(
                ErrorCode.RETRYABLE,
                abort.message() + (abort.reason() == AbortReason.CONFLICT ? " (ConcurrentModificationException)" : ""));
        this.abort = abort;
    }

    public boolean isConflict() {
        return abort.reason() == AbortReason.CONFLICT;
    }
}
