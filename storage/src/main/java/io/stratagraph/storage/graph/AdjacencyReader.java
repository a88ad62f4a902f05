package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.value.OrderType;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves adjacency reads. Neighbors and counts without a filter or an order come straight from the cached {@link
 * AdjacencyHead} when it suffices; every other read is an {@link AdjacencyScan}, over the cached lists or else on disk.
 */
final class AdjacencyReader {
    /** A vertex with more incomplete lists than this in one read is scanned on disk. */
    private static final int MAX_EXPANDED_LIST_COUNT = 16;

    private static final int SEEK_WORK_UNITS = 64;

    private final ByteWriter expandedHead = new ByteWriter();
    private final VersionedStore store;
    private final KeyLayout layout;
    private final NameDictionary names;
    private final EdgeFormat format;
    private final EdgeLayouts edgeLayouts;

    AdjacencyReader(VersionedStore store, KeyLayout layout, NameDictionary names, EdgeLayouts edgeLayouts) {
        this.store = store;
        this.layout = layout;
        this.names = names;
        this.format = new EdgeFormat(layout, names);
        this.edgeLayouts = edgeLayouts;
    }

    KeyReader createReader(AdjacencyQuery query, byte @Nullable [] cursor) {
        return new PageReader(query, cursor);
    }

    /** See {@link GraphStore#findLimitKey}. */
    byte @Nullable [] findLimitKey(ReadOperation.Adjacency read, ElementId id, long timestamp) {
        AdjacencyQuery query = read.query();
        if (!hasLimitKey(read)) {
            return null;
        }
        byte[] unitKey = layout.getUnitKey(KeySpace.of(query.direction()), id);
        Slice head = store.findUnit(UnitKind.HEAD, Slice.of(unitKey));
        if (head == null) {
            return null;
        }
        byte[][] labels = names.encodeAll(query.labels());
        byte[] limitKey = AdjacencyHead.findLimitKey(unitKey, head, labels, query.limit());
        if (limitKey == null) {
            Slice lists = expandHead(unitKey, head, labels, new ReadProgress());
            limitKey = lists == null ? null : AdjacencyHead.findLimitKey(unitKey, lists, labels, query.limit());
        } else if (store.getHistoryFilter().isHeadUnchanged(layout.getHeader(unitKey), head, labels, timestamp)) {
            return limitKey;
        }
        return limitKey == null || hasChangeThrough(unitKey, labels, limitKey, timestamp) ? null : limitKey;
    }

    static boolean hasLimitKey(ReadOperation.Adjacency read) {
        return read.cursor() == null
                && selectsFirstEdges(read.query())
                && read.query().limit() <= AdjacencyHead.Limits.LIST.entryCount();
    }

    private static boolean selectsFirstEdges(AdjacencyQuery query) {
        return query.filters().isEmpty() && query.order() == null && query.neighbor() == null;
    }

    /**
     * Returns the lists of {@code head} with the encoded {@code labels}, and the cache entries of the incomplete ones in their
     * place, until the next call. Returns null if such an entry is missing.
     */
    private @Nullable Slice expandHead(byte[] unitKey, Slice head, byte[][] labels, ReadProgress progress) {
        expandedHead.truncate(0);
        int expandedCount = 0;
        boolean isLoaded = true;
        // The next cache operation invalidates head.
        for (AdjacencyHead lists = new AdjacencyHead(Slice.of(head.toSharedArray())); lists.nextList(); ) {
            if (lists.hasLabel(labels)) {
                Slice list = lists.isComplete() || ++expandedCount > MAX_EXPANDED_LIST_COUNT
                        ? lists.getList()
                        : progress.findUnit(store, UnitKind.LIST, lists.createListPrefix(unitKey));
                isLoaded &= list != null;
                if (list != null) {
                    list.writeTo(expandedHead);
                }
            }
        }
        return isLoaded ? Slice.of(expandedHead) : null;
    }

    /** Returns whether an edge up to {@code lastKey}, or any edge if that is null, may have changed after {@code timestamp}. */
    private boolean hasChangeThrough(byte[] unitKey, byte[][] labels, byte @Nullable [] lastKey, long timestamp) {
        return store.hasChangeAfter(
                unitKey, labels, timestamp, change -> lastKey == null || change.compareKey(lastKey) <= 0);
    }

    private AdjacencyCursor decodeCursor(byte[] unitKey, long timestamp, byte @Nullable [] cursor) {
        if (cursor == null) {
            return AdjacencyCursor.START;
        }
        AdjacencyCursor decoded = AdjacencyCursor.CODEC.fromBytes(cursor);
        if (!decoded.belongsTo(unitKey)) {
            throw StratagraphException.retryable(
                    "The vertex has moved to another partition between two pages of a read");
        }
        edgeLayouts.checkEpoch(unitKey, timestamp, decoded.epoch());
        return decoded;
    }

