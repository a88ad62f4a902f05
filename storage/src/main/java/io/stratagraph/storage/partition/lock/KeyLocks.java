package io.stratagraph.storage.partition.lock;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The footprints of the pending transactions on one vertex or claim.
 *
 * <p>A hot vertex has thousands while a participant stalls, and a cost per request that grew with their number would
 * keep the leader overloaded afterwards. Counts by kind therefore answer the usual request without visiting them.
 *
 * <p>Invariant: {@code minCommitTimestamp} never decreases from {@code oldest} to {@code newest}.
 */
final class KeyLocks {
    /** The count of each write kind, and then of each read kind. */
    private final int[] kindCounts = new int[2 * Footprint.KIND_COUNT];

    /** Bit {@code i} is set while {@code kindCounts[i] > 0}. */
    private int heldKinds;

    private @Nullable Footprint oldest;
    private @Nullable Footprint newest;

    boolean isEmpty() {
        return oldest == null;
    }

    void add(Footprint footprint) {
        footprint.older = newest;
        if (newest == null) {
            oldest = footprint;
        } else {
            newest.newer = footprint;
        }
        newest = footprint;
        countKinds(footprint, 1);
    }

    void remove(Footprint footprint) {
        if (footprint.older == null) {
            oldest = footprint.newer;
        } else {
            footprint.older.newer = footprint.newer;
        }
        if (footprint.newer == null) {
            newest = footprint.older;
        } else {
            footprint.newer.older = footprint.older;
        }
        countKinds(footprint, -1);
    }

    /** Returns the newest footprint that conflicts with {@code requested}, or null. */
    @Nullable
    Footprint findConflict(Footprint requested) {
        int conflictingKinds = requested.getReadKinds() | requested.getWriteKinds() << Footprint.KIND_COUNT;
        return (heldKinds & conflictingKinds) == 0 ? null : findFrom(newest, requested::conflictsWith);
    }

    /** Returns the newest footprint that may be visible at {@code readTimestamp} and {@code changesResult}, or null. */
    @Nullable
    Footprint findWriter(int readKinds, long readTimestamp, Predicate<Footprint> changesResult) {
        return (heldKinds & readKinds) == 0 ? null : findFrom(findNewestVisible(readTimestamp), changesResult);
    }

    /** Searches from both ends: the result is near the newest for a new read, and near the oldest for a resumed one. */
    private @Nullable Footprint findNewestVisible(long readTimestamp) {
        for (Footprint high = newest, low = oldest; high != null && low != null; high = high.older, low = low.newer) {
            if (high.getOwner().mayBeVisibleAt(readTimestamp)) {
                return high;
            }
            if (!low.getOwner().mayBeVisibleAt(readTimestamp)) {
                return low.older;
            }
        }
        return null;
    }

    private static @Nullable Footprint findFrom(@Nullable Footprint start, Predicate<Footprint> predicate) {
        Footprint footprint = start;
        while (footprint != null && !predicate.test(footprint)) {
            footprint = footprint.older;
        }
        return footprint;
    }

    private void countKinds(Footprint footprint, int delta) {
        int kinds = footprint.getWriteKinds() | footprint.getReadKinds() << Footprint.KIND_COUNT;
        for (; kinds != 0; kinds &= kinds - 1) {
            int kind = Integer.numberOfTrailingZeros(kinds);
            kindCounts[kind] += delta;
            heldKinds = kindCounts[kind] > 0 ? heldKinds | 1 << kind : heldKinds & ~(1 << kind);
        }
    }
}
