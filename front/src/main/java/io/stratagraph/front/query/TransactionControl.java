package io.stratagraph.front.query;

/** A method of {@code g.tx()}. */
public enum TransactionControl {
    BEGIN,
    COMMIT,
    ROLLBACK
}
