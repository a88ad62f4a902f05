package io.stratagraph.model;

/** Classifies a failure by what the caller does next. The name is the prefix of the message that a client sees. */
public enum ErrorCode {
    /** Nothing was applied; the same request can be sent again. */
    RETRYABLE,
    /** The write was applied whole or not at all. */
    UNKNOWN_OUTCOME,
    /** A unique value or an id is taken; nothing was applied. */
    CONSTRAINT_VIOLATION,
    /** The request is wrong or past a limit; nothing was applied. */
    INVALID_REQUEST;

    /** Returns whether an idempotent request that failed this way can succeed when it is sent again. */
    public boolean isTransient() {
        return this == RETRYABLE || this == UNKNOWN_OUTCOME;
    }
}
