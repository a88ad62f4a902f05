package io.stratagraph.runtime.cache;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Estimates how often each hash was recorded recently, up to {@link #MAX_COUNT}: a count-min sketch of 2-bit counters with
 * conservative updates. The counters of a hash share one word. Calls take turns to halve a word, so none ages the whole table.
 */
public final class FrequencySketch {
    static final int MAX_COUNT = 3;

    private static final int HASH_COUNT = 4;
    private static final long LOW_COUNTER_BITS = 0x5555_5555_5555_5555L;

    /** A word of 32 counters takes this many hashes, on average, between two halvings. */
    private static final int CALLS_PER_AGED_WORD = 4;

    private final long[] words;
    private long callCount;

    public FrequencySketch(long capacityBytes) {
        words = new long[Math.clamp(capacityBytes / Long.BYTES, 1, 1 << 30)];
    }

    /** Records {@code hash} and returns its count. */
    public int incrementCount(long hash) {
        if (++callCount % CALLS_PER_AGED_WORD == 0) {
            int agedIndex = (int) (callCount / CALLS_PER_AGED_WORD % words.length);
            words[agedIndex] = (words[agedIndex] >>> 1) & LOW_COUNTER_BITS;
        }
        long mixedHash = HashCommon.murmurHash3(hash);
        int index = (int) Math.unsignedMultiplyHigh(mixedHash, words.length);
        long word = words[index];
        long count = MAX_COUNT;
        for (int number = 0; number < HASH_COUNT; number++) {
            count = Math.min(count, ((word >>> getShift(mixedHash, number)) & MAX_COUNT) + 1);
        }
        for (int number = 0; number < HASH_COUNT; number++) {
            int shift = getShift(mixedHash, number);
            word += Math.max(0, count - ((word >>> shift) & MAX_COUNT)) << shift;
        }
        words[index] = word;
        return (int) count;
    }

    private static int getShift(long mixedHash, int number) {
        return (int) (mixedHash >>> (number * Byte.SIZE)) & (Long.SIZE - 2);
    }
}
