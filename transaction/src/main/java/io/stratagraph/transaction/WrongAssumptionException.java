package io.stratagraph.transaction;

/** One of the {@link AssumedVertices} of an attempt is absent. The attempt has applied nothing, and runs again without assumptions. */
final class WrongAssumptionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    WrongAssumptionException() {
        super("A vertex that the attempt assumed is absent from its snapshot", null, false, false);
    }
}
