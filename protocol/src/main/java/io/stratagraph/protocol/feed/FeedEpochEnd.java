package io.stratagraph.protocol.feed;

/** No reader of a partition's feed log has passed {@code leaseTimestamp} in {@code epoch}, unless the partition has lost that lease. */
public record FeedEpochEnd(long epoch, long leaseTimestamp) {}
