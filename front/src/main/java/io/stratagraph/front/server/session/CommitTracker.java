package io.stratagraph.front.server.session;

import io.stratagraph.transaction.SessionClaim;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an error of a session must be an unknown outcome. {@code RETRYABLE} makes the client repeat its whole
 * transaction, so it needs proof that no commit of that transaction is stored, or will be. Confined to the session's loop.
 */
final class CommitTracker {
    /** The verdict on the error of one request. */
    interface Verdict {
        /** Takes what the claim held when the request was checked, or null if that is unknown. */
        boolean isInDoubt(SessionClaim.@Nullable State stored);
    }

    private int pendingCommitCount;

    /** Whether a transaction has begun on this front server since its last successful commit or rollback. */
    private boolean hasUnendedTransaction;

    private boolean hasUnknownOutcome;

    /** Counts a commit as pending until {@code outcome} completes. */
    void addCommit(CompletableFuture<?> outcome) {
        pendingCommitCount++;
        outcome.whenComplete((_, _) -> pendingCommitCount--);
    }

    void recordBegin() {
        hasUnendedTransaction = true;
    }

    void recordUnknownOutcome() {
        hasUnknownOutcome = true;
    }

    void recordEnd() {
        hasUnendedTransaction = false;
        hasUnknownOutcome = false;
    }

    /** Call this when the request arrives. A commit may be the resend of a stored one, unless it ends a later transaction. */
    Verdict createVerdict(boolean isCommit, int connectionId) {
        if (!isCommit) {
            boolean followsCommit = pendingCommitCount > 0;
            return _ -> hasUnknownOutcome || followsCommit;
        }
        return stored -> hasUnknownOutcome
                || stored == null
                || (stored.hasCommitted() && !(hasUnendedTransaction && stored.admitsConnection(connectionId)));
    }
}
