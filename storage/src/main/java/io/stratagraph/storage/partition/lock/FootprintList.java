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

/** Footprints on one key, oldest first. Invariant: {@code sequence} increases and {@code minCommitTimestamp} never decreases. */
final class FootprintList {
    private static final Comparator<Footprint> SEQUENCE_ORDER = Comparator.comparingLong(Footprint::getSequence);

    /** A read that meets this many later writes before its limit waits for the newest visible write instead. */
    private static final int MAX_SKIPPED_COUNT = 32;

    private record KeyedFootprint(byte[] lowestEdgeKey, Footprint footprint) implements Comparable<KeyedFootprint> {
        @Override
        public int compareTo(KeyedFootprint other) {
            int comparison = Arrays.compareUnsigned(lowestEdgeKey, other.lowestEdgeKey);
            return comparison != 0 ? comparison : SEQUENCE_ORDER.compare(footprint, other.footprint);
        }
    }

    /** The same entries twice: {@code byAge} corresponds to a prefix of {@link #footprints}. */
    private record EdgeIndex(long schemaVersion, List<KeyedFootprint> byAge, NavigableSet<KeyedFootprint> byKey) {}

    private final List<Footprint> footprints = new ArrayList<>(2);

    /** Built and extended by limited reads, so that writes alone compute no edge key. */
    private @Nullable EdgeIndex edgeIndex;

    boolean isEmpty() {
        return footprints.isEmpty();
    }

    List<Footprint> getFootprints() {
        return footprints;
    }

    void add(Footprint footprint) {
        footprints.add(footprint);
    }

    void remove(Footprint footprint) {
        int index = Collections.binarySearch(footprints, footprint, SEQUENCE_ORDER);
        footprints.remove(index);
        if (edgeIndex != null && index < edgeIndex.byAge.size()) {
            edgeIndex.byKey.remove(edgeIndex.byAge.remove(index));
        }
    }

    /** Returns the newest footprint that may be visible at {@code readTimestamp} and that {@code predicate} accepts, or null. */
    @Nullable
    Footprint findNewest(long readTimestamp, Predicate<Footprint> predicate) {
        for (int index = countVisible(readTimestamp) - 1; index >= 0; index--) {
            if (predicate.test(footprints.get(index))) {
                return footprints.get(index);
            }
        }
        return null;
    }

    /** Like {@link #findNewest}, for any footprint that may write an edge at or below {@code limitKey}. */
    @Nullable
    Footprint findEdgeWriter(
            LockScope scope,
            byte[] limitKey,
            long readTimestamp,
            EdgeKeySource edgeKeys,
            Predicate<Footprint> predicate) {
        int skippedCount = 0;
        for (KeyedFootprint entry : sortByEdgeKey(scope, edgeKeys)) {
            if (Arrays.compareUnsigned(entry.lowestEdgeKey, limitKey) > 0) {
                break;
            }
            if (entry.footprint.getMinCommitTimestamp() <= readTimestamp && predicate.test(entry.footprint)) {
                return entry.footprint;
            }
            if (++skippedCount == MAX_SKIPPED_COUNT) {
                return findNewest(readTimestamp, predicate);
            }
        }
        return null;
    }

    private NavigableSet<KeyedFootprint> sortByEdgeKey(LockScope scope, EdgeKeySource edgeKeys) {
        if (edgeIndex == null || edgeIndex.schemaVersion != edgeKeys.getSchemaVersion()) {
            edgeIndex = new EdgeIndex(edgeKeys.getSchemaVersion(), new ArrayList<>(), new TreeSet<>());
        }
        for (int index = edgeIndex.byAge.size(); index < footprints.size(); index++) {
            Footprint footprint = footprints.get(index);
            KeyedFootprint entry = new KeyedFootprint(footprint.findLowestEdgeKey(scope, edgeKeys), footprint);
            edgeIndex.byAge.add(entry);
            edgeIndex.byKey.add(entry);
        }
        return edgeIndex.byKey;
    }

    private int countVisible(long readTimestamp) {
        int low = 0;
        for (int high = footprints.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (footprints.get(middle).getMinCommitTimestamp() <= readTimestamp) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
