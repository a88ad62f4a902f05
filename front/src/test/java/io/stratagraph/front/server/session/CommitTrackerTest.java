package io.stratagraph.front.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.transaction.SessionClaim;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CommitTrackerTest {
    private static final int BOUND_ID = 1;
    private static final int OTHER_ID = 2;
    private static final SessionClaim.State NEW = new SessionClaim.State(SessionClaim.NONE, 0);
    private static final SessionClaim.State COMMITTED = NEW.endTransaction(BOUND_ID, true);

    private final CommitTracker commits = new CommitTracker();

    @Test
    void doubtsACommitThatCannotReadTheClaim() {
        commits.recordBegin();

        assertThat(commits.createVerdict(true, BOUND_ID).isInDoubt(null)).isTrue();
        assertThat(commits.createVerdict(true, BOUND_ID).isInDoubt(NEW)).isFalse();
    }

    @Test
    void doubtsACommitAfterAStoredOneUnlessItsConnectionHasBegunAgain() {
        assertThat(commits.createVerdict(true, BOUND_ID).isInDoubt(COMMITTED)).isTrue();
        assertThat(commits.createVerdict(true, OTHER_ID).isInDoubt(COMMITTED.endTransaction(OTHER_ID, false)))
                .isTrue();

        commits.recordBegin();

        assertThat(commits.createVerdict(true, BOUND_ID).isInDoubt(COMMITTED)).isFalse();
        assertThat(commits.createVerdict(true, OTHER_ID).isInDoubt(COMMITTED)).isTrue();
    }

    @Test
    void doubtsARequestThatArrivedBehindAPendingCommit() {
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        commits.addCommit(outcome);
        CommitTracker.Verdict queued = commits.createVerdict(false, OTHER_ID);
        outcome.complete(null);

        assertThat(queued.isInDoubt(COMMITTED)).isTrue();
        assertThat(commits.createVerdict(false, BOUND_ID).isInDoubt(null)).isFalse();
    }

    @Test
    void doubtsEveryRequestFromAnUnknownOutcomeUntilARollback() {
        commits.recordUnknownOutcome();
        assertThat(commits.createVerdict(false, BOUND_ID).isInDoubt(NEW)).isTrue();
        assertThat(commits.createVerdict(true, BOUND_ID).isInDoubt(NEW)).isTrue();

        commits.recordEnd();
        assertThat(commits.createVerdict(false, BOUND_ID).isInDoubt(NEW)).isFalse();
    }
}
