package io.stratagraph.runtime.net;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntConsumer;

/**
 * The deadlines of the occupied slots of an array, in blocks of 64 slots. Adding and removing take constant time, and a search
 * for expired slots visits only the blocks whose lower bound has passed.
 */
final class SlotDeadlines {
    private static final int BLOCK_SIZE = Long.SIZE;

    /** By slot; valid only while the slot is occupied. */
    private long[] deadlinesNanos = new long[BLOCK_SIZE];

    /** By block, with one bit per slot. */
    private long[] occupancyMasks = new long[1];

    /** By block: at most the earliest deadline of its occupied slots. A removal does not raise it. */
    private long[] lowerBoundsNanos = new long[1];

    /** Occupies {@code slot} until {@code deadlineNanos}, which is {@code timeoutNanos} from now. */
    void addSlot(int slot, long deadlineNanos, long timeoutNanos) {
        int block = slot / BLOCK_SIZE;
        if (block >= occupancyMasks.length) {
            occupancyMasks = Arrays.copyOf(occupancyMasks, 2 * block);
            lowerBoundsNanos = Arrays.copyOf(lowerBoundsNanos, 2 * block);
            deadlinesNanos = Arrays.copyOf(deadlinesNanos, 2 * block * BLOCK_SIZE);
        }
        // The difference of two deadlines can overflow, while that of a deadline and the current time cannot.
        long nowNanos = deadlineNanos - timeoutNanos;
        if (occupancyMasks[block] == 0 || timeoutNanos < lowerBoundsNanos[block] - nowNanos) {
            lowerBoundsNanos[block] = deadlineNanos;
        }
        occupancyMasks[block] |= 1L << (slot % BLOCK_SIZE);
        deadlinesNanos[slot] = deadlineNanos;
    }

    /** Does nothing if {@code slot} has already been removed. */
    void removeSlot(int slot) {
        occupancyMasks[slot / BLOCK_SIZE] &= ~(1L << (slot % BLOCK_SIZE));
    }

    /**
     * Removes the slots whose deadlines are at most {@code nowNanos}, and passes them to {@code listener}, which must not change
     * this object. Returns a positive lower bound of the time until the next deadline, or nothing if no slot remains.
     */
    OptionalLong removeExpiredSlots(long nowNanos, IntConsumer listener) {
        long minDelayNanos = Long.MAX_VALUE;
        boolean hasOccupiedSlot = false;
        for (int block = 0; block < occupancyMasks.length; block++) {
            if (occupancyMasks[block] != 0 && lowerBoundsNanos[block] - nowNanos <= 0) {
                sweepBlock(block, nowNanos, listener);
            }
            if (occupancyMasks[block] != 0) {
                hasOccupiedSlot = true;
                minDelayNanos = Math.min(minDelayNanos, lowerBoundsNanos[block] - nowNanos);
            }
        }
        return hasOccupiedSlot ? OptionalLong.of(minDelayNanos) : OptionalLong.empty();
    }

    private void sweepBlock(int block, long nowNanos, IntConsumer listener) {
        long minDelayNanos = Long.MAX_VALUE;
        for (long mask = occupancyMasks[block]; mask != 0; mask &= mask - 1) {
            int slot = block * BLOCK_SIZE + Long.numberOfTrailingZeros(mask);
            long delayNanos = deadlinesNanos[slot] - nowNanos;
            if (delayNanos <= 0) {
                removeSlot(slot);
                listener.accept(slot);
            } else {
                minDelayNanos = Math.min(minDelayNanos, delayNanos);
            }
        }
        lowerBoundsNanos[block] = nowNanos + minDelayNanos;
    }
}
