package io.stratagraph.transaction.cache;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Predicate;

/**
 * The immutable state of an entry: a value at {@code baseTimestamp}, and the changes that the stream has delivered for it.
 *
 * <p>Invariant of a ready entry: each write to its key that has been locked is in {@code base}, is among {@code changes}, has aborted,
 * has a label that the entry lacks, lies past the end of a truncated list, or has an excluded scope. No committed change is at or below
 * {@code baseTimestamp}.
 *
 * @param baseTimestamp {@link #FILLING} or {@link #DECLINED} unless the entry is ready
 * @param base a {@link CachedRow} or {@link CachedLists}. While the entry is filling, it has the labels of the fill without edges
 * @param changes first the committed ones in the order of their versions, and then the others in the order of their locks
 * @param values the value after each committed change. Snapshots trail the commits, so a reader would otherwise apply them again
 */
record CacheEntry(long baseTimestamp, byte[] base, Change[] changes, byte[][] values) {
    /** The entry collects changes until its base has been read. */
    static final long FILLING = Long.MAX_VALUE;

    /** The entry keeps a value that is too large, or changes too often, from being filled again and again. */
    static final long DECLINED = Long.MAX_VALUE - 1;

    private static final Change[] NO_CHANGES = new Change[0];
    private static final byte[][] NO_VALUES = new byte[0][];

    static CacheEntry ofValue(long timestamp, byte[] value) {
        return new CacheEntry(timestamp, value, NO_CHANGES, NO_VALUES);
    }

    /** An entry that is not ready has a {@code baseTimestamp} above every snapshot. */
    static boolean servesSnapshot(long baseTimestamp, long timestamp) {
        return baseTimestamp <= timestamp;
    }

    boolean isReady() {
        return baseTimestamp < DECLINED;
    }

    boolean isPackable() {
        return changes.length == 0 && baseTimestamp != FILLING;
    }

    /** Returns whether a pending change that {@code affectsResult} accepts may be part of the snapshot at {@code timestamp}. */
    boolean hasBlockingChange(long timestamp, Predicate<Change> affectsResult) {
        for (int index = values.length; index < changes.length; index++) {
            if (changes[index].timestamp() <= timestamp && affectsResult.test(changes[index])) {
                return true;
            }
        }
        return false;
    }

    /** Returns the base after the changes that have committed through {@code timestamp}. */
    byte[] getValue(long timestamp) {
        int count = countCommits(timestamp);
        return count == 0 ? base : values[count - 1];
    }

    int countValueBytes() {
        int byteCount = base.length;
        for (byte[] value : values) {
            byteCount += value.length;
        }
        return byteCount;
    }

    /** Returns the highest commit timestamp of a change, or 0. */
    long findLastCommit() {
        return values.length == 0 ? 0 : changes[values.length - 1].timestamp();
    }

    boolean hasPendingChange(long transactionId) {
        return Arrays.stream(changes).anyMatch(change -> isPendingChange(change, transactionId));
    }

    boolean isExcluded(int scope) {
        for (int index = values.length; index < changes.length; index++) {
            if (changes[index].isExclusion() && changes[index].scope() == scope) {
                return true;
            }
        }
        return false;
    }

    int countChanges(int scope) {
        int count = 0;
        for (Change change : changes) {
            count += change.scope() == scope ? 1 : 0;
        }
        return count;
    }

    /** Returns the scope with the most changes. There must be a change. */
    int findBusiestScope() {
        return Arrays.stream(changes)
                .map(Change::scope)
                .distinct()
                .max(Comparator.comparingInt(this::countChanges))
                .orElseThrow();
    }

    CacheEntry withPendingChange(Change change) {
        Change[] extended = Arrays.copyOf(changes, changes.length + 1);
        extended[changes.length] = change;
        return new CacheEntry(baseTimestamp, base, extended, values);
    }

    /** Records the commit of a transaction, and drops its changes if the base includes them. */
    CacheEntry withCommit(long transactionId, long commitTimestamp, CacheOptions options) {
        if (isReady() && commitTimestamp <= baseTimestamp) {
            return withoutPendingChanges(transactionId);
        }
        Change[] sorted = changes.clone();
        int count = values.length;
        int keptCount = count;
        for (int index = values.length; index < sorted.length; index++) {
            if (isPendingChange(sorted[index], transactionId)) {
                Change committed = sorted[index].withCommit(commitTimestamp);
                int position = count++;
                while (position > 0 && committed.precedes(sorted[position - 1])) {
                    position--;
                }
                keptCount = Math.min(keptCount, position);
                System.arraycopy(sorted, position, sorted, position + 1, index - position);
                sorted[position] = committed;
            }
        }
        return new CacheEntry(baseTimestamp, base, sorted, Arrays.copyOf(values, count))
                .applyChanges(keptCount, options);
    }

    CacheEntry withoutPendingChanges(long transactionId) {
        Change[] remaining = removeChanges(change -> isPendingChange(change, transactionId));
        return new CacheEntry(baseTimestamp, base, remaining, values);
    }

    /** Returns the entry with another base, and without the changes that {@code isRemoved} accepts. */
    CacheEntry withBase(long timestamp, byte[] newBase, Predicate<Change> isRemoved, CacheOptions options) {
        Change[] remaining = removeChanges(isRemoved);
        int count = 0;
        while (count < remaining.length && remaining[count].isCommitted()) {
            count++;
        }
        return new CacheEntry(timestamp, newBase, remaining, new byte[count][]).applyChanges(0, options);
    }

    /** Merges the changes through {@code horizon}, which must be closed, that no pending one can precede. */
    CacheEntry mergeChanges(long horizon) {
        int count = isReady() ? countCommits(Math.min(horizon, findFirstPending() - 1)) : 0;
        if (count == 0) {
            return this;
        }
        long timestamp = changes[count - 1].timestamp();
        Change[] remaining = count == changes.length ? NO_CHANGES : Arrays.copyOfRange(changes, count, changes.length);
        byte[][] laterValues = count == values.length ? NO_VALUES : Arrays.copyOfRange(values, count, values.length);
        return new CacheEntry(timestamp, values[count - 1], remaining, laterValues);
    }

    private int countCommits(long maxTimestamp) {
        int count = values.length;
        while (count > 0 && changes[count - 1].timestamp() > maxTimestamp) {
            count--;
        }
        return count;
    }

    /** Returns the lowest timestamp at which a pending change may commit, or {@link Long#MAX_VALUE}. */
    private long findFirstPending() {
        long firstPending = Long.MAX_VALUE;
        for (int index = values.length; index < changes.length; index++) {
            if (!changes[index].isExclusion()) {
                firstPending = Math.min(firstPending, changes[index].timestamp());
            }
        }
        return firstPending;
    }

    private Change[] removeChanges(Predicate<Change> isRemoved) {
        Change[] remaining = new Change[changes.length];
        int count = 0;
        for (Change change : changes) {
            if (!isRemoved.test(change)) {
                remaining[count++] = change;
            }
        }
        return count == 0 ? NO_CHANGES : Arrays.copyOf(remaining, count);
    }

    private static boolean isPendingChange(Change change, long transactionId) {
        return change.transactionId() == transactionId && !change.isCommitted() && !change.isExclusion();
    }

    /** Sets the values from {@code start} on, before the entry is published. */
    private CacheEntry applyChanges(int start, CacheOptions options) {
        for (int index = start; index < values.length; index++) {
            byte[] previous = index == 0 ? base : values[index - 1];
            values[index] = isReady() ? changes[index].applyTo(previous, options) : previous;
        }
        return this;
    }
}
