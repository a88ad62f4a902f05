package io.stratagraph.transaction.read;

import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.storage.ReadOperation;

/**
 * Links the keys of a read into one chain per partition, in their order, at a cost that is independent of the partition count.
 * One lane reuses it for all its reads.
 */
final class KeySplitter {
    /** Receives the chain of one partition. It must not use the splitter. */
    @FunctionalInterface
    interface ChainConsumer {
        void acceptChain(int partition, int firstKeyIndex, int keyCount);
    }

    /** By partition; all 0 between two calls, unless {@code isInterrupted}. */
    private int[] keyCounts = {};

    private int[] firstKeyIndexes = {};
    private int[] usedPartitions = {};

    /** Whether the last call ended with an exception. */
    private boolean isInterrupted;

    /** Sets {@code nextKeyIndexes[i]} to the index of the key that follows key {@code i} in its chain, if one does. */
    void splitKeys(Object[] keys, SlotTable slots, int[] nextKeyIndexes, ChainConsumer consumer) {
        if (isInterrupted || keyCounts.length < slots.getPartitionCount()) {
            keyCounts = new int[slots.getPartitionCount()];
            firstKeyIndexes = new int[keyCounts.length];
            usedPartitions = new int[keyCounts.length + 1];
        }
        isInterrupted = true;
        int usedCount = 0;
        for (int index = nextKeyIndexes.length - 1; index >= 0; index--) {
            int partition = slots.getPartition(ReadOperation.getSlot(keys[index]));
            nextKeyIndexes[index] = firstKeyIndexes[partition];
            firstKeyIndexes[partition] = index;
            // A branch on whether the partition is new would be mispredicted for most keys.
            usedPartitions[usedCount] = partition;
            usedCount += 1 - Integer.signum(keyCounts[partition]++);
        }
        for (int index = 0; index < usedCount; index++) {
            int partition = usedPartitions[index];
            int keyCount = keyCounts[partition];
            keyCounts[partition] = 0;
            consumer.acceptChain(partition, firstKeyIndexes[partition], keyCount);
        }
        isInterrupted = false;
    }
}
