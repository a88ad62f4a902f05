package io.stratagraph.storage.graph;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.cache.CacheTable;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.RowDelta;
import io.stratagraph.storage.format.RowStub;
import io.stratagraph.storage.format.StoredEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys and values of one partition at any recent timestamp, from three layers: the {@link UnitCache}, the {@link
 * UndoLog} and the state store, which holds only newest values.
 *
 * <p>Invariants: the state store has every change below {@link #writtenAddress}, and perhaps later ones; replaying the
 * log from that address on top of it gives the newest state, since replay is idempotent. A cached unit is always the
 * newest state. A snapshot is the newest state with the later changes undone.
 *
 * <p>The loop reads only memory. Units are loaded through {@link #createLoadedKeys}, and ranges through {@link #scanAsync}.
 */
final class VersionedStore {
    /** The timestamp of a change that all snapshots see and that conflicts with no read. */
    static final long UNVERSIONED = 0;

    static final byte[][] ALL_LABELS = new byte[0][];

    /** A read that would visit more changes than this runs off the loop. */
    private static final int MAX_UNDONE_COUNT_ON_LOOP = 1024;

    /** The same for changes of which a read needs only the timestamps. */
    static final int MAX_PASSED_COUNT_ON_LOOP = 8192;

    private final KeyValueStore disk;
    private final DiskReadQueue diskReads;
    private final UnitLoads loads;
    private final ClientScans clientScans;
    private final UnwrittenRows unwrittenRows = new UnwrittenRows();

    /** Lets the look-ups between two writes of an edge share one traversal of their bucket. */
    private final Map<Integer, NavigableMap<byte[], byte @Nullable []>> unwrittenEdgesByBucket = new HashMap<>();

    private final KeyLayout layout;
    private final UnitCache cache;
    private final UndoLog log = new UndoLog();
    private final HistoryFilter historyFilter = new HistoryFilter(log);
    private final HotLists hotLists = new HotLists(log);
    private final NeighborFilters neighborFilters;
    private final KeyFilters keyFilters;

    /** The log is retained from this address on. */
    private long writtenAddress = log.getEndAddress();

    private long writtenBytes;
    private long lookupCount;
    private long missCount;
    private long blockingReadCount;
    private boolean isClosed;
    private final long[] foundMissCounts = new long[KeySpace.COUNT];
    /** The highest timestamp in the state store when it was opened. */
    private final long initialTimestamp;
    /** Snapshots below this are refused. {@code initialTimestamp <= floorTimestamp}. */
    private long floorTimestamp;

    VersionedStore(GraphEngine engine, KeyLayout layout, UnitCache cache, long initialTimestamp) {
        this.disk = engine.getStateStore();
        this.diskReads = engine.getDiskReads();
        this.keyFilters = new KeyFilters(this, layout, engine.getKeyFilterMemory());
        this.layout = layout;
        this.cache = cache;
        this.loads = new UnitLoads(this, layout, diskReads);
        this.clientScans = new ClientScans(diskReads, log, unwrittenRows);
        this.neighborFilters = new NeighborFilters(this, layout);
        this.initialTimestamp = initialTimestamp;
        this.floorTimestamp = initialTimestamp;
    }

    /** Changes {@code key} from {@code before} to {@code after}; null is absent. See {@link Change} for {@code delta}. */
    void write(byte[] key, long timestamp, byte @Nullable [] before, byte @Nullable [] after, byte @Nullable [] delta) {
        if (layout.isEdgeKey(key)) {
            writeEdge(key, timestamp, before, after);
        } else if (layout.isVertexKey(key)) {
            writeRow(key, timestamp, before, after, delta);
        } else {
            log.append(layout.getBucket(key), UndoLog.NO_LABEL_SLOT, timestamp, key, before, after, null);
            if (layout.getSpaceOrdinal(key) == KeySpace.CLAIM.ordinal()) {
                if (after != null) {
                    keyFilters.addKey(key);
                }
                cache.updateValue(key, Slice.emptyIfNull(after));
                loads.applyWrite(UnitKind.VALUE, Slice.of(key), key, after);
            }
        }
    }

    private void writeRow(
            byte[] key, long timestamp, byte @Nullable [] before, byte @Nullable [] after, byte @Nullable [] delta) {
        int bucket = layout.getBucket(key);
        log.append(
                bucket,
                UndoLog.NO_LABEL_SLOT,
                timestamp,
                key,
                before != null && delta != null && UnwrittenRows.isLong(before)
                        ? RowDelta.extractOldFields(before, delta)
                        : before,
                UnwrittenRows.isLong(after) ? Slice.EMPTY.array() : after,
                delta);
        unwrittenRows.update(key, after, log.getEndAddress());
        if (delta == null && after != null) {
            keyFilters.addKey(key);
        }
        if (delta == null || RowDelta.removesKey(delta)) {
            historyFilter.recordStructuralChange(bucket, timestamp);
        }
        cache.updateValue(key, RowStub.toCachedForm(Slice.emptyIfNull(after)));
        loads.applyWrite(UnitKind.VALUE, Slice.of(key), key, after);
        loads.applyWrite(UnitKind.WHOLE_ROW, Slice.of(key), key, after);
    }

    private void writeEdge(byte[] key, long timestamp, byte @Nullable [] before, byte @Nullable [] after) {
        unwrittenEdgesByBucket.clear();
        long header = layout.getHeader(key);
        int unitLength = layout.getUnitLength(key);
        int labelSlot = KeyLayout.getLabelSlot(header, key, unitLength);
        log.append(KeyLayout.getBucket(header), labelSlot, timestamp, key, before, after, null);
        hotLists.applyWrite(labelSlot, key, before == null ? after : null, timestamp);
        neighborFilters.applyWrite(labelSlot, key);
        if (after == null) {
            historyFilter.recordStructuralChange(KeyLayout.getBucket(header), timestamp);
        }
        Slice unitKey = new Slice(key, 0, unitLength);
        Slice listPrefix = new Slice(key, 0, EdgeFormat.getListEnd(key, unitLength));
        if (cache.updateLists(UnitKind.HEAD, unitKey, key, unitLength, after)) {
            historyFilter.recordHeadChange(labelSlot, timestamp);
        }
        cache.updateLists(UnitKind.LIST, listPrefix, key, unitLength, after);
        loads.applyWrite(UnitKind.HEAD, unitKey, key, after);
        loads.applyWrite(UnitKind.LIST, listPrefix, key, after);
        loads.applyWrite(UnitKind.EDGE, Slice.of(key), key, after);
    }

    void writeUnversioned(byte[] key, byte @Nullable [] value) {
        write(key, UNVERSIONED, null, value, null);
    }

    /** Returns the newest value of a unit for a client's read, or null if it must be loaded first. */
    @Nullable
    Slice findUnit(UnitKind kind, Slice key) {
        countLookup();
        // The cache has counted the load of a held unit as this use.
        byte[] held = loads.findValue(kind, key);
        if (held != null && kind == UnitKind.HEAD) {
            historyFilter.recordHeadLoad(layout.getHeader(key.array()), Slice.of(held));
        }
        Slice value = held == null ? cache.getAndRecordUse(key) : Slice.of(held);
        return value == null && kind == UnitKind.VALUE && keyFilters.excludesKey(key) ? Slice.EMPTY : value;
    }

    /** Like {@link #findUnit}, for a row or claim of a commit, which looks it up several times. */
    @Nullable
    Slice findValue(Slice key) {
        countLookup();
        Slice cached = findCachedValue(key);
        byte[] held = cached == null ? loads.findValue(UnitKind.VALUE, key) : null;
        return held == null ? cached : Slice.of(held);
    }

    /** Returns whether a row or claim is cached in full. */
    boolean isCached(Slice key) {
        Slice cached = findCachedValue(key);
        return cached != null && !isStub(key, cached);
    }

    /** Caches that a filter excludes {@code key}, as a load would. The commit then needs no load even if the filter changes. */
    private @Nullable Slice findCachedValue(Slice key) {
        Slice cached = cache.get(key);
        if (cached == null && keyFilters.excludesKey(key)) {
            cache.offer(UnitKind.VALUE, key, Slice.EMPTY);
            return Slice.EMPTY;
        }
        return cached;
    }

    void removeKeyFilters() {
        keyFilters.removeFilters();
    }

    LoadedKeys createLoadedKeys() {
        return new LoadedKeys(loads);
    }

    /** Gives a new {@code load} its value if that is in memory, or else the changes that the state store lacks. */
    void beginLoad(UnitLoad load) {
        Slice cached = load.kind.isCacheable() ? cache.get(Slice.of(load.key)) : null;
        if (cached != null) {
            load.value = cached.toByteArray();
        } else if (load.kind == UnitKind.EDGE) {
            NavigableMap<byte[], byte @Nullable []> unwritten = getUnwrittenEdges(load.key);
            load.value = unwritten.containsKey(load.key) ? load.toLoadedForm(unwritten.get(load.key)) : null;
        } else if (!load.kind.hasLists()) {
            byte[] unwritten = findUnwrittenValue(load.key);
            if (unwritten != null) {
                load.value = load.toLoadedForm(unwritten);
                cacheUnit(load.kind, load.key, load.value);
            }
        } else if (log.hasChangeFrom(layout.getBucket(load.key), writtenAddress)) {
            load.unwritten = openView(disk, KeyRange.ofKey(load.key), Long.MAX_VALUE);
        }
    }

    /** Returns whether the edge half {@code key} exists now. May block as {@link #getNewestValue} does. */
    boolean containsEdge(byte[] key) {
        byte[] held = loads.findValue(UnitKind.EDGE, Slice.of(key));
        if (held != null) {
            return held.length > 0;
        }
        NavigableMap<byte[], byte @Nullable []> unwritten = getUnwrittenEdges(key);
        return (unwritten.containsKey(key)
                        ? unwritten.get(key)
                        : createBlockingView().disk().get(key))
                != null;
    }

    /** Returns the unwritten changes in the bucket of {@code edgeKey}. */
    private NavigableMap<byte[], byte @Nullable []> getUnwrittenEdges(byte[] edgeKey) {
        return unwrittenEdgesByBucket.computeIfAbsent(layout.getBucket(edgeKey), bucket -> {
            NavigableMap<byte[], byte @Nullable []> overlay = Overlay.create();
            KeyRange space = KeyRange.ofSpace(layout, KeySpace.fromOrdinal(layout.getSpaceOrdinal(edgeKey)));
            Overlay.redo(overlay, log.findChangesFrom(bucket, writtenAddress, space));
            return overlay;
        });
    }

    /** Takes the newest {@code value} of a load that read the state store, or null if it failed. */
    void endLoad(UnitLoad load, byte @Nullable [] value) {
        if (load.unwritten != null) {
            load.unwritten = null;
            log.releaseCopy();
        }
        missCount++;
        if (value != null) {
            foundMissCounts[layout.getSpaceOrdinal(load.key)] += value.length > 0 ? 1 : 0;
            // A bulk load checks each claim before it writes it, and those would take the room of the edges.
            if (value.length > 0
                    || load.workClass != WorkClass.BACKGROUND
                    || layout.getSpaceOrdinal(load.key) != KeySpace.CLAIM.ordinal()) {
                cacheUnit(load.kind, load.key, value);
            }
            if (value.length == 0 && load.kind == UnitKind.VALUE && !isClosed) {
                keyFilters.recordAbsentKey(load.key);
            }
            load.sortedLists.forEach(list -> cacheUnit(UnitKind.LIST, list.key(), list.value()));
        }
    }

    /**
     * Caches {@code value}, which was read when {@link #getWrittenAddress} was {@code loadAddress} or higher, if it is current.
     * Returns false instead if {@code insertion} refuses it.
     */
    boolean offerLoadedUnit(UnitKind kind, byte[] key, byte[] value, long loadAddress, CacheTable.Insertion insertion) {
        if (!log.isRetained(loadAddress) || hasChangeFrom(loadAddress, KeyRange.ofPrefix(key))) {
            return true;
        }
        if (kind == UnitKind.HEAD) {
            historyFilter.recordHeadLoad(layout.getHeader(key), Slice.of(value));
        }
        return cache.offerIfFree(kind, Slice.of(key), Slice.of(value), insertion);
    }

    /** Returns whether a key of {@code range}, which is within one unit, changed at or after the retained {@code address}. */
    boolean hasChangeFrom(long address, KeyRange range) {
        return log.findNewestChangeFrom(layout.getBucket(range.fromKey()), address, range) != null;
    }

    /** See {@link UndoLog#findStartAddress}. The result is not retained either if {@code timestamp} is below the history floor. */
    long findHistoryStart(long timestamp) {
        return isReadable(timestamp) ? log.findStartAddress(timestamp) : 0;
    }

    /** See {@link UndoLog#readChunk}. */
    long readChunk(long fromAddress, List<Change> changes) {
        return log.readChunk(fromAddress, changes);
    }

    /** Returns the newest row {@code key} or its {@link RowStub}, or null if neither is in memory. */
    @Nullable
    Slice findNewestRow(byte[] key) {
        Slice cached = findValue(Slice.of(key));
        byte[] unwritten = cached == null || RowStub.isMarked(cached) ? findUnwrittenValue(key) : null;
        return unwritten == null ? cached : Slice.of(unwritten);
    }

    boolean isRetained(long address) {
        return log.isRetained(address);
    }

    long getEndAddress() {
        return log.getEndAddress();
    }

    /**
     * Returns the whole newest value of a row or claim, which is empty if the key is absent. The caller should have loaded it.
     * Otherwise this blocks on the state store, because applying a commit can neither wait nor fail.
     */
    Slice getNewestValue(Slice key) {
        Slice value = findValue(key);
        if (value != null && !isStub(key, value)) {
            return value;
        }
        byte[] whole = loads.findValue(UnitKind.WHOLE_ROW, key);
        if (whole == null) {
            whole = findUnwrittenValue(key.toByteArray());
        }
        return Slice.of(whole != null ? whole : createBlockingView().getValue(key.toByteArray()));
    }

    /** Returns the newest state for a read on the loop, until the next write; see {@link #getNewestValue}. */
    StoreView createBlockingView() {
        blockingReadCount++;
        return createLoopView(Long.MAX_VALUE);
    }

    /** Returns a view for the loop, until the next write. Its {@link StoreView#createOverlay} reads only memory, long rows aside. */
    StoreView createLoopView(long timestamp) {
        return new StoreView(
                disk,
                layout,
                log,
                writtenAddress,
                unwrittenRows.copyRange(KeyRange.ofSpace(layout, KeySpace.VERTEX)),
                timestamp);
    }

    /** Returns the row or claim {@code key} at {@code timestamp}, given its whole {@code newest} value. See {@link #undoUnit} for null. */
    @Nullable
    Slice undoValue(byte[] key, Slice newest, long timestamp) {
        List<Change> changes = log.findChangesToUndo(layout.getBucket(key), timestamp, key, MAX_PASSED_COUNT_ON_LOOP);
        if (changes == null || changes.size() > MAX_UNDONE_COUNT_ON_LOOP) {
            return null;
        }
        NavigableMap<byte[], byte @Nullable []> undone = Overlay.undo(changes, timestamp, _ -> newest.toSharedArray());
        return undone.isEmpty()
                ? newest
                : Slice.of(Slice.emptyIfNull(undone.firstEntry().getValue()));
    }

    /** {@code header} is the {@link KeyLayout#getHeader} of a unit. */
    boolean mayHaveChangeAfter(long header, long timestamp) {
        return log.hasChangeAfter(KeyLayout.getBucket(header), timestamp);
    }

    NeighborFilters getNeighborFilters() {
        return neighborFilters;
    }

    HistoryFilter getHistoryFilter() {
        return historyFilter;
    }

    /**
     * Returns the values at {@code timestamp} of the keys of a unit, with the encoded {@code labels}, that changed after it.
     * Returns null if there are too many changes for one task on the loop.
     */
    @Nullable
    NavigableMap<byte[], byte @Nullable []> undoUnit(byte[] unitKey, byte[][] labels, Slice newest, long timestamp) {
        List<Change> changes = new ArrayList<>();
        return visitChangesAfter(
                        unitKey,
                        labels,
                        timestamp,
                        change -> changes.add(change) && changes.size() <= MAX_UNDONE_COUNT_ON_LOOP)
                ? Overlay.undo(changes, timestamp, _ -> newest.toSharedArray())
                : null;
    }

    /** See {@link HotLists#findLists}. */
    @Nullable
    Slice findHotLists(byte[] unitKey, byte[] label, Slice lists, long timestamp, int maxCount) {
        return hotLists.findLists(
                unitKey,
                label,
                KeyLayout.getLabelSlot(layout.getHeader(unitKey), label, 0),
                lists,
                timestamp,
                maxCount);
    }

    /** Tests the changes after {@code timestamp} to a unit's keys with the encoded {@code labels}. Returns true if any was collected. */
    boolean hasChangeAfter(byte[] unitKey, byte[][] labels, long timestamp, Predicate<Change> isRelevant) {
        try {
            return timestamp < floorTimestamp
                    || !visitChangesAfter(
                            unitKey,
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

    /** Applies {@code reader} to the current state of {@code range} at {@code timestamp}, on another thread. */
    <T> CompletableFuture<T> scanAsync(
            KeyRange range,
            long timestamp,
            WorkClass workClass,
            @Nullable RequestContext context,
            Function<StoreView, T> reader) {
        KeyValueSnapshot snapshot = disk.createSnapshot();
        StoreView view = openView(snapshot, range, timestamp);
        CompletableFuture<T> result = context == null
                ? diskReads.addScan(workClass, null, () -> reader.apply(view))
                : clientScans.startScan(view, workClass, context, reader);
        return result.whenComplete((_, _) -> {
            snapshot.close();
            log.releaseCopy();
        });
    }

    /** Like {@link #scanAsync}, on the loop, for a short scan of the edge unit with {@code header}. Returns null if it is too costly. */
    <T> @Nullable T tryScanEdgesInline(long header, long timestamp, Function<StoreView, T> reader) {
        if (!log.isShortChain(KeyLayout.getBucket(header), writtenAddress, timestamp, MAX_UNDONE_COUNT_ON_LOOP)) {
            return null;
        }
        return diskReads
                .getInlineReads()
                .tryRead(stored ->
                        reader.apply(new StoreView(stored, layout, log, writtenAddress, Overlay.create(), timestamp)));
    }

    /** See {@link DiskReadQueue#checkCapacity}. */
    void checkDiskCapacity(WorkClass workClass) {
        diskReads.checkCapacity(workClass);
    }

    /** Refuses all reads from now on, because the state store may be about to lose this graph. */
    void close() {
        isClosed = true;
        keyFilters.removeFilters();
    }

    /** Throws {@code RETRYABLE} if {@code timestamp} is below the history floor. */
    void checkReadable(long timestamp) {
        if (isClosed) {
            throw StratagraphException.retryable("The replica was closed during the read at timestamp=" + timestamp);
        }
        if (timestamp < floorTimestamp) {
            throw StratagraphException.retryable("The snapshot at timestamp=%d %s: floorTimestamp=%d"
                    .formatted(timestamp, StorageMethods.EXPIRED_SNAPSHOT_CAUSE, floorTimestamp));
        }
    }

    void raiseFloor(long timestamp) {
        floorTimestamp = Math.max(floorTimestamp, timestamp);
        log.collect(floorTimestamp, writtenAddress, 0);
        hotLists.removeUnreadLists();
        neighborFilters.removeUnreadLists();
    }

    /** Drops the oldest history, whatever its age, until the log fits in {@code maxBytes} or is all dirty. Scans may retain as much again. */
    void limitHistory(long maxBytes) {
        log.collect(Long.MAX_VALUE, writtenAddress, maxBytes);
        clientScans.limitRetainedBytes(maxBytes);
    }

    DirtyState captureDirtyState(StoredEntry header, LookupKeyWriter lookupKeys, LabelWriter labels) {
        NavigableMap<byte[], byte @Nullable []> entries =
                unwrittenRows.copyRange(KeyRange.ofSpace(layout, KeySpace.VERTEX));
        entries.put(header.key(), header.value());
        return new DirtyState(
                log.sliceFrom(writtenAddress),
                log.getEndAddress(),
                log.getAppendedBytes(),
                entries,
                lookupKeys,
                labels);
    }

    void markWritten(DirtyState state) {
        writtenAddress = Math.max(writtenAddress, state.getEndAddress());
        writtenBytes = Math.max(writtenBytes, state.getAppendedBytes());
        unwrittenRows.markWritten(writtenAddress);
    }

    void countLookup() {
        lookupCount++;
    }

    long getBlockingReadCount() {
        return blockingReadCount;
    }

    /** Returns how many misses in {@code space} found their unit in the state store. */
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

    long getAppendedBytes() {
        return log.getAppendedBytes();
    }

    long getDirtyBytes() {
        return log.getAppendedBytes() - writtenBytes + unwrittenRows.getByteCount();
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
    private boolean visitChangesAfter(byte[] unitKey, byte[][] labels, long timestamp, Predicate<Change> visitor) {
        int bucket = layout.getBucket(unitKey);
        if (!log.hasChangeAfter(bucket, timestamp)) {
            return true;
        }
        for (byte[] label : labels) {
            int labelSlot = KeyLayout.getLabelSlot(layout.getHeader(unitKey), label, 0);
            if (log.getLabelMaxTimestamp(labelSlot) > timestamp
                    && !log.visitLabelChangesAfter(
                            labelSlot, timestamp, KeyRange.ofPrefix(KeyLayout.concatenate(unitKey, label)), visitor)) {
                return false;
            }
        }
        return labels.length > 0 || log.visitChangesAfter(bucket, timestamp, KeyRange.ofPrefix(unitKey), visitor);
    }

    /** The caller must call {@link UndoLog#releaseCopy}. */
    private StoreView openView(KeyValueReader reader, KeyRange range, long timestamp) {
        ChangeChains chains = log.copyChains(layout.getBucket(range.fromKey()), layout.getBucket(range.toKey()));
        return new StoreView(reader, layout, chains, writtenAddress, unwrittenRows.copyRange(range), timestamp);
    }

    /** Returns the value of a row or claim whose last change is unwritten, which is empty after a deletion, or else null. */
    private byte @Nullable [] findUnwrittenValue(byte[] key) {
        byte[] row = unwrittenRows.findRow(key);
        Change change = row != null
                ? null
                : log.findNewestChangeFrom(layout.getBucket(key), writtenAddress, KeyRange.ofKey(key));
        return change == null ? row : Slice.emptyIfNull(change.copyAfter());
    }

    private boolean isStub(Slice key, Slice value) {
        return layout.isVertexKey(key.array()) && RowStub.isMarked(value);
    }

    private void cacheUnit(UnitKind kind, byte[] key, byte[] value) {
        if (kind.isCacheable()) {
            cache.offer(kind, Slice.of(key), Slice.of(value));
        }
        if (kind == UnitKind.HEAD) {
            historyFilter.recordHeadLoad(layout.getHeader(key), Slice.of(value));
        }
    }
}
