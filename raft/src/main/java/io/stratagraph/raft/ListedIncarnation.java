package io.stratagraph.raft;

/**
 * The incarnation that a log lists last for one node. Invariant: {@code otherIndex < index}.
 *
 * @param index the last entry that lists {@code incarnation}
 * @param otherIndex the last entry that lists another incarnation of the node, or 0
 */
public record ListedIncarnation(long incarnation, long index, long otherIndex) {
    /** Describes a node that no entry lists. */
    public static final ListedIncarnation NONE = new ListedIncarnation(0, 0, 0);
}
