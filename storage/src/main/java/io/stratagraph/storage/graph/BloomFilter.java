package io.stratagraph.storage.graph;

import it.unimi.dsi.fastutil.HashCommon;

/** A Bloom filter of 64-bit hashes. All bits of a hash are in one word. Not thread-safe. */
final class BloomFilter {
    /** At its capacity, about 3% of the absent hashes pass. */
    private static final int HASHES_PER_WORD = 8;

    private static final int BITS_PER_HASH = 4;
    private static final int BIT_INDEX_BITS = 6;

    private final long[] words;
    private int addedCount;

    BloomFilter(int capacity) {
        words = new long[Math.ceilDiv(capacity, HASHES_PER_WORD)];
    }

    void addHash(long hash) {
        long mixed = HashCommon.murmurHash3(hash);
        words[getWordIndex(mixed)] |= computeMask(mixed);
        addedCount++;
    }

    boolean mayContain(long hash) {
        long mixed = HashCommon.murmurHash3(hash);
        return (~words[getWordIndex(mixed)] & computeMask(mixed)) == 0;
    }

    int getAddedCount() {
        return addedCount;
    }

    boolean isOverfull() {
        return addedCount > words.length * HASHES_PER_WORD;
    }

    long getByteCount() {
        return (long) Long.BYTES * words.length;
    }

    private int getWordIndex(long mixed) {
        return (int) Math.unsignedMultiplyHigh(mixed, words.length);
    }

    private static long computeMask(long mixed) {
        long mask = 0;
        for (int index = 0; index < BITS_PER_HASH; index++) {
            mask |= 1L << (mixed >>> (index * BIT_INDEX_BITS));
        }
        return mask;
    }
}
