package io.stratagraph.query.language;

/** A method of {@code g.tx()}. */
public enum TransactionControl {
    BEGIN,
    COMMIT,
    ROLLBACK
}
