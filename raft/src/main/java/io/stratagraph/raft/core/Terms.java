package io.stratagraph.raft.core;

/**
 * The high bits of a term are its <em>epoch</em>, which grows when the operator accepts data loss. Every term of the new
 * history is therefore above every term of the old one, also above those that only the lost replicas have seen.
 */
public final class Terms {
    private static final int ELECTION_BITS = 31;

    static final long MAX_EPOCH = Long.MAX_VALUE >>> ELECTION_BITS;

    private Terms() {}

    public static long getEpoch(long term) {
        return term >>> ELECTION_BITS;
    }

    static long getFirstTerm(long epoch) {
        return epoch << ELECTION_BITS;
    }
}
