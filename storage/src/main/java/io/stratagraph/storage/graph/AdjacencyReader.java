package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.protocol.storage.ReadOperation;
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
        byte[] groupKey = layout.getGroupKey(KeySpace.of(query.direction()), id);
        Slice head = store.findGroup(GroupKind.HEAD, Slice.of(groupKey));
        if (head == null) {
            return null;
        }
        byte[][] labels = names.encodeAll(query.labels());
        byte[] limitKey = AdjacencyHead.findLimitKey(groupKey, head, labels, query.limit());
        if (limitKey == null) {
            Slice lists = expandHead(groupKey, head, labels, new ReadProgress());
            limitKey = lists == null ? null : AdjacencyHead.findLimitKey(groupKey, lists, labels, query.limit());
        } else if (store.getHistoryFilter().isHeadUnchanged(layout.getHeader(groupKey), head, labels, timestamp)) {
            return limitKey;
        }
        return limitKey == null || hasChangeThrough(groupKey, labels, limitKey, timestamp) ? null : limitKey;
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
    private @Nullable Slice expandHead(byte[] groupKey, Slice head, byte[][] labels, ReadProgress progress) {
        expandedHead.truncate(0);
        int expandedCount = 0;
        boolean isLoaded = true;
        // The next cache operation invalidates head.
        for (AdjacencyHead lists = new AdjacencyHead(Slice.of(head.toSharedArray())); lists.nextList(); ) {
            if (lists.hasLabel(labels)) {
                Slice list = lists.isComplete() || ++expandedCount > MAX_EXPANDED_LIST_COUNT
                        ? lists.getList()
                        : progress.findGroup(store, GroupKind.LIST, lists.createListPrefix(groupKey));
                isLoaded &= list != null;
                if (list != null) {
                    list.writeTo(expandedHead);
                }
            }
        }
        return isLoaded ? Slice.of(expandedHead) : null;
    }

    /** Returns whether an edge up to {@code lastKey}, or any edge if that is null, may have changed after {@code timestamp}. */
    private boolean hasChangeThrough(byte[] groupKey, byte[][] labels, byte @Nullable [] lastKey, long timestamp) {
        return store.hasChangeAfter(
                groupKey, labels, timestamp, change -> lastKey == null || change.compareKey(lastKey) <= 0);
    }

    private AdjacencyCursor decodeCursor(byte[] groupKey, byte @Nullable [] cursor) {
        if (cursor == null) {
            return AdjacencyCursor.START;
        }
        AdjacencyCursor decoded = AdjacencyCursor.CODEC.fromBytes(cursor);
        edgeLayouts.checkEpoch(groupKey, decoded.epoch());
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
        Outcome writeResult(ProbedGroups groups, int key, long timestamp, ReadProgress progress, ByteWriter output) {
            Slice head = groups.findGroup(GroupKind.HEAD, key, progress);
            if (head == null) {
                return Outcome.NEEDS_LOAD;
            }
            boolean mayHaveChange = groups.mayHaveChangeAfter(key, timestamp);
            if (isPlain
                    && !hasUnappliedEdges(groups, key, progress)
                    && (!mayHaveChange
                            || store.getHistoryFilter().isHeadUnchanged(groups.getHeader(key), head, labels, timestamp)
                            || !hasChangedResult(groups.createGroupKey(key), head, timestamp))
                    && tryWriteFromHead(head, output)) {
                return Outcome.WRITTEN;
            }
            Outcome outcome = writeFromLists(groups.createGroupKey(key), head, timestamp, progress, output);
            return outcome == Outcome.NEEDS_SCAN && trySeekNeighbor(groups, key, timestamp, progress, output)
                    ? Outcome.WRITTEN
                    : outcome;
        }

        @Override
        Function<StoreView, byte[]> createScan(ProbedGroups groups, int key, ReadProgress progress) {
            byte[] groupKey = groups.createGroupKey(key);
            Slice lists = Slice.of(expandedHead.toByteArray());
            AdjacencyCursor start = decodeCursor(groupKey, cursor);
            long epoch = edgeLayouts.getEpoch(groupKey);
            EdgeFormat sharedFormat = new EdgeFormat(layout, names.getReadOnlyCopy());
            KeyRange range =
                    KeyRange.ofPrefix(labels.length == 1 ? KeyLayout.concatenate(groupKey, labels[0]) : groupKey);
            int budget = progress.getVertexBudget();
            progress.recordExaminedEntries(budget);
            return view -> {
                AdjacencySnapshot snapshot =
                        new AdjacencySnapshot(groupKey, lists, labels, view.createOverlay(range), view.disk());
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

        /** The edges to one neighbor in a long list take one seek, usually in blocks that RocksDB has cached. */
        private boolean trySeekNeighbor(
                ProbedGroups groups, int key, long timestamp, ReadProgress progress, ByteWriter output) {
            if (query.neighbor() == null || cursor != null || progress.unapplied != null) {
                return false;
            }
            progress.workUnits += SEEK_WORK_UNITS;
            byte[] page = store.tryScanEdgesInline(
                    groups.getHeader(key),
                    timestamp,
                    view -> createScan(groups, key, progress).apply(view));
            if (page != null) {
                output.writeRaw(page);
            }
            return page != null;
        }

        private static boolean hasUnappliedEdges(ProbedGroups groups, int key, ReadProgress progress) {
            return progress.unapplied != null
                    && !progress.unapplied
                            .getAddedEdges(groups.createGroupKey(key))
                            .isEmpty();
        }

        private boolean hasChangedResult(byte[] groupKey, Slice head, long timestamp) {
            return store.mayHaveChangeAfter(layout.getHeader(groupKey), timestamp)
                    && hasChangeThrough(
                            groupKey,
                            labels,
                            AdjacencyHead.findLimitKey(groupKey, head, labels, query.limit()),
                            timestamp);
        }

        private Outcome writeFromLists(
                byte[] groupKey, Slice head, long timestamp, ReadProgress progress, ByteWriter output) {
            Slice lists = expandHead(groupKey, head, labels, progress);
            if (lists == null) {
                return Outcome.NEEDS_LOAD;
            }
            Map<byte[], byte @Nullable []> addedEdges =
                    progress.unapplied == null ? Map.of() : progress.unapplied.getAddedEdges(groupKey);
            if (isPlain
                    && addedEdges.isEmpty()
                    && !hasChangedResult(groupKey, lists, timestamp)
                    && tryWriteFromHead(lists, output)) {
                return Outcome.WRITTEN;
            }
            NavigableMap<byte[], byte @Nullable []> undone = store.undoGroup(groupKey, labels, lists, timestamp);
            if (undone == null) {
                return Outcome.NEEDS_SCAN;
            }
            undone.putAll(addedEdges);
            AdjacencySnapshot snapshot = new AdjacencySnapshot(groupKey, lists, labels, undone, null);
            int budget = progress.getVertexBudget();
            int pageOffset = output.getSize();
            AdjacencyScan scan =
                    new AdjacencyScan(query, format, snapshot, decodeCursor(groupKey, cursor), budget, output);
            scan.writePage(edgeLayouts.getEpoch(groupKey));
            int examinedCount = budget - scan.getRemainingBudget();
            progress.workUnits += examinedCount + undone.size();
            if (snapshot.needsDisk()) {
                output.truncate(pageOffset);
                return Outcome.NEEDS_SCAN;
            }
            progress.recordExaminedEntries(examinedCount);

            return Outcome.WRITTEN;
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
