package io.stratagraph.runtime.cache;

import java.util.Arrays;

/**
 * Brings entries of many {@link CacheTable}s into the processor's cache, so that the memory latencies of their look-ups overlap. Unlike
 * {@link CacheTable#probe} it takes no lock while other threads change the tables: it discards what it reads, and every position that
 * it derives lies within the bucket. An instance belongs to one thread.
 */
public final class CachePrefetcher {
    /** The lines of a batch fit the first-level cache. */
    public static final int MAX_KEY_COUNT = 96;

    private static final int CACHE_LINE_BYTES = 64;

    private final CacheTable[] tables = new CacheTable[MAX_KEY_COUNT];
    private final long[] hashes = new long[MAX_KEY_COUNT];
    private final int[] bucketIds = new int[MAX_KEY_COUNT];
    private int keyCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long checksum;

    /** Adds a key to the batch, after loading that if it is full. */
    public void addKey(CacheTable table, int namespace, byte[] key, int keyOffset, int keyLength) {
        if (keyCount == MAX_KEY_COUNT) {
            loadEntries();
        }
        tables[keyCount] = table;
        hashes[keyCount++] = CacheTable.computeHash(namespace, key, keyOffset, keyLength);
    }

    /** Loads the bucket ids of the batch, then the tags, and then the entries. Empties the batch. */
    public void loadEntries() {
        for (int key = 0; key < keyCount; key++) {
            bucketIds[key] = tables[key].getBucketId(hashes[key]);
        }
        long sum = 0;
        for (int key = 0; key < keyCount; key++) {
            CacheBucket bucket = tables[key].getBucketById(bucketIds[key]);
            // Another thread may have published the id before the bucket's array.
            if (bucket.array() != null) {
                sum += bucket.array()[bucket.start()] + bucket.array()[bucket.start() + CACHE_LINE_BYTES];
            }
        }
        for (int key = 0; key < keyCount; key++) {
            CacheBucket bucket = tables[key].getBucketById(bucketIds[key]);
            long matches = bucket.array() == null ? 0 : bucket.matchTag((int) hashes[key], 0);
            if (matches != 0) {
                int position = bucket.getEntryStart(CacheBucket.getFirstMatch(matches));
                int lastPosition = bucket.start() + CacheBucket.LENGTH - 1;
                sum += bucket.array()[Math.min(position, lastPosition)]
                        + bucket.array()[Math.min(position + CACHE_LINE_BYTES, lastPosition)];
            }
        }
        checksum = sum;
        // A discarded table must not stay reachable.
        Arrays.fill(tables, 0, keyCount, null);
        keyCount = 0;
    }
}
