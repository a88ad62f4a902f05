package io.stratagraph.storage.graph;

import io.stratagraph.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * The read cache of one loop: a main {@link CacheRing} that, once full, admits only keys that it has repeatedly lacked, so a
 * traversal of cold vertices evicts nothing from it. Other loaded keys go to a small probation ring. It serves the look-ups that
 * closely follow a load, such as those of a commit.
 *
 * <p>A hit in the main ring is not counted, and so costs nothing extra. Invariant: a key is in at most one ring.
 */
final class ReadCache {

    private static final int CAPACITY_PER_PROBATION_BYTE = 48;
    private static final int CAPACITY_PER_SKETCH_BYTE = 48;
    private static final long MAX_PROBATION_BYTES = 16 << 20;

    private final CacheRing main;
    private final CacheRing probation;
    private final FrequencySketch misses;

    ReadCache(EventLoop loop, long capacityBytes) {
        long probationBytes = Math.min(MAX_PROBATION_BYTES, capacityBytes / CAPACITY_PER_PROBATION_BYTE);
        long sketchBytes = capacityBytes / CAPACITY_PER_SKETCH_BYTE;
        main = new CacheRing(loop, capacityBytes - probationBytes - sketchBytes);
        probation = new CacheRing(loop, probationBytes);
        misses = new FrequencySketch(sketchBytes);
    }

    /** Returns the ring that holds nearly all entries, for batched look-ups and for its fill level. */
    CacheRing getMainRing() {
        return main;
    }

    @Nullable
    Slice get(int namespace, long hash, Slice key) {
        Slice value = main.get(namespace, hash, key);
        return value != null || !main.hasEvicted() ? value : probation.get(namespace, hash, key);
    }

    /** Like {@link #get}, for a client's read, which counts toward admission. */
    @Nullable
    Slice getAndRecordUse(int namespace, long hash, Slice key) {
        Slice value = main.get(namespace, hash, key);
        if (value != null) {
            return value;
        }
        value = probation.get(namespace, hash, key);
        if (value != null && recordUse(namespace, hash)) {
            probation.remove(namespace, hash, key);
            main.put(namespace, hash, key, value);
        }
        return value;
    }

    /** Adds a key that has missed, unless it is cached. */
    void offer(int namespace, long hash, Slice key, Slice value) {
        if (findRing(namespace, hash, key) == null) {
            boolean isAdmitted = !main.hasEvicted() || recordUse(namespace, hash);
            (isAdmitted ? main : probation).put(namespace, hash, key, value);
        }
    }

    /** Changes the value of {@code key} if it is cached. A null {@code value} removes it. */
    void replace(int namespace, long hash, Slice key, @Nullable Slice value) {
        CacheRing ring = findRing(namespace, hash, key);
        if (ring != null && value != null) {
            ring.put(namespace, hash, key, value);
        } else if (ring != null) {
            ring.remove(namespace, hash, key);
        }
    }

    /** Returns whether the key is now used often enough for the main ring. */
    private boolean recordUse(int namespace, long hash) {
        return misses.incrementCount(CacheRing.mixHash(namespace, hash)) == FrequencySketch.MAX_COUNT;
    }

    private @Nullable CacheRing findRing(int namespace, long hash, Slice key) {
        if (main.contains(namespace, hash, key)) {
            return main;
        }
        return main.hasEvicted() && probation.contains(namespace, hash, key) ? probation : null;
    }
}
