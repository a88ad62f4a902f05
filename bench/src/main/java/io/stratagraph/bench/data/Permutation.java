package io.stratagraph.bench.data;

/** A seeded bijection of [0, size) in constant memory: an invertible mixer on a power of two, with cycle walking. */
final class Permutation {
    private static final int ROUND_COUNT = 3;

    private final long size;
    private final long mask;
    private final int shift;
    private final long[] roundKeys = new long[ROUND_COUNT];

    Permutation(long size, SeededHash hash) {
        int bitCount = Math.max(2, Long.SIZE - Long.numberOfLeadingZeros(size - 1));
        this.size = size;
        this.mask = (1L << bitCount) - 1;
        this.shift = bitCount / 2;
        for (int round = 0; round < ROUND_COUNT; round++) {
            roundKeys[round] = hash.getLong(round);
        }
    }

    long apply(long index) {
        long value = index;
        do {
            for (long key : roundKeys) {
                value = (value * (key | 1) + (key >>> 32)) & mask;
                value ^= value >>> shift;
            }
        } while (value >= size);
        return value;
    }
}
