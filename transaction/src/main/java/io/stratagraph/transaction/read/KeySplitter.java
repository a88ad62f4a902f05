package io.stratagraph.transaction.read;

import io.stratagraph.model.SlotTable;
import org.jspecify.annotations.Nullable;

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

    /**
     * Splits the keys whose indexes are the first {@code count} of {@code keyIndexes}, or are below {@code count} if that is null.
     *
     * @param links has the slot of each of those keys, and receives the index of the key that follows it in its chain, if one does
     */
    void splitKeys(int @Nullable [] keyIndexes, int count, int[] links, SlotTable slots, ChainConsumer consumer) {
        if (isInterrupted || keyCounts.length < slots.getServingCount()) {
            keyCounts = new int[slots.getServingCount()];
            firstKeyIndexes = new int[keyCounts.length];
            usedServingIndexes = new int[keyCounts.length + 1];
        }
        isInterrupted = true;
        int usedCount = 0;
        for (int position = count - 1; position >= 0; position--) {
            int index = keyIndexes == null ? position : keyIndexes[position];
            int servingIndex = slots.getServingIndex(links[index]);
            links[index] = firstKeyIndexes[servingIndex];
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
