package io.stratagraph.storage.graph;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys and values of one partition at any recent timestamp, from three layers: the {@link GroupCache}, the {@link
 * ChangeLog} and the state store, which holds only newest values.
 *
 * <p>Invariants: the state store has every change below {@link #writtenAddress}, and perhaps later ones; replaying the
 * log from that address on top of it gives the newest state, since replay is idempotent. A cached group is always the
 * newest state. A snapshot is the newest state with the later changes undone.
 */
final class VersionedStore {
    /** The timestamp of a change that all snapshots see and that conflicts with no read. */
    static final long UNVERSIONED = 0;

    static final byte[][] ALL_LABELS = new byte[0][];

    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final GroupCache cache;
    private final ChangeLog log = new ChangeLog();
    private final HistoryFilter historyFilter = new HistoryFilter(log);

    /** The log is retained from this address on. */
    private long writtenAddress = log.getEndAddress();

    private long writtenBytes;
    private long lookupCount;
    private long missCount;
    private final long[] foundMissCounts = new long[KeySpace.COUNT];
    /** The highest timestamp in the state store when it was opened. */
    private final long initialTimestamp;
    /** Snapshots below this are refused. {@code initialTimestamp <= floorTimestamp}. */
    private long floorTimestamp;

    VersionedStore(KeyValueReader disk, KeyLayout layout, GroupCache cache, long initialTimestamp) {
        this.disk = disk;
        this.layout = layout;
        this.cache = cache;
        this.initialTimestamp = initialTimestamp;
        this.floorTimestamp = initialTimestamp;
    }

    /** Changes {@code key} from {@code before} to {@code after}; null is absent. See {@link Change} for {@code delta}. */
    void write(byte[] key, long timestamp, byte @Nullable [] before, byte @Nullable [] after, byte @Nullable [] delta) {
        int bucket = layout.getBucket(key);
        boolean isEdge = layout.isEdgeKey(key);
        int labelSlot = isEdge ? layout.getLabelSlot(key) : ChangeLog.NO_LABEL_SLOT;
        log.append(bucket, labelSlot, timestamp, key, before, after, delta);
        if (isEdge ? after == null : delta == null || RowDelta.removesKey(delta)) {
            historyFilter.recordStructuralChange(bucket, timestamp);
        }
        if (cache.update(key, after)) {
            historyFilter.recordHeadChange(labelSlot, timestamp);
        }
    }

    void writeUnversioned(byte[] key, byte @Nullable [] value) {
        write(key, UNVERSIONED, null, value, null);
    }

    /** Returns the newest row, claim or {@link AdjacencyHead} of a group, loading it on a miss. Empty means absent. */
    Slice getNewestGroup(Slice groupKey) {
        countLookup();
        Slice cached = cache.get(groupKey);
        if (cached != null) {
            return cached;
        }
        byte[] key = groupKey.toByteArray();
        byte[] loaded = cache.load(disk, key);
        countMiss(key, loaded);
        return Slice.of(cacheLoadedGroup(key, loaded, writtenAddress));
    }

    /** Caches {@code value}, which was loaded when {@link #getWrittenAddress} was {@code loadAddress} or higher. */
    void offerLoadedGroup(byte[] groupKey, byte[] value, long loadAddress) {
        if (log.isRetained(loadAddress) && !cache.contains(Slice.of(groupKey))) {
            cacheLoadedGroup(groupKey, value, loadAddress);
        }
    }

    /** Returns the newest value of a row or claim. */
    byte @Nullable [] getNewestWithoutCaching(byte[] key) {
        Slice cached = cache.get(Slice.of(key));
        if (cached != null) {
            return cached.isEmpty() ? null : cached.toByteArray();
        }
        List<Change> changes = log.findChangesFrom(layout.getBucket(key), writtenAddress, KeyRange.ofKey(key));
        return changes.isEmpty() ? disk.get(key) : changes.getFirst().copyAfter();
    }

    NewestView createNewestView() {
        return new NewestView(disk, layout, log, writtenAddress);
    }

    /** Returns the row or claim {@code key} at {@code timestamp}. Empty means absent. */
    Slice getValue(Slice key, long timestamp) {
        if (mayHaveChangeAfter(layout.getHeader(key.array()), timestamp)) {
            NavigableMap<byte[], byte @Nullable []> undone = undoGroup(key.toByteArray(), ALL_LABELS, timestamp);
            if (!undone.isEmpty()) {
                byte[] value = undone.firstEntry().getValue();
                return value == null ? Slice.EMPTY : Slice.of(value);
            }
        }
        return getNewestGroup(key);
    }

    /** {@code header} is the {@link KeyLayout#getHeader} of a group. */
    boolean mayHaveChangeAfter(long header, long timestamp) {
        return log.hasChangeAfter(KeyLayout.getBucket(header), timestamp);
    }

    HistoryFilter getHistoryFilter() {
        return historyFilter;
    }

    /** Returns the values at {@code timestamp} of the keys of a group, with the encoded {@code labels}, that changed after it. */
    NavigableMap<byte[], byte @Nullable []> undoGroup(byte[] groupKey, byte[][] labels, long timestamp) {
        List<Change> changes = new ArrayList<>();
        visitChangesAfter(groupKey, labels, timestamp, changes::add);
        return Overlay.undo(changes, timestamp);
    }

    /** Tests the changes after {@code timestamp} to a group's keys with the encoded {@code labels}. Returns true if any was collected. */
    boolean hasChangeAfter(byte[] groupKey, byte[][] labels, long timestamp, Predicate<Change> isRelevant) {
        try {
            return timestamp < floorTimestamp
                    || !visitChangesAfter(
                            groupKey,
                            labels,
                            timestamp,
                            change -> change.getTimestamp() <= timestamp || !isRelevant.test(change));
        } catch (StratagraphException historyCollected) {
            return true;
        }
    }

    boolean isReadable(long timestamp) {
        return timestamp >= floorTimestamp;
    }

    EntryCursor scanNewest(byte[] fromKey, byte[] toKey, boolean reverse) {
        return scan(fromKey, toKey, reverse, Long.MAX_VALUE);
    }

    /** Iterates over {@code fromKey <= key < toKey}. The caller must not write while the cursor is open. */
    EntryCursor scan(byte[] fromKey, byte[] toKey, boolean reverse, long timestamp) {
        int firstBucket = layout.getBucket(fromKey);
        int lastBucket = layout.getBucket(toKey);
        IntFunction<NavigableMap<byte[], byte @Nullable []>> getOverlay = index -> {
            int bucket = reverse ? lastBucket - index : firstBucket + index;
            NavigableMap<byte[], byte @Nullable []> overlay = Overlay.create();
            addChanges(overlay, bucket, fromKey, toKey, timestamp);
            return reverse ? overlay.descendingMap() : overlay;
        };
        Iterator<Map.Entry<byte[], byte @Nullable []>> entries = firstBucket == lastBucket
                ? getOverlay.apply(0).entrySet().iterator()
                : IntStream.rangeClosed(0, lastBucket - firstBucket)
                        .mapToObj(getOverlay)
                        .flatMap(overlay -> overlay.entrySet().stream())
                        .iterator();
        return new OverlayCursor(
                EntryCursor.of(reverse ? disk.scanReverse(fromKey, toKey) : disk.scan(fromKey, toKey)),
                entries,
                reverse);
    }

    /** Adds to {@code overlay} what turns the state store's current keys of {@code space} into a snapshot. */
    void addSnapshotChanges(NavigableMap<byte[], byte @Nullable []> overlay, KeySpace space, long timestamp) {
        byte[] fromKey = layout.getFirstKey(space);
        byte[] toKey = layout.getEndKey(space);
        for (int bucket = layout.getBucket(fromKey); bucket <= layout.getBucket(toKey); bucket++) {
            addChanges(overlay, bucket, fromKey, toKey, timestamp);
        }
    }

    /** Throws {@code RETRYABLE} if {@code timestamp} is below the history floor. */
    void checkReadable(long timestamp) {
        if (timestamp < floorTimestamp) {
            throw StratagraphException.retryable(
                    "The snapshot at timestamp=%d is older than the retained history: floorTimestamp=%d"
                            .formatted(timestamp, floorTimestamp));
        }
    }

    void raiseFloor(long timestamp) {
        floorTimestamp = Math.max(floorTimestamp, timestamp);
        log.collect(floorTimestamp, writtenAddress, 0);
    }

    /** Drops the oldest history, whatever its age, until the log fits in {@code maxBytes} or is all dirty. */
    void limitHistory(long maxBytes) {
        log.collect(Long.MAX_VALUE, writtenAddress, maxBytes);
    }

    DirtyState captureDirtyState(byte[] headerKey, byte[] header) {
        return new DirtyState(
                log.sliceFrom(writtenAddress), log.getEndAddress(), log.getAppendedBytes(), headerKey, header);
    }

    void markWritten(DirtyState state) {
        writtenAddress = Math.max(writtenAddress, state.getEndAddress());
        writtenBytes = Math.max(writtenBytes, state.getAppendedBytes());
    }

    void countLookup() {
        lookupCount++;
    }

    void countMiss(byte[] groupKey, byte[] loaded) {
        missCount++;
        if (loaded.length > 0) {
            foundMissCounts[layout.getSpaceOrdinal(groupKey)]++;
        }
    }

    /** Returns how many misses in {@code space} found their group in the state store. */
    long getFoundMissCount(KeySpace space) {
        return foundMissCounts[space.ordinal()];
    }

    long getLookupCount() {
        return lookupCount;
    }

    long getMissCount() {
        return missCount;
    }

    long getWrittenAddress() {
        return writtenAddress;
    }

    long getDirtyBytes() {
        return log.getAppendedBytes() - writtenBytes;
    }

    long getHistoryBytes() {
        return log.getRetainedBytes();
    }

    long getTraversedChangeCount() {
        return log.getTraversedCount();
    }

    long getMaxTimestamp() {
        return Math.max(initialTimestamp, log.getMaxTimestamp());
    }

    /** See {@link ChangeChains#visitChangesAfter}. Only the changes of one key are in order. */
    private boolean visitChangesAfter(byte[] groupKey, byte[][] labels, long timestamp, Predicate<Change> visitor) {
        int bucket = layout.getBucket(groupKey);
        if (!log.hasChangeAfter(bucket, timestamp)) {
            return true;
        }
        for (byte[] label : labels) {
            int labelSlot = KeyLayout.getLabelSlot(layout.getHeader(groupKey), label, 0);
            if (log.getLabelMaxTimestamp(labelSlot) > timestamp
                    && !log.visitLabelChangesAfter(
                            labelSlot, timestamp, KeyRange.ofPrefix(KeyLayout.concatenate(groupKey, label)), visitor)) {
                return false;
            }
        }
        return labels.length > 0 || log.visitChangesAfter(bucket, timestamp, KeyRange.ofPrefix(groupKey), visitor);
    }

    private void addChanges(
            NavigableMap<byte[], byte @Nullable []> overlay, int bucket, byte[] fromKey, byte[] toKey, long timestamp) {
        Overlay.redo(overlay, log.findChangesFrom(bucket, writtenAddress, new KeyRange(fromKey, toKey)));
        if (log.hasChangeAfter(bucket, timestamp)) {
            overlay.putAll(
                    Overlay.undo(log.findChangesAfter(bucket, timestamp, new KeyRange(fromKey, toKey)), timestamp));
        }
    }

    private byte[] cacheLoadedGroup(byte[] groupKey, byte[] loaded, long loadAddress) {
        byte[] value = loaded;
        List<Change> changes =
                log.findChangesFrom(layout.getBucket(groupKey), loadAddress, KeyRange.ofPrefix(groupKey));
        for (Change change : changes.reversed()) {
            value = cache.applyChange(Slice.of(value), groupKey.length, change.copyKey(), change.copyAfter())
                    .toByteArray();
        }
        cache.put(Slice.of(groupKey), Slice.of(value));
        if (layout.isEdgeKey(groupKey)) {
            historyFilter.recordHeadLoad(layout.getHeader(groupKey), Slice.of(value));
        }
        return value;
    }
}
