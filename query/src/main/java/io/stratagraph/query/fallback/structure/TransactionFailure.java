package io.stratagraph.query.fallback.structure;

/** Carries a failure of the transaction layer through TinkerPop's steps, apart from the errors of the query itself. */
public final class TransactionFailure extends RuntimeException {
    TransactionFailure(Throwable cause) {
        super(cause.getMessage(), cause, false, false);
    }
}
