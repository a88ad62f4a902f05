package io.stratagraph.model;

/** Maps keys to hash slots and slots to partitions. These functions are part of the stored format. */
public final class Slots {
    public static final int SLOT_BITS = 16;
    public static final int SLOT_COUNT = 1 << SLOT_BITS;

    private static final long FNV_OFFSET_BASIS = 0xCBF29CE484222325L;
    private static final long FNV_PRIME = 0x100000001B3L;

    private Slots() {}

    /** Returns the partition that owns {@code slot} under an even division. Requests are routed by a {@link SlotTable}. */
    public static int getPartition(int slot, int partitionCount) {
        return (int) (((long) slot * partitionCount) >>> SLOT_BITS);
    }

    public static int getSlot(long hash) {
        return (int) (hash >>> (Long.SIZE - SLOT_BITS));
    }

    /** The SplitMix64 finalizer, a bijection. */
    public static long hash(long value) {
        value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
        return value ^ (value >>> 31);
    }

    /** FNV-1a followed by {@link #hash(long)}. */
    public static long hash(byte[] bytes, int offset, int length) {
        long state = FNV_OFFSET_BASIS;
        for (int i = offset; i < offset + length; i++) {
            state = (state ^ (bytes[i] & 0xFF)) * FNV_PRIME;
        }
        return hash(state);
    }
}
