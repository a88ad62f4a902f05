package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter of the neighbors in one long list, by their {@link ElementId#getHash}. All bits of a neighbor are in one word.
 * Not thread-safe.
 */
final class NeighborFilter {
    /** At its capacity, about 3% of the absent neighbors pass. */
    private static final int NEIGHBORS_PER_WORD = 8;

    private static final int BITS_PER_NEIGHBOR = 4;
    private static final int BIT_INDEX_BITS = 6;

    private final long[] words;
    private int addedCount;

    NeighborFilter(int capacity) {
        words = new long[Math.ceilDiv(capacity, NEIGHBORS_PER_WORD)];
    }

    void addNeighbor(long hash) {
        long mixed = HashCommon.murmurHash3(hash);
        words[getWordIndex(mixed)] |= computeMask(mixed);
        addedCount++;
    }

    boolean mayContain(long hash) {
        long mixed = HashCommon.murmurHash3(hash);
        return (~words[getWordIndex(mixed)] & computeMask(mixed)) == 0;
    }

    boolean isOverfull() {
        return addedCount > words.length * NEIGHBORS_PER_WORD;
    }

    long getByteCount() {
        return (long) Long.BYTES * words.length;
    }

    private int getWordIndex(long mixed) {
        return (int) Math.unsignedMultiplyHigh(mixed, words.length);
    }

    private static long computeMask(long mixed) {
        long mask = 0;
        for (int index = 0; index < BITS_PER_NEIGHBOR; index++) {
            mask |= 1L << (mixed >>> (index * BIT_INDEX_BITS));
        }
        return mask;
    }
}
