package io.stratagraph.protocol.transaction;

/** Why a transaction was aborted. After every reason but {@link #ID_TAKEN}, {@link #TOO_LARGE} and {@link #VERTEX_NOT_MARKED}, a new attempt may succeed. */
public enum AbortReason {
    /** Something that it read has a newer or pending write, or something that it writes is read-locked. */
    CONFLICT,
    /** It creates a vertex whose id exists. */
    ID_TAKEN,
    /** A participant has another schema version. */
    SCHEMA_CHANGED,
    /** Its snapshot is older than a participant's retained history. */
    EXPIRED,
    /** A participant has too much work queued. */
    OVERLOADED,
    /** A participant has no leader, or the transaction was fenced because a prepare did not arrive in time. */
    UNAVAILABLE,
    /** It makes a vertex too large, or a participant lacks the memory to apply it even when idle. */
    TOO_LARGE,
    /** A participant does not own the slot of one of its keys. */
    WRONG_PARTITION,
    /** It writes to a vertex that is being dropped in several transactions. */
    VERTEX_MARKED,
    /** It continues such a drop at a vertex that is not marked. */
    VERTEX_NOT_MARKED,
    /**
     * A {@link #CONFLICT} with an older transaction that only reads what this one writes, so its snapshot may still be valid. Only a vote
     * has this reason; the log and the result of a commit have {@link #CONFLICT}.
     */
    READ_LOCKED
}
