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

    /** By {@link SlotTable#getServingIndex}; all 0 between two calls, unless {@code isInterrupted}. */
    private int[] keyCounts = {};

    private int[] firstKeyIndexes = {};
    private int[] usedServingIndexes = {};

    /** Whether the last call ended with an exception. */
    private boolean isInterrupted;

    /** Sets {@code nextKeyIndexes[i]} to the index of the key that follows key {@code i} in its chain, if one does. */
    void splitKeys(Object[] keys, SlotTable slots, int[] nextKeyIndexes, ChainConsumer consumer) {
        if (isInterrupted || keyCounts.length < slots.getServingCount()) {
            keyCounts = new int[slots.getServingCount()];
            firstKeyIndexes = new int[keyCounts.length];
            usedServingIndexes = new int[keyCounts.length + 1];
        }
        isInterrupted = true;
        int usedCount = 0;
        for (int index = nextKeyIndexes.length - 1; index >= 0; index--) {
            int servingIndex = slots.getServingIndex(ReadOperation.getSlot(keys[index]));
            nextKeyIndexes[index] = firstKeyIndexes[servingIndex];
            firstKeyIndexes[servingIndex] = index;
            // A branch on whether the partition is new would be mispredicted for most keys.
            usedServingIndexes[usedCount] = servingIndex;
            usedCount += 1 - Integer.signum(keyCounts[servingIndex]++);
        }
        for (int index = 0; index < usedCount; index++) {
            int servingIndex = usedServingIndexes[index];
            int keyCount = keyCounts[servingIndex];
            keyCounts[servingIndex] = 0;
            consumer.acceptChain(slots.getServingPartition(servingIndex), firstKeyIndexes[servingIndex], keyCount);
        }
        isInterrupted = false;
    }
}
