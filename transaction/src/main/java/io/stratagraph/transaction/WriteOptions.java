package io.stratagraph.transaction;

/**
 * How a load, a restore or a removal differs from a client's write. They hold for a whole transaction.
 *
 * @param limitsBytes false exempts the writes from the limits on their bytes, except those of a scalar and of postings. Only for one
 *     element that a cluster may have held
 * @param limitsPostings false exempts the writes from {@code maxPostingBytes}. Only for restoring one vertex
 * @param onlyRemoves whether reads by id, also those of the commit, omit all vertex properties but those with a unique index or an expiry
 *     rule, so that a removal needs no memory for the other values of a vertex
 */
public record WriteOptions(Duplicates duplicates, boolean limitsBytes, boolean limitsPostings, boolean onlyRemoves) {
    /** What the commit does about a unique value that is taken. Only data that a cluster has already held may have duplicates. */
    public enum Duplicates {
        REFUSE,
        /** Skips the checks beside the claims. A claim that has an owner still fails the commit. */
        KEEP_IF_UNCLAIMED,
        /** Gives the value a further owner, and lists it in the {@link DuplicateRegistry}. */
        KEEP
    }

    public static final WriteOptions DEFAULT = new WriteOptions(Duplicates.REFUSE, true, true, false);
    public static final WriteOptions REMOVAL = new WriteOptions(Duplicates.REFUSE, true, true, true);

    public WriteOptions withDuplicates(Duplicates newDuplicates) {
        return new WriteOptions(newDuplicates, limitsBytes, limitsPostings, onlyRemoves);
    }

    public WriteOptions withoutByteLimits() {
        return new WriteOptions(duplicates, false, limitsPostings, onlyRemoves);
    }

    public WriteOptions withoutPostingLimit() {
        return new WriteOptions(duplicates, limitsBytes, false, onlyRemoves);
    }

    boolean keepsDuplicates() {
        return duplicates != Duplicates.REFUSE;
    }
}
