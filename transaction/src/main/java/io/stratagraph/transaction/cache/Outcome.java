package io.stratagraph.transaction.cache;

/** The result of looking up one vertex of a read. */
enum Outcome {
    HIT,
    /** An entry exists, and a sync is about to close the timestamp in its partition. */
    CLOSING,
    /** A miss, because an entry or one of its labels is absent. */
    ABSENT,
    /** A miss, because a cached list lacks edges that a longer one could have. */
    TOO_SHORT,
    /** A miss that no fill would prevent, such as one for a pending write. */
    UNUSABLE
}
