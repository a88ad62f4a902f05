package io.stratagraph.verification.simulator.history;

/** A broken promise. The message names it and gives the expected and the actual values. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1L;

    public Violation(String message) {
        super(message);
    }
}
