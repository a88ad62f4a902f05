package io.stratagraph.runtime.work;

/** The priority of a task or a call, from the most to the least urgent. The ordinal is part of the wire format. */
public enum WorkClass {
    /** Raft, timestamps and heartbeats. */
    CONSENSUS,

    /** Applying log entries. A task applies a bounded batch, so its rate would fall as a shared queue grew. */
    APPLY,
    /** Prepares, decisions, transaction recovery, read barriers and index pulls, which other requests may be waiting for. */
    COMMIT,
    /** A request that has done little work so far. */
    SHORT_READ,
    /** A request that has done much work, and all maintenance. */
    BACKGROUND;

    /** Returns whether only the work's own caller waits for it, so that it may be delayed, and dropped after its deadline. */
    public boolean isDeferrable() {
        return compareTo(SHORT_READ) >= 0;
    }
}
