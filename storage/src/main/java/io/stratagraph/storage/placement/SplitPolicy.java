package io.stratagraph.storage.placement;

import java.time.Duration;

/**
 * When the metadata leader splits a partition without a request.
 *
 * @param maxPartitionBytes a partition whose graph takes more disk space is halved
 * @param settlePeriod how long the set of storage nodes must be unchanged, so that nodes that are added together cause one round of splits
 */
public record SplitPolicy(boolean isAutomatic, long maxPartitionBytes, Duration settlePeriod) {
    public static final SplitPolicy AUTOMATIC = new SplitPolicy(true, 32L << 30, Duration.ofSeconds(30));
    public static final SplitPolicy MANUAL =
            new SplitPolicy(false, AUTOMATIC.maxPartitionBytes, AUTOMATIC.settlePeriod);
}
