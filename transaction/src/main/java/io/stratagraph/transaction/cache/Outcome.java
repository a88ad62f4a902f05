package io.stratagraph.transaction.cache;

/** The result of looking up one vertex of a read. */
enum Outcome {
    HIT,
    /** A miss, because an entry is absent. */
    ABSENT,
    /** A miss, because a cached list lacks edges that a longer one could have. */
    TOO_SHORT,
    /** A miss that no fill would prevent, such as one for a pending write. */
    UNUSABLE
}