    private final class PageReader extends KeyReader {
        private final AdjacencyQuery query;
        private final byte @Nullable [] cursor;
        private final byte[][] labels;
        private final boolean isPlain;

        PageReader(AdjacencyQuery query, byte @Nullable [] cursor) {
            super(KeySpace.of(query.direction()));
            this.query = query;
            this.cursor = cursor;
            this.labels = names.encodeAll(query.labels());
            this.isPlain = cursor == null
                    && selectsFirstEdges(query)
                    && query.output() != AdjacencyQuery.Output.EDGES
                    && query.getSummarizedKey() == null;
        }

        @Override
        Outcome writeResult(ProbedUnits units, int key, long timestamp, ReadProgress progress, ByteWriter output) {
            if (isNeighborExcluded(units, key, timestamp, progress)) {
                new AdjacencyPageWriter(query, format, output).endPage(null);
                return Outcome.WRITTEN;
            }
            Slice head = units.findUnit(UnitKind.HEAD, key, progress);
            if (head == null) {
                return Outcome.NEEDS_LOAD;
            }
            if (AdjacencyHead.isOversized(head)) {
                expandedHead.truncate(0);
                head.writeTo(expandedHead);
                return Outcome.NEEDS_SCAN;
            }
            boolean mayHaveChange = units.mayHaveChangeAfter(key, timestamp);
            if (isPlain
                    && !hasUnappliedEdges(units, key, progress)
                    && (!mayHaveChange
                            || store.getHistoryFilter().isHeadUnchanged(units.getHeader(key), head, labels, timestamp)
                            || !hasChangedResult(units.createUnitKey(key), head, timestamp))
                    && tryWriteFromHead(head, output)) {
                return Outcome.WRITTEN;
            }
            Outcome outcome = writeFromLists(units.createUnitKey(key), head, timestamp, progress, output);
            return outcome == Outcome.NEEDS_SCAN && trySeekNeighbor(units, key, timestamp, progress, output)
                    ? Outcome.WRITTEN
                    : outcome;
        }

        @Override
        Function<StoreView, byte[]> createScan(ProbedUnits units, int key, long timestamp, ReadProgress progress) {
            byte[] unitKey = units.createUnitKey(key);
            Slice lists = Slice.of(expandedHead.toByteArray());
            AdjacencyCursor start = decodeCursor(unitKey, timestamp, cursor);
            long epoch = edgeLayouts.getEpoch(unitKey, timestamp);
            EdgeFormat sharedFormat = new EdgeFormat(layout, names.getReadOnlyCopy());
            KeyRange range =
                    KeyRange.ofPrefix(labels.length == 1 ? KeyLayout.concatenate(unitKey, labels[0]) : unitKey);
            int budget = progress.getVertexBudget();
            progress.recordExaminedEntries(budget);
            return view -> {
                AdjacencySnapshot snapshot =
                        new AdjacencySnapshot(unitKey, lists, labels, view.openUnitOverlay(range), view.disk());
                ByteWriter output = new ByteWriter();
                new AdjacencyScan(query, sharedFormat, snapshot, start, budget, output).writePage(epoch);
                return output.toByteArray();
            };
        }

        @Override
        boolean isContinuation() {
            return cursor != null;
        }

        @Override
        byte[][] getEdgeLabels() {
            return labels;
        }

        private boolean isNeighborExcluded(ProbedUnits units, int key, long timestamp, ReadProgress progress) {
            ElementId neighbor = query.neighbor();
            return neighbor != null
                    && labels.length == 1
                    && cursor == null
                    && !hasUnappliedEdges(units, key, progress)
                    && store.getNeighborFilters()
                            .excludesNeighbor(units.createUnitKey(key), labels[0], neighbor, timestamp);
        }

        /** The edges to one neighbor in a long list take one seek, usually in blocks that RocksDB has cached. */
        private boolean trySeekNeighbor(
                ProbedUnits units, int key, long timestamp, ReadProgress progress, ByteWriter output) {
            if (query.neighbor() == null || cursor != null || progress.unapplied != null) {
                return false;
            }
            progress.workUnits += SEEK_WORK_UNITS;
            if (labels.length == 1) {
                store.getNeighborFilters().recordSeek(units.createUnitKey(key), labels[0]);
            }
            byte[] page = store.tryScanEdgesInline(
                    units.getHeader(key),
                    timestamp,
                    view -> createScan(units, key, timestamp, progress).apply(view));
            if (page != null) {
                output.writeRaw(page);
            }
            return page != null;
        }

