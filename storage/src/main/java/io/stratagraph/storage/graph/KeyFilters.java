package io.stratagraph.storage.graph;

import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.SharedMemory;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * {@link BloomFilter}s of the rows and claims of one partition. They spare the load with which each new vertex and unique value is found to
 * be absent. A <b>segment</b> is a range of {@linkplain KeyLayout#getHeader headers}, and gets its filter from a scan after such a load. The
 * scans cost about as much as those loads; see journal/decisions/key-filters.md.
 *
 * <p>Invariant: a filter has the header of every key of its segment in the newest state.
 */
final class KeyFilters {
    private static final int SEGMENT_BITS = 8;
    private static final int SEGMENT_SHIFT = Integer.SIZE - SEGMENT_BITS;
    private static final int NO_SEGMENT = -1;

    /** Loading an absent key costs about as much as scanning this many keys. */
    private static final int KEYS_PER_LOAD = 128;

    /** The fixed cost of a scan, in keys. */
    private static final int KEYS_PER_SCAN = 4 * KEYS_PER_LOAD;

    /** The further cost of a scan whose filter finds no memory, which makes such scans rare. */
    private static final long FULL_MEMORY_KEY_COUNT = 100_000L * KEYS_PER_LOAD;

    private static final int MIN_SPARE_CAPACITY = 256;

    private final VersionedStore store;
    private final KeyLayout layout;
    private final SharedMemory memory;
    private final @Nullable BloomFilter[] filters = new BloomFilter[KeySpace.COUNT << SEGMENT_BITS];

    /** The keys that scans may visit now. A scan is charged when it ends. */
    private long keyCredit = -KEYS_PER_SCAN;

    private boolean isScanning;

    /** The segment that the running scan will give a filter, and the headers that were added to it since the scan's start. */
    private int scannedSegment = NO_SEGMENT;

    private final LongArrayList addedHeaders = new LongArrayList();

    KeyFilters(VersionedStore store, KeyLayout layout, SharedMemory memory) {
        this.store = store;
        this.layout = layout;
        this.memory = memory;
    }

    /** Returns true only if the newest state lacks {@code key}. */
    boolean excludesKey(Slice key) {
        long header = layout.getHeaderAt(key.array(), key.offset());
        BloomFilter filter = filters[getSegment(header)];
        return filter != null && !filter.mayContain(header);
    }

    /** Follows the creation of the row or claim {@code key}. */
    void addKey(byte[] key) {
        long header = layout.getHeader(key);
        int segment = getSegment(header);
        BloomFilter filter = filters[segment];
        if (filter != null) {
            filter.addHash(header);
            if (filter.isOverfull()) {
                removeFilter(segment);
            }
        } else if (segment == scannedSegment) {
            addedHeaders.add(header);
        }
    }

    /** Counts a load that did not find the row or claim {@code key}. */
    void recordAbsentKey(byte[] key) {
        int segment = getSegment(layout.getHeader(key));
        if (filters[segment] == null) {
            keyCredit += KEYS_PER_LOAD;
            if (keyCredit >= 0 && !isScanning) {
                startScan(segment);
            }
        }
    }

    /** Frees the filters, and discards the result of a running scan. */
    void removeFilters() {
        for (int segment = 0; segment < filters.length; segment++) {
            removeFilter(segment);
        }
        scannedSegment = NO_SEGMENT;
    }

    private void startScan(int segment) {
        long firstHeader = (long) segment << SEGMENT_SHIFT;
        KeyRange range = new KeyRange(
                layout.getUnitKey(firstHeader, Slice.EMPTY),
                (segment + 1) % (1 << SEGMENT_BITS) == 0
                        ? layout.getEndKey(KeySpace.fromOrdinal(segment >> SEGMENT_BITS))
                        : layout.getUnitKey(firstHeader + (1L << SEGMENT_SHIFT), Slice.EMPTY));
        isScanning = true;
        scannedSegment = segment;
        store.scanAsync(range, Long.MAX_VALUE, WorkClass.BACKGROUND, null, view -> scanKeys(view, range))
                .whenComplete((filter, _) -> finishScan(filter));
    }

    private BloomFilter scanKeys(StoreView view, KeyRange range) {
        LongArrayList headers = new LongArrayList();
        try (EntryCursor cursor = view.scan(range)) {
            while (cursor.next()) {
                headers.add(layout.getHeader(cursor.getKey()));
            }
        }
        BloomFilter filter = new BloomFilter(headers.size() * 3 / 2 + MIN_SPARE_CAPACITY);
        headers.forEach(filter::addHash);
        return filter;
    }

    /** {@code filter} is null if the scan failed. */
    private void finishScan(@Nullable BloomFilter filter) {
        keyCredit -= KEYS_PER_SCAN + (filter == null ? 0 : filter.getAddedCount());
        if (filter != null && scannedSegment != NO_SEGMENT) {
            if (memory.tryBorrow(filter.getByteCount())) {
                addedHeaders.forEach(filter::addHash);
                filters[scannedSegment] = filter;
            } else {
                keyCredit -= FULL_MEMORY_KEY_COUNT;
            }
        }
        isScanning = false;
        scannedSegment = NO_SEGMENT;
        addedHeaders.clear();
    }

    private void removeFilter(int segment) {
        BloomFilter filter = filters[segment];
        if (filter != null) {
            memory.returnBytes(filter.getByteCount());
            filters[segment] = null;
        }
    }

    private static int getSegment(long header) {
        return (int) (header >>> SEGMENT_SHIFT);
    }
}
