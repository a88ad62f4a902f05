package io.stratagraph.storage.partition.lock;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The access sets of the pending transactions on one vertex or claim.
 *
 * <p>A hot vertex has thousands while a participant stalls, and a cost per request that grew with their number would
 * keep the leader overloaded afterwards. Beyond a few accesses they are therefore indexed by {@link LockScope}, and a request
 * visits only those that concern its own property keys and edge labels.
 */
final class KeyLocks {
    private static final int MAX_UNINDEXED_ACCESS_COUNT = 8;

    private final AccessSetList all = new AccessSetList();

    /** Has no empty list. */
    private @Nullable Map<LockScope, AccessSetList> byScope;

    private int accessCount;
    /** The access sets that are not {@linkplain AccessSet#isBlind blind}. */
    private int nonBlindCount;

    /** The totals of {@link AccessSet#getPropertyWriteBytes}; {@code removedWriteBytes <= addedWriteBytes}. */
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

    void add(AccessSet accessSet) {
        all.add(accessSet);
        accessCount += accessSet.getAccessCount();
        nonBlindCount += accessSet.isBlind() ? 0 : 1;
        accessSet.setLocks(this, removedWriteBytes);
        addedWriteBytes += accessSet.getPropertyWriteBytes();
        if (byScope != null) {
            indexAccessSet(byScope, accessSet);
        }
    }

    void remove(AccessSet accessSet) {
        all.remove(accessSet);
        accessCount -= accessSet.getAccessCount();
        nonBlindCount -= accessSet.isBlind() ? 0 : 1;
        removedWriteBytes += accessSet.getPropertyWriteBytes();
        if (byScope != null) {
            for (LockScope scope : accessSet.getScopes()) {
                byScope.computeIfPresent(scope, (_, list) -> {
                    list.remove(accessSet);
                    return list.isEmpty() ? null : list;
                });
            }
        }
    }

    /** Returns the newest access set that conflicts with {@code requested}, or null. */
    @Nullable
    AccessSet findConflict(AccessSet requested) {
        if (nonBlindCount == 0 && requested.isBlind()) {
            return null;
        }
        if (accessCount <= MAX_UNINDEXED_ACCESS_COUNT || requested.writesKind(LockScope.EXISTENCE)) {
            return all.findNewest(Long.MAX_VALUE, requested::conflictsWith);
        }
        List<LockScope> scopes = new ArrayList<>();
        scopes.add(LockScope.EXISTENCE_WRITES);
        requested.getScopes().forEach(scope -> scopes.add(scope.getOpposite()));
        return findNewest(scopes, Long.MAX_VALUE, requested::conflictsWith);
    }

    /**
     * Returns the newest access set that may be visible at {@code readTimestamp} and that {@code predicate} accepts, or null.
     * The predicate must reject every access set outside {@code scopes}.
     */
    @Nullable
    AccessSet findNewest(List<LockScope> scopes, long readTimestamp, Predicate<AccessSet> predicate) {
        if (accessCount <= MAX_UNINDEXED_ACCESS_COUNT) {
            return all.findNewest(readTimestamp, predicate);
        }
        AccessSet newest = null;
        for (LockScope scope : scopes) {
            AccessSetList list = findList(scope);
            AccessSet found = list == null ? null : list.findNewest(readTimestamp, predicate);
            if (found != null && (newest == null || found.getSequence() > newest.getSequence())) {
                newest = found;
            }
        }
        return newest;
    }

    /** Returns the access sets in {@code scope}, or null if there is none. */
    @Nullable
    AccessSetList findList(LockScope scope) {
        if (byScope == null) {
            byScope = new HashMap<>();
            for (AccessSet accessSet : all.getAccessSets()) {
                indexAccessSet(byScope, accessSet);
            }
        }
        return byScope.get(scope);
    }

    private static void indexAccessSet(Map<LockScope, AccessSetList> index, AccessSet accessSet) {
        for (LockScope scope : accessSet.getScopes()) {
            index.computeIfAbsent(scope, _ -> new AccessSetList()).add(accessSet);
        }
    }
}
