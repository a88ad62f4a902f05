package io.stratagraph.transaction.read;

/** How one lane's reads fare at the storage nodes, for admission control. The values are a few milliseconds old. */
public interface ReadLoad {
    /** Returns the standing queue delay that short reads meet at the median partition, which is 0 without traffic. */
    long getQueueDelayNanos();

    /** Returns that delay at the busiest eighth of the partitions. Most requests of several hops read one of them. */
    long getBusiestQueueDelayNanos();
}
