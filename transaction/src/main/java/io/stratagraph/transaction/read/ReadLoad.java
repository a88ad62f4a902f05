package io.stratagraph.transaction.read;

/** How one lane's reads fare at the storage nodes, for admission control. Both values are a few milliseconds old. */
public interface ReadLoad {
    /** Returns the standing queue delay that short reads meet at the median partition, which is 0 without traffic. */
    long getQueueDelayNanos();

    /** Returns how many reads wait for a partition that no replica serves. Their requests use no processor time. */
    int getWaitingReadCount();
}
