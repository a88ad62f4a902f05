package io.stratagraph.transaction.expiry;

import java.time.Duration;

/**
 * The intervals and sizes of an {@link ExpirySweeper}. The simulator draws small ones.
 *
 * @param pollInterval how often the time is confirmed, and the least time between two passes over a partition
 * @param edgeBatchSize the most expired edges in one transaction
 * @param maxAtomicDegree an expired vertex with more edges in one direction is marked and dropped in several transactions
 */
public record ExpiryOptions(Duration pollInterval, int edgeBatchSize, int maxAtomicDegree) {
    public static final ExpiryOptions DEFAULT = new ExpiryOptions(Duration.ofSeconds(1), 128, 32);

    private static final int POLLS_PER_LEASE = 15;

    /** Returns how long the partitions and the unfinished drops of a dead front server wait for another. */
    long getLeaseNanos() {
        return POLLS_PER_LEASE * pollInterval.toNanos();
    }
}
