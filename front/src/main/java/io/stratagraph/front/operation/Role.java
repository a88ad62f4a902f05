package io.stratagraph.front.operation;

/** What a user may do. Each role includes the ones before it. */
public enum Role {
    /** Traversals without mutating steps, and status operations. */
    READ,
    /** Every traversal, and bulk loads. */
    WRITE,
    /** Schema, index, backup and membership operations. */
    ADMIN;

    public boolean includes(Role required) {
        return compareTo(required) >= 0;
    }
}