        private static boolean hasUnappliedEdges(ProbedUnits units, int key, ReadProgress progress) {
            return progress.unapplied != null
                    && !progress.unapplied
                            .getAddedEdges(units.createUnitKey(key))
                            .isEmpty();
        }

        private boolean hasChangedResult(byte[] unitKey, Slice head, long timestamp) {
            return store.mayHaveChangeAfter(layout.getHeader(unitKey), timestamp)
                    && hasChangeThrough(
                            unitKey,
                            labels,
                            AdjacencyHead.findLimitKey(unitKey, head, labels, query.limit()),
                            timestamp);
        }

        private Outcome writeFromLists(
                byte[] unitKey, Slice head, long timestamp, ReadProgress progress, ByteWriter output) {
            Slice lists = expandHead(unitKey, head, labels, progress);
            if (lists == null) {
                return Outcome.NEEDS_LOAD;
            }
            Map<byte[], byte @Nullable []> addedEdges =
                    progress.unapplied == null ? Map.of() : progress.unapplied.getAddedEdges(unitKey);
            if (isPlain
                    && addedEdges.isEmpty()
                    && !hasChangedResult(unitKey, lists, timestamp)
                    && tryWriteFromHead(lists, output)) {
                return Outcome.WRITTEN;
            }
            Slice hotLists = labels.length == 1 && store.mayHaveChangeAfter(layout.getHeader(unitKey), timestamp)
                    ? store.findHotLists(unitKey, labels[0], lists, timestamp, estimateEntryCount())
                    : null;
            lists = hotLists != null ? hotLists : lists;
            NavigableMap<byte[], byte @Nullable []> undone =
                    hotLists != null ? Overlay.create() : store.undoUnit(unitKey, labels, lists, timestamp);
            if (undone == null) {
                return Outcome.NEEDS_SCAN;
            }
            undone.putAll(addedEdges);
            AdjacencySnapshot snapshot = new AdjacencySnapshot(unitKey, lists, labels, OverlayEntries.of(undone), null);
            int budget = progress.getVertexBudget();
            int pageOffset = output.getSize();
            AdjacencyScan scan = new AdjacencyScan(
                    query, format, snapshot, decodeCursor(unitKey, timestamp, cursor), budget, output);
            scan.writePage(edgeLayouts.getEpoch(unitKey, timestamp));
            int examinedCount = budget - scan.getRemainingBudget();
            progress.workUnits += examinedCount + undone.size();
            if (snapshot.needsDisk()) {
                output.truncate(pageOffset);
                return Outcome.NEEDS_SCAN;
            }
            progress.recordExaminedEntries(examinedCount);

            return Outcome.WRITTEN;
        }

        /** Returns how many of a list's first entries the query may examine, up to the size of a cached list. */
        private int estimateEntryCount() {
            int maxCount = AdjacencyHead.Limits.LIST.entryCount();
            return query.filters().isEmpty() && query.neighbor() == null && cursor == null
                    ? (int) Math.min(maxCount, 2L * query.limit() + 1)
                    : maxCount;
        }

        /** Writes nothing and returns false if the result extends beyond the cached entries. */
        private boolean tryWriteFromHead(Slice head, ByteWriter output) {
            boolean returnsNeighbors = query.output() == AdjacencyQuery.Output.NEIGHBORS;
            int pageOffset = AdjacencyPage.beginPage(output);
            int count = 0;
            AdjacencyHead lists = new AdjacencyHead(head);
            while (count < query.limit() && lists.nextList()) {
                if (!lists.hasLabel(labels)) {
                    continue;
                }
                int takenCount = Math.min(lists.getEntryCount(), query.limit() - count);
                count += takenCount;
                if (!lists.isComplete() && count < query.limit()) {
                    output.truncate(pageOffset);
                    return false;
                }
                if (returnsNeighbors) {
                    copyNeighbors(
                            lists.getEntries(),
                            EdgeFormat.readOrderType(lists.getListKey().newReader()),
                            takenCount,
                            output);
                }
            }
            AdjacencyPage.endPage(output, pageOffset, returnsNeighbors ? count : 0, count, null, null);
            return true;
        }
    }

    private static void copyNeighbors(Slice packedEntries, OrderType orderType, int count, ByteWriter output) {
        ByteReader entries = packedEntries.newReader();
        for (int index = 0; index < count; index++) {
            int keyLength = entries.readVarInt();
            int keyEnd = entries.getPosition() + keyLength;
            if (orderType != OrderType.NONE) {
                orderType.decode(entries);
            }
            int neighborOffset = entries.getPosition();
            ElementId.skip(entries);
            output.writeRaw(entries.getBuffer(), neighborOffset, entries.getPosition() - neighborOffset);
            entries.skip(keyEnd - entries.getPosition());
            entries.skip(entries.readVarInt());
        }
    }
}
