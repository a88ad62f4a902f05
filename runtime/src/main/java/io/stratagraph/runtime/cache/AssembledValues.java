package io.stratagraph.runtime.cache;

import org.jspecify.annotations.Nullable;

/**
 * Contiguous copies of the chunked values that a {@link ChunkedCache} returned last, by serial number. Assembling the list
 * of a hot vertex takes up to 20 look-ups, and each of its reads and writes needs it. Nobody modifies a copy.
 */
final class AssembledValues {
    private static final int SLOT_COUNT = 2048;

    /** Bounds what a young collection copies. */
    private static final long MAX_BYTES = 2 << 20;

    private static final int CAPACITY_PER_BYTE = 128;

    private final long[] serialNumbers = new long[SLOT_COUNT];
    private final byte[] @Nullable [] copies = new byte[SLOT_COUNT][];
    private final long maxBytes;

    /** The sum of the copies' lengths; at most {@code maxBytes}. */
    private long usedBytes;

    private int nextEvictedSlot;

    AssembledValues(long cacheCapacityBytes) {
        maxBytes = Math.min(MAX_BYTES, cacheCapacityBytes / CAPACITY_PER_BYTE);
    }

    byte @Nullable [] findCopy(long serialNumber) {
        int slot = getSlot(serialNumber);
        return serialNumbers[slot] == serialNumber ? copies[slot] : null;
    }

    void offerCopy(long serialNumber, byte[] contents) {
        if (contents.length > maxBytes) {
            return;
        }
        int slot = getSlot(serialNumber);
        clearSlot(slot);
        while (usedBytes + contents.length > maxBytes) {
            clearSlot(nextEvictedSlot);
            nextEvictedSlot = getSlot(nextEvictedSlot + 1);
        }
        serialNumbers[slot] = serialNumber;
        copies[slot] = contents;
        usedBytes += contents.length;
    }

    void removeCopy(long serialNumber) {
        if (findCopy(serialNumber) != null) {
            clearSlot(getSlot(serialNumber));
        }
    }

    private void clearSlot(int slot) {
        byte[] copy = copies[slot];
        usedBytes -= copy == null ? 0 : copy.length;
        copies[slot] = null;
    }

    private static int getSlot(long serialNumber) {
        return (int) serialNumber & (SLOT_COUNT - 1);
    }
}
