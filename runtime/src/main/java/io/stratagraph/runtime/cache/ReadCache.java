package io.stratagraph.runtime.cache;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.cache.CacheTable.Insertion;
import org.jspecify.annotations.Nullable;

/**
 * The read cache of one loop. Its main part evicts only for keys that it has repeatedly lacked, so a traversal of cold vertices
 * evicts nothing from it. Other loaded keys go to a small probation part. That serves the look-ups that closely follow a load,
 * such as those of a commit.
 *
 * <p>Invariant: a key is in at most one part.
 */
public final class ReadCache {
    private static final int CAPACITY_PER_PROBATION_BYTE = 64;
    private static final int CAPACITY_PER_SKETCH_BYTE = 64;
    private static final long MAX_PROBATION_BYTES = 16 << 20;
    /** A value up to this length is admitted on its second recent use, and a longer one, which evicts more, on its third. */
    private static final int MAX_SHORT_VALUE_BYTES = 128;

    private final ChunkedCache main;
    private final ChunkedCache probation;
    private final FrequencySketch misses;

    public ReadCache(EventLoop loop, long capacityBytes) {
        long probationBytes = Math.min(MAX_PROBATION_BYTES, capacityBytes / CAPACITY_PER_PROBATION_BYTE);
        long sketchBytes = capacityBytes / CAPACITY_PER_SKETCH_BYTE;
        main = new ChunkedCache(loop, capacityBytes - probationBytes - sketchBytes);
        probation = new ChunkedCache(loop, probationBytes);
        misses = new FrequencySketch(sketchBytes);
    }

    /** Returns the table that holds nearly all entries; see {@link ChunkedCache#getTable}. */
    public CacheTable getMainTable() {
        return main.getTable();
    }

    /** See {@link ChunkedCache#get}. */
    @Nullable
    public Slice get(int namespace, Slice key, boolean isUse) {
        Slice value = main.get(namespace, key, isUse);
        return value != null || isProbationEmpty() ? value : probation.get(namespace, key, false);
    }

    /** Like {@link #get}, for a client's read, which counts toward admission. */
    @Nullable
    public Slice getAndRecordUse(int namespace, Slice key) {
        Slice value = main.get(namespace, key, true);
        if (value != null || isProbationEmpty()) {
            return value;
        }
        value = probation.get(namespace, key, false);
        if (value != null && recordMiss(namespace, key, value)) {
            value = Slice.of(value.toByteArray());
            probation.remove(namespace, key);
            main.put(namespace, key, value, Insertion.EVICTING);
        }
        return value;
    }

    /** Adds a key that has missed, unless it is cached. */
    public void offer(int namespace, Slice key, Slice value) {
        if (!offerIfFree(namespace, key, value, Insertion.IF_FREE)) {
            (recordMiss(namespace, key, value) ? main : probation).put(namespace, key, value, Insertion.EVICTING);
        }
    }

    /** Adds a key unless it is cached. Returns false instead if {@code insertion} refuses it. */
    public boolean offerIfFree(int namespace, Slice key, Slice value, Insertion insertion) {
        return findPart(namespace, key) != null || main.put(namespace, key, value, insertion);
    }

    /** Changes the value of {@code key} if it is cached. A null {@code value} removes it. */
    public void replace(int namespace, Slice key, @Nullable Slice value) {
        ChunkedCache part = findPart(namespace, key);
        if (part != null && value != null) {
            part.put(namespace, key, value, Insertion.EVICTING);
        } else if (part != null) {
            part.remove(namespace, key);
        }
    }

    /** Returns whether the key is now used often enough to evict from the main part. */
    private boolean recordMiss(int namespace, Slice key, Slice value) {
        int count = misses.incrementCount(CacheTable.computeHash(namespace, key.array(), key.offset(), key.length()));
        return count >= (value.length() <= MAX_SHORT_VALUE_BYTES ? 2 : FrequencySketch.MAX_COUNT);
    }

    private @Nullable ChunkedCache findPart(int namespace, Slice key) {
        if (main.contains(namespace, key)) {
            return main;
        }
        return !isProbationEmpty() && probation.contains(namespace, key) ? probation : null;
    }

    private boolean isProbationEmpty() {
        return probation.getTable().getUsedBytes() == 0;
    }
}
