package io.stratagraph.protocol.storage;

import io.stratagraph.model.SlotRange;
import org.jspecify.annotations.Nullable;

/**
 * A read of one partition at one snapshot, which is of the recovery {@code epoch}.
 *
 * @param scannedSlots the slots that the sender of a scan expects the partition to have; null for a read of keys
 */
public record ReadRequest(
        int partition,
        long epoch,
        long readTimestamp,
        ReadOperation operation,
        @Nullable SlotRange scannedSlots) {
    public ReadRequest(int partition, long epoch, long readTimestamp, ReadOperation operation) {
        this(partition, epoch, readTimestamp, operation, null);
    }

    /** Returns whether a partition with {@code ownedSlots} gives the whole result. */
    public boolean isServedBy(SlotRange ownedSlots) {
        return (scannedSlots == null || scannedSlots.equals(ownedSlots))
                && operation.getKeys().stream().allMatch(key -> ownedSlots.containsSlot(ReadOperation.getSlot(key)));
    }
}
