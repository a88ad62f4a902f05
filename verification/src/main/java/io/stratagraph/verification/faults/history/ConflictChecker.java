package io.stratagraph.verification.faults.history;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Checks that each conflict of an explicit transaction has a cause: an append that could have changed or locked one of
 * its items. This holds only while storage nodes and front servers are healthy. A new leader also reports conflicts for
 * snapshots from before its history, and a dead coordinator's locks last until recovery.
 */
public final class ConflictChecker extends Checker {
    static final String LOCKED_MESSAGE = "RETRYABLE: Another transaction is committing the same keys";
    static final String CHANGED_MESSAGE = "RETRYABLE: What the transaction read changed";

    /** Locks are released after the response, at the latest by recovery, which starts after 600 ms. */
    private static final long LOCK_RELEASE_NANOS = Duration.ofSeconds(1).toNanos();

    private final List<Operation> conflicts;
    private final List<Operation> appends;

    private ConflictChecker(List<Operation> checked, List<Operation> history) {
        this.conflicts = checked.stream()
                .filter(operation -> operation.outcome() == Operation.Outcome.CONFLICT)
                .toList();
        this.appends = selectKinds(history, Operation.Kind.APPEND);
    }

    public static boolean isConflictMessage(String error) {
        return error.startsWith(LOCKED_MESSAGE) || error.startsWith(CHANGED_MESSAGE);
    }

    /** {@code history} must have every append that started before the last of {@code checked} ended. */
    public static List<Violation> findViolations(List<Operation> checked, List<Operation> history) {
        return new ConflictChecker(checked, history).findViolations();
    }

    @Override
    void checkHistory() {
        for (Operation conflict : conflicts) {
            if (appends.stream().noneMatch(append -> mayHaveCaused(append, conflict))) {
                report(
                        Promise.PROGRESS,
                        conflict,
                        "got error=%s, which no other write explains".formatted(conflict.error()));
            }
        }
    }

    private static boolean mayHaveCaused(Operation append, Operation conflict) {
        if (append.id() == conflict.id() || append.startNanos() > conflict.endNanos()) {
            return false;
        }
        boolean writesSharedItem = !Collections.disjoint(append.keys(), conflict.keys())
                || !Collections.disjoint(append.keys(), conflict.readOnlyKeys());
        boolean mayCommitLater = append.mayBeApplied() && append.getLatestEffectNanos() >= conflict.startNanos();
        if (writesSharedItem && mayCommitLater) {
            return true;
        }
        // The write locks of an earlier acknowledged append are gone, because reading its items waited for them.
        boolean mayHoldLock =
                (writesSharedItem && !append.isOk()) || !Collections.disjoint(append.readOnlyKeys(), conflict.keys());
        return conflict.error().startsWith(LOCKED_MESSAGE)
                && mayHoldLock
                && conflict.startNanos() - append.endNanos() <= LOCK_RELEASE_NANOS;
    }
}
