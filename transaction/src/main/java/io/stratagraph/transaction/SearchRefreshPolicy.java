package io.stratagraph.transaction;

/** When a write repeats its index searches at its commit timestamp, instead of making every partition a participant. */
public enum SearchRefreshPolicy {
    /** For tests, in which both protocols must meet in a large cluster. */
    OFF(Integer.MAX_VALUE),

    /** Where that saves enough prepares to pay for a second search and a second replication round. */
    LARGE_CLUSTERS(16),

    /** Whenever a partition is left as the witness. For tests, whose clusters are small. */
    ALWAYS(1);

    private final int minPartitionCount;

    SearchRefreshPolicy(int minPartitionCount) {
        this.minPartitionCount = minPartitionCount;
    }

    /** {@code partitionCount} partitions have no key of the transaction. */
    boolean allowsRefresh(int partitionCount) {
        return partitionCount >= minPartitionCount;
    }
}
