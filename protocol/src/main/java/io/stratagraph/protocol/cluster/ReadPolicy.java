package io.stratagraph.protocol.cluster;

/** Which replica of a partition a front server reads from while all are healthy. Results are the same with both. */
public enum ReadPolicy {
    LEADER,

    /**
     * A replica in the front server's zone, or the leader if there is none. With three zones, a front server then sends its
     * reads to a third as many peers, in fewer and larger frames, and followers have warm caches when they take over. It is
     * not the default because each node must cache three times the data, and a read on a follower waits for a round trip to
     * the leader. Use it for dozens of storage nodes whose caches hold the hot data; see journal/decisions/follower-reads.md.
     */
    ZONE
}
