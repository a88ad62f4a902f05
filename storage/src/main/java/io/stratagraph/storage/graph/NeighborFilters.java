package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Timestamps;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * {@link BloomFilter}s of the neighbors in long lists of one partition. They spare the seek with which {@code mergeE} finds that a long list lacks a neighbor.
 * A list gets one when its seeks have cost about as much as scanning it; see journal/decisions/neighbor-filters.md.
 *
 * <p>Invariant: a filter has every neighbor that its label has at any timestamp from its {@code floorTimestamp} on.
 */
final class NeighborFilters {
    private static final int MAX_LIST_COUNT = 512;
    private static final long MAX_BYTES = 1 << 20;
    private static final int MAX_SCANNED_COUNT = 1 << 17;
    private static final int FIRST_SCAN_SEEK_COUNT = 4;
    /** A seek, with the changes that it must merge, costs about as much as scanning this many edges. */
    private static final int EDGES_PER_SEEK = 256;

    private static final int SEEK_COUNT_GROWTH = 4;
    private static final long MAX_UNREAD_TIME = Timestamps.fromMillis(5_000);

    /** The edges of one vertex, direction and label. */
    private static final class TrackedList {
        final byte[] labelPrefix;
        long lastReadTimestamp;
        int seekCount;
        int nextScanSeekCount = FIRST_SCAN_SEEK_COUNT;
        long floorTimestamp;

        @Nullable
        BloomFilter filter;
        /** While a scan runs, the neighbors of the changes since its start. */
        @Nullable
        LongArrayList changedNeighbors;

        TrackedList(byte[] labelPrefix) {
            this.labelPrefix = labelPrefix;
        }
    }

    private final VersionedStore store;
    private final KeyLayout layout;
    private final Int2ObjectMap<TrackedList> listsByLabelSlot = new Int2ObjectOpenHashMap<>();
    /** The sum over the filters; at most {@link #MAX_BYTES}. */
    private long byteCount;

    private boolean isScanning;

    NeighborFilters(VersionedStore store, KeyLayout layout) {
        this.store = store;
        this.layout = layout;
    }

    /** Returns true only if the unit has no edge with the encoded {@code label} to {@code neighbor} at {@code timestamp}. */
    boolean excludesNeighbor(byte[] unitKey, byte[] label, ElementId neighbor, long timestamp) {
        TrackedList list = listsByLabelSlot.get(getLabelSlot(unitKey, label));
        if (list == null
                || list.filter == null
                || !Arrays.equals(list.labelPrefix, KeyLayout.concatenate(unitKey, label))) {
            return false;
        }
        list.lastReadTimestamp = store.getMaxTimestamp();
        return timestamp >= list.floorTimestamp && !list.filter.mayContain(neighbor.getHash());
    }

    /** Counts a look-up of one neighbor that the cached entries of the label could not serve. */
    void recordSeek(byte[] unitKey, byte[] label) {
        int labelSlot = getLabelSlot(unitKey, label);
        byte[] labelPrefix = KeyLayout.concatenate(unitKey, label);
        if (listsByLabelSlot.size() < MAX_LIST_COUNT && !listsByLabelSlot.containsKey(labelSlot)) {
            listsByLabelSlot.put(labelSlot, new TrackedList(labelPrefix));
        }
        TrackedList list = listsByLabelSlot.get(labelSlot);
        if (list == null || list.filter != null || !Arrays.equals(list.labelPrefix, labelPrefix)) {
            return;
        }
        list.lastReadTimestamp = store.getMaxTimestamp();
        list.seekCount = Math.min(list.seekCount + 1, MAX_SCANNED_COUNT);
        if (list.seekCount >= list.nextScanSeekCount && !isScanning) {
            startScan(list);
        }
    }

    /** Follows any change of the edge {@code key}. A removed edge stays visible to earlier snapshots. */
    void applyWrite(int labelSlot, byte[] key) {
        TrackedList list = listsByLabelSlot.get(labelSlot);
        if (list == null || !KeyLayout.startsWith(key, list.labelPrefix)) {
            return;
        }
        if (list.filter != null) {
            list.filter.addHash(hashNeighbor(key));
            if (list.filter.isOverfull()) {
                removeFilter(list);
            }
        } else if (list.changedNeighbors != null && list.changedNeighbors.size() < MAX_SCANNED_COUNT) {
            list.changedNeighbors.add(hashNeighbor(key));
        } else {
            list.changedNeighbors = null;
        }
    }

    void removeUnreadLists() {
        listsByLabelSlot.values().removeIf(list -> {
            boolean isUnread = store.getMaxTimestamp() - list.lastReadTimestamp > MAX_UNREAD_TIME;
            if (isUnread) {
                removeFilter(list);
            }
            return isUnread;
        });
    }

    private void startScan(TrackedList list) {
        int maxCount = Math.min(MAX_SCANNED_COUNT, list.seekCount * EDGES_PER_SEEK);
        KeyRange range = KeyRange.ofPrefix(list.labelPrefix);
        isScanning = true;
        list.floorTimestamp = store.getMaxTimestamp();
        list.changedNeighbors = new LongArrayList();
        store.scanAsync(range, Long.MAX_VALUE, WorkClass.BACKGROUND, null, view -> scanNeighbors(view, range, maxCount))
                .whenComplete((filter, error) -> finishScan(list, error == null ? filter.orElse(null) : null));
    }

    /** Returns nothing if {@code range} has more than {@code maxCount} edges. */
    private Optional<BloomFilter> scanNeighbors(StoreView view, KeyRange range, int maxCount) {
        LongArrayList hashes = new LongArrayList();
        try (EntryCursor cursor = Overlay.scan(view.disk(), view.openUnitOverlay(range), range, false)) {
            while (cursor.next()) {
                if (hashes.size() == maxCount) {
                    return Optional.empty();
                }
                hashes.add(hashNeighbor(cursor.getKey()));
            }
        }
        BloomFilter filter = new BloomFilter(2 * hashes.size() + EDGES_PER_SEEK);
        hashes.forEach(filter::addHash);
        return Optional.of(filter);
    }

    private void finishScan(TrackedList list, @Nullable BloomFilter filter) {
        isScanning = false;
        LongArrayList changedNeighbors = list.changedNeighbors;
        list.changedNeighbors = null;
        if (filter == null || changedNeighbors == null || byteCount + filter.getByteCount() > MAX_BYTES) {
            // A count above MAX_SCANNED_COUNT is never reached.
            list.nextScanSeekCount = SEEK_COUNT_GROWTH * list.seekCount;
            return;
        }
        changedNeighbors.forEach(filter::addHash);
        list.filter = filter;
        byteCount += filter.getByteCount();
    }

    private void removeFilter(TrackedList list) {
        byteCount -= list.filter == null ? 0 : list.filter.getByteCount();
        list.filter = null;
        list.changedNeighbors = null;
    }

    private int getLabelSlot(byte[] unitKey, byte[] label) {
        return KeyLayout.getLabelSlot(layout.getHeader(unitKey), label, 0);
    }

    private long hashNeighbor(byte[] edgeKey) {
        return EdgeFormat.getNeighbor(layout, edgeKey).getHash();
    }
}
