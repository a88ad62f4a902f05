package io.stratagraph.verification.faults.history;

/** A broken promise; the description names the operations by id. */
public record Violation(Promise promise, String description) {
    @Override
    public String toString() {
        return promise + ": " + description;
    }
}
