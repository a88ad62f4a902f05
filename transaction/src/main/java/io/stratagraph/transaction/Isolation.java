package io.stratagraph.transaction;

/** Which reads of a query the commit validates. */
public enum Isolation {
    SERIALIZABLE,
    /**
     * Only unique values, ids, and what the transaction also writes: a property key of a vertex, the edges between two
     * vertices that it looked up as a pair, or a match of its own search. No update is lost and no upsert is duplicated, but write skew is possible.
     */
    SNAPSHOT
}
