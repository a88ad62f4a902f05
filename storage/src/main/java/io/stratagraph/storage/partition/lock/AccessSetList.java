package io.stratagraph.storage.partition.lock;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** AccessSets on one key, oldest first. Invariant: {@code sequence} increases and {@code minCommitTimestamp} never decreases. */
final class AccessSetList {
    private static final Comparator<AccessSet> SEQUENCE_ORDER = Comparator.comparingLong(AccessSet::getSequence);

    /** A read that meets this many later writes before its limit waits for the newest visible write instead. */
    private static final int MAX_SKIPPED_COUNT = 32;

    private record KeyedAccessSet(byte[] lowestEdgeKey, AccessSet accessSet) implements Comparable<KeyedAccessSet> {
        @Override
        public int compareTo(KeyedAccessSet other) {
            int comparison = Arrays.compareUnsigned(lowestEdgeKey, other.lowestEdgeKey);
            return comparison != 0 ? comparison : SEQUENCE_ORDER.compare(accessSet, other.accessSet);
        }
    }

    /** The same entries twice: {@code byAge} corresponds to a prefix of {@link #accessSets}. */
    private record EdgeIndex(long schemaVersion, List<KeyedAccessSet> byAge, NavigableSet<KeyedAccessSet> byKey) {}

    private final List<AccessSet> accessSets = new ArrayList<>(2);

    /** Built and extended by limited reads, so that writes alone compute no edge key. */
    private @Nullable EdgeIndex edgeIndex;

    boolean isEmpty() {
        return accessSets.isEmpty();
    }

    List<AccessSet> getAccessSets() {
        return accessSets;
    }

    void add(AccessSet accessSet) {
        accessSets.add(accessSet);
    }

    void remove(AccessSet accessSet) {
        // Transactions mostly end in the order in which they began.
        int index = accessSets.getFirst().equals(accessSet)
                ? 0
                : Collections.binarySearch(accessSets, accessSet, SEQUENCE_ORDER);
        accessSets.remove(index);
        if (edgeIndex != null && index < edgeIndex.byAge.size()) {
            edgeIndex.byKey.remove(edgeIndex.byAge.remove(index));
        }
    }

    /** Returns the newest access set that may be visible at {@code readTimestamp} and that {@code predicate} accepts, or null. */
    @Nullable
    AccessSet findNewest(long readTimestamp, Predicate<AccessSet> predicate) {
        for (int index = countVisible(readTimestamp) - 1; index >= 0; index--) {
            if (predicate.test(accessSets.get(index))) {
                return accessSets.get(index);
            }
        }
        return null;
    }

    /** Like {@link #findNewest}, for any access set that may write an edge at or below {@code limitKey}. */
    @Nullable
    AccessSet findEdgeWriter(
            LockScope scope,
            byte[] limitKey,
            long readTimestamp,
            EdgeKeySource edgeKeys,
            Predicate<AccessSet> predicate) {
        int skippedCount = 0;
        for (KeyedAccessSet entry : sortByEdgeKey(scope, edgeKeys)) {
            if (Arrays.compareUnsigned(entry.lowestEdgeKey, limitKey) > 0) {
                break;
            }
            if (entry.accessSet.getMinCommitTimestamp() <= readTimestamp && predicate.test(entry.accessSet)) {
                return entry.accessSet;
            }
            if (++skippedCount == MAX_SKIPPED_COUNT) {
                return findNewest(readTimestamp, predicate);
            }
        }
        return null;
    }

    private NavigableSet<KeyedAccessSet> sortByEdgeKey(LockScope scope, EdgeKeySource edgeKeys) {
        if (edgeIndex == null || edgeIndex.schemaVersion != edgeKeys.getSchemaVersion()) {
            edgeIndex = new EdgeIndex(edgeKeys.getSchemaVersion(), new ArrayList<>(), new TreeSet<>());
        }
        for (int index = edgeIndex.byAge.size(); index < accessSets.size(); index++) {
            AccessSet accessSet = accessSets.get(index);
            KeyedAccessSet entry = new KeyedAccessSet(accessSet.findLowestEdgeKey(scope, edgeKeys), accessSet);
            edgeIndex.byAge.add(entry);
            edgeIndex.byKey.add(entry);
        }
        return edgeIndex.byKey;
    }

    private int countVisible(long readTimestamp) {
        int low = 0;
        for (int high = accessSets.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (accessSets.get(middle).getMinCommitTimestamp() <= readTimestamp) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
