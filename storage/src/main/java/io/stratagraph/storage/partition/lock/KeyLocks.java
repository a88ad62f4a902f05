package io.stratagraph.storage.partition.lock;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The footprints of the pending transactions on one vertex or claim.
 *
 * <p>A hot vertex has thousands while a participant stalls, and a cost per request that grew with their number would
 * keep the leader overloaded afterwards. Beyond a few accesses they are therefore indexed by {@link LockScope}, and a request
 * visits only those that concern its own property keys and edge labels.
 */
final class KeyLocks {
    private static final int MAX_UNINDEXED_ACCESS_COUNT = 8;

    private final FootprintList all = new FootprintList();

    /** Has no empty list. */
    private @Nullable Map<LockScope, FootprintList> byScope;

    private int accessCount;

    /** The totals of {@link Footprint#getPropertyWriteBytes}; {@code removedWriteBytes <= addedWriteBytes}. */
    private long addedWriteBytes;

    private long removedWriteBytes;

    boolean isEmpty() {
        return all.isEmpty();
    }

    /** Returns the encoded size of the transactions that write properties of this vertex. */
    long getPropertyWriteBytes() {
        return addedWriteBytes - removedWriteBytes;
    }

    long getAddedWriteBytes() {
        return addedWriteBytes;
    }

    void add(Footprint footprint) {
        all.add(footprint);
        accessCount += footprint.getAccessCount();
        footprint.setLocks(this, removedWriteBytes);
        addedWriteBytes += footprint.getPropertyWriteBytes();
        if (byScope != null) {
            indexFootprint(byScope, footprint);
        }
    }

    void remove(Footprint footprint) {
        all.remove(footprint);
        accessCount -= footprint.getAccessCount();
        removedWriteBytes += footprint.getPropertyWriteBytes();
        if (byScope != null) {
            for (LockScope scope : footprint.getScopes()) {
                byScope.computeIfPresent(scope, (_, list) -> {
                    list.remove(footprint);
                    return list.isEmpty() ? null : list;
                });
            }
        }
    }

    /** Returns the newest footprint that conflicts with {@code requested}, or null. */
    @Nullable
    Footprint findConflict(Footprint requested) {
        if (accessCount <= MAX_UNINDEXED_ACCESS_COUNT || requested.writesKind(LockScope.EXISTENCE)) {
            return all.findNewest(Long.MAX_VALUE, requested::conflictsWith);
        }
        List<LockScope> scopes = new ArrayList<>();
        scopes.add(LockScope.EXISTENCE_WRITES);
        requested.getScopes().forEach(scope -> scopes.add(scope.getOpposite()));
        return findNewest(scopes, Long.MAX_VALUE, requested::conflictsWith);
    }

    /**
     * Returns the newest footprint that may be visible at {@code readTimestamp} and that {@code predicate} accepts, or null.
     * The predicate must reject every footprint outside {@code scopes}.
     */
    @Nullable
    Footprint findNewest(List<LockScope> scopes, long readTimestamp, Predicate<Footprint> predicate) {
        if (accessCount <= MAX_UNINDEXED_ACCESS_COUNT) {
            return all.findNewest(readTimestamp, predicate);
        }
        Footprint newest = null;
        for (LockScope scope : scopes) {
            FootprintList list = findList(scope);
            Footprint found = list == null ? null : list.findNewest(readTimestamp, predicate);
            if (found != null && (newest == null || found.getSequence() > newest.getSequence())) {
                newest = found;
            }
        }
        return newest;
    }

    /** Returns the footprints in {@code scope}, or null if there is none. */
    @Nullable
    FootprintList findList(LockScope scope) {
        if (byScope == null) {
            byScope = new HashMap<>();
            for (Footprint footprint : all.getFootprints()) {
                indexFootprint(byScope, footprint);
            }
        }
        return byScope.get(scope);
    }

    private static void indexFootprint(Map<LockScope, FootprintList> index, Footprint footprint) {
        for (LockScope scope : footprint.getScopes()) {
            index.computeIfAbsent(scope, _ -> new FootprintList()).add(footprint);
        }
    }
}
