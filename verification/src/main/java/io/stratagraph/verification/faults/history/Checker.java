package io.stratagraph.verification.faults.history;

import io.stratagraph.verification.faults.history.Operation.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The checks of one workload. */
abstract class Checker {
    private final List<Violation> violations = new ArrayList<>();

    abstract void checkHistory();

    final List<Violation> findViolations() {
        checkHistory();
        return violations;
    }

    final void report(Promise promise, Operation operation, String description) {
        violations.add(new Violation(
                promise, "operation=%d (%s) %s".formatted(operation.id(), operation.kind(), description)));
    }

    static List<Operation> selectKinds(Collection<Operation> history, Kind... kinds) {
        List<Kind> selected = List.of(kinds);
        return history.stream()
                .filter(operation -> selected.contains(operation.kind()))
                .toList();
    }
}
