package io.stratagraph.transaction;

/** Which reads of a query the commit validates. */
public enum Isolation {
    SERIALIZABLE,
    /**
     * Only unique values, ids, the look-ups of an upsert, and what the transaction also writes: a property key of a vertex, or the edges
     * between two vertices that it looked up as a pair. No update is lost and no upsert is duplicated, but write skew is possible.
     */
    SNAPSHOT
}
