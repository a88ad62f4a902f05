package io.stratagraph.verification.faults.history;

import java.util.ArrayList;
import java.util.List;

/** Checks the history of one round. It knows only what clients sent and received, and when. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static List<Violation> findViolations(List<Operation> history) {
        List<Violation> violations = new ArrayList<>();
        for (Operation operation : history) {
            if (operation.outcome() == Operation.Outcome.UNEXPECTED
                    || (operation.outcome() == Operation.Outcome.CONSTRAINT_VIOLATION
                            && operation.kind() != Operation.Kind.CLAIM)) {
                violations.add(new Violation(
                        Promise.ERROR_CONTRACT,
                        "operation=%d (%s) got error=%s"
                                .formatted(operation.id(), operation.kind(), operation.error())));
            }
        }
        violations.addAll(new AppendChecker(history).findViolations());
        violations.addAll(new RegisterChecker(history).findViolations());
        violations.addAll(new OwnerChecker(history).findViolations());
        return violations;
    }
}
