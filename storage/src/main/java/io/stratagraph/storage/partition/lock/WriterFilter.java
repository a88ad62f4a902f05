package io.stratagraph.storage.partition.lock;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;

/**
 * A counting Bloom filter, with one hash function, of the keys that pending transactions write and of the {@link LockScope}s in
 * which they write them. A hot vertex nearly always has a pending write, but seldom one that concerns the query.
 */
final class WriterFilter {
    private static final int COUNTER_COUNT = 32_768;

    /** Has only the positive counters, which are few. */
    private final Int2IntOpenHashMap counters = new Int2IntOpenHashMap(256);

    /** Bit {@code i} is set while counter {@code i} is positive. Its 4 KiB stay in the processor's cache. */
    private final long[] bits = new long[COUNTER_COUNT / Long.SIZE];

    void countKey(int keyHash, int delta) {
        int index = keyHash & (COUNTER_COUNT - 1);
        long bit = 1L << (index % Long.SIZE);
        if (counters.addTo(index, delta) + delta > 0) {
            bits[index / Long.SIZE] |= bit;
        } else {
            counters.remove(index);
            bits[index / Long.SIZE] &= ~bit;
        }
    }

    void countScope(int keyHash, int kind, String name, int delta) {
        countKey(hashScope(keyHash, kind, name), delta);
    }

    boolean mayContainKey(int keyHash) {
        int index = keyHash & (COUNTER_COUNT - 1);
        return (bits[index / Long.SIZE] & (1L << (index % Long.SIZE))) != 0;
    }

    boolean mayContainScope(int keyHash, List<LockScope> scopes) {
        for (int index = 0; index < scopes.size(); index++) {
            LockScope scope = scopes.get(index);
            if (mayContainKey(hashScope(keyHash, scope.kind(), scope.name()))) {
                return true;
            }
        }
        return false;
    }

    private static int hashScope(int keyHash, int kind, String name) {
        return keyHash + HashCommon.mix(31 * name.hashCode() + kind);
    }
}
