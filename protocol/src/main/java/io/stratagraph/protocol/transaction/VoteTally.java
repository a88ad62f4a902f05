package io.stratagraph.protocol.transaction;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides a transaction from its participants' replies. The coordinator and recovery both use it.
 *
 * <p>A transaction is committed exactly when every participant has a prepare record, at the highest {@code
 * minCommitTimestamp}. It is aborted exactly when some participant has an abort record instead. A participant never
 * replaces one by the other on its own, so every server that decides reaches the same decision. A missing response proves
 * nothing. A {@link Witness} never has a prepare record, so its transaction is committed exactly when it reports that.
 */
final class VoteTally {
    private final int participantCount;
    private int preparedCount;
    private long commitTimestamp;
    private @Nullable TransactionStatus decision;

    VoteTally(int participantCount) {
        this.participantCount = participantCount;
    }

    /** Counts one participant's response; each participant is counted at most once. */
    void add(TransactionStatus status) {
        if (decision != null) {
            return;
        }
        switch (status) {
            case TransactionStatus.Prepared prepared -> {
                commitTimestamp = Math.max(commitTimestamp, prepared.minCommitTimestamp());
                if (++preparedCount == participantCount) {
                    decision = new TransactionStatus.Committed(commitTimestamp, null);
                }
            }
            case TransactionStatus.Committed _, TransactionStatus.Aborted _ -> decision = status;
            case TransactionStatus.NoRecord _, TransactionStatus.NotLeader _ -> {}
        }
    }

    /** Returns the highest {@code minCommitTimestamp} if every participant but one has a prepare record. */
    OptionalLong findTimestampOfOthers() {
        return decision == null && preparedCount == participantCount - 1
                ? OptionalLong.of(commitTimestamp)
                : OptionalLong.empty();
    }

    /** Returns {@link TransactionStatus.Committed} or {@link TransactionStatus.Aborted}, or null while undecided. */
    @Nullable
    TransactionStatus getDecision() {
        return decision;
    }
}
