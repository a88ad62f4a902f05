package io.stratagraph.transaction.cache;

import org.jspecify.annotations.Nullable;

/**
 * Locates a batch of keys in {@link EntryTable}s. A look-up needs two loads from main memory, the second of which depends on the first.
 * Each gets a loop of a few instructions over the whole batch, in which the processor overlaps them.
 */
final class TableProbe {
    static final int MAX_KEY_COUNT = 64;

    private static final int CACHE_LINE_BYTES = 64;

    /** After {@link #locateKeys}, the location of each key. */
    final int[] locations;

    /** After {@link #locateKeys}, the {@link EntryLog#peekSegment} of each positive location. */
    final byte[] @Nullable [] segments;

    private final @Nullable EntryTable[] tables;
    private final int[] tags;
    private final long[] @Nullable [] indexWords;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private long checksum;

    TableProbe(int capacity) {
        locations = new int[capacity];
        segments = new byte[capacity][];
        tables = new EntryTable[capacity];
        tags = new int[capacity];
        indexWords = new long[capacity][];
    }

    /** A key without a table gets no location. Any other gets one that is no older than this call. */
    void setKey(int key, @Nullable EntryTable table, int tag) {
        tables[key] = table;
        tags[key] = tag;
        indexWords[key] = table == null ? null : table.getIndexWords();
    }

    int getTag(int key) {
        return tags[key];
    }

    /** Locates the first {@code count} keys, and loads the start of their packed entries. */
    void locateKeys(int count) {
        long sum = 0;
        for (int key = 0; key < count; key++) {
            long[] words = indexWords[key];
            sum += words == null ? 0 : words[EntryIndex.getHome(words, tags[key])];
        }
        for (int key = 0; key < count; key++) {
            long[] words = indexWords[key];
            EntryTable table = tables[key];
            int location = words == null ? EntryIndex.NO_LOCATION : EntryIndex.findLocation(words, tags[key]);
            locations[key] = location;
            segments[key] = location > 0 && table != null ? table.peekSegment(location) : null;
        }
        for (int key = 0; key < count; key++) {
            byte[] segment = segments[key];
            if (segment != null) {
                int entry = Math.min(EntryLog.getOffset(locations[key]), segment.length - 1);
                sum += segment[entry]
                        + segment[Math.min(entry + CACHE_LINE_BYTES, segment.length - 1)]
                        + segment[Math.min(entry + 2 * CACHE_LINE_BYTES, segment.length - 1)];
            }
        }
        checksum = sum;
    }
}
