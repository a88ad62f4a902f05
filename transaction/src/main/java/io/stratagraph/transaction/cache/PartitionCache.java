package io.stratagraph.transaction.cache;

import io.stratagraph.model.query.PropertyFilter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one partition that derive from change streams without a gap: all that the lanes share. Thread-safe; only the cache's loop writes.
 * A new epoch or a gap replaces the whole object, so one that a lane still holds stays right for its closed timestamp.
 */
final class PartitionCache {
    static final int NO_RANK = 0;

    final long epoch;
    final NameTable names;
    final EntryTable table;

    /** Raised only after the entries reflect every write that was locked before it was closed. */
    private volatile long closedTimestamp;

    /** The highest timestamp whose sync has ended, whether or not it was closed. */
    private volatile long syncedTimestamp;

    /** False while the last sync has not closed its timestamp, so that no read waits for the next. */
    private volatile boolean isAvailable;

    /** Indexed by token. */
    private volatile int[] ranks = new int[0];

    private volatile MatchSet[] matchSets = new MatchSet[0];

    PartitionCache(long epoch, NameTable names, long capacityBytes, ReadSections sections) {
        this.epoch = epoch;
        this.names = names;
        this.table = new EntryTable(capacityBytes, sections);
    }

    long getClosedTimestamp() {
        return closedTimestamp;
    }

    /** Returns whether a sync that has been requested for {@code timestamp} is still expected to close it. */
    boolean isClosing(long timestamp) {
        return closedTimestamp < timestamp && syncedTimestamp < timestamp && isAvailable;
    }

    /** Records the end of a sync at {@code timestamp}, which closed {@code newClosedTimestamp}, or 0 if it failed. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // One loop writes.
    void finishSync(long timestamp, long newClosedTimestamp) {
        closedTimestamp = Math.max(closedTimestamp, newClosedTimestamp);
        syncedTimestamp = Math.max(syncedTimestamp, timestamp);
        isAvailable = newClosedTimestamp >= timestamp;
    }

    /** Ends all waits, when the cache is discarded. */
    void close() {
        isAvailable = false;
    }

    /** Returns where the partition stores the list of {@code label} among those of a vertex, or {@link #NO_RANK}. */
    int getRank(int label) {
        int[] array = ranks;
        return label < array.length ? array[label] : NO_RANK;
    }

    @Nullable
    MatchSet findMatchSet(ReplicatedFilter filter) {
        for (MatchSet set : matchSets) {
            if (set.filter.equals(filter)) {
                return set;
            }
        }
        return null;
    }

    /** The caller must not modify the array. */
    MatchSet[] getMatchSets() {
        return matchSets;
    }

    List<PropertyFilter> listTests() {
        return Arrays.stream(matchSets).map(set -> set.filter.test).toList();
    }

    void setMatchSets(MatchSet[] newSets) {
        matchSets = newSets;
    }

    void setRanks(int[] newRanks) {
        ranks = newRanks;
    }
}
