package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import org.jspecify.annotations.Nullable;

/**
 * Answers adjacency reads. Neighbors and counts without a filter or an order come straight from the cached {@link
 * AdjacencyHead} when it suffices; every other read is an {@link AdjacencyScan}.
 */
final class AdjacencyReader {
    /** The entries that the scans of one operation may examine together: about a millisecond of work. */
    private static final int OPERATION_BUDGET = 2048;
    /** What each vertex may examine after that, so that a wide frontier of small vertices needs no further pages. */
    private static final int MIN_VERTEX_BUDGET = AdjacencyHead.MAX_ENTRY_COUNT;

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

    /** Returns the key of the edge at which the plain {@code query} reaches its limit, or null if the cache cannot tell. */
    byte @Nullable [] findLimitKey(AdjacencyQuery query, ElementId id, long timestamp) {
        byte[] groupKey = layout.getGroupKey(KeySpace.of(query.direction()), id);
        Slice head = store.getNewestGroup(Slice.of(groupKey));
        byte[][] labels = names.encodeAll(query.labels());
        byte[] limitKey = AdjacencyHead.findLimitKey(groupKey, head, labels, query.limit());
        return store.getHistoryFilter().isHeadUnchanged(layout.getHeader(groupKey), head, labels, timestamp)
                        || !hasChangeThrough(groupKey, labels, limitKey, timestamp)
                ? limitKey
                : null;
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
                    && query.filters().isEmpty()
                    && query.order() == null
                    && query.neighbor() == null
                    && query.output() != AdjacencyQuery.Output.EDGES;
        }

        @Override
        void writeAnswers(ProbedGroups groups, int firstKey, int endKey, long timestamp, ByteWriter output) {
            int budget = OPERATION_BUDGET;
            for (int key = firstKey; key < endKey; key++) {
                Slice head = groups.getNewestGroup(key);
                if (!isPlain
                        || (groups.mayHaveChangeAfter(key, timestamp)
                                && !store.getHistoryFilter()
                                        .isHeadUnchanged(groups.getHeader(key), head, labels, timestamp)
                                && hasChangedAnswer(groups.createGroupKey(key), head, timestamp))
                        || !tryWriteFromHead(head, output)) {
                    budget = Math.min(
                            budget, writeFromScan(groups.createGroupKey(key), head, timestamp, budget, output));
                }
            }
        }

        private boolean hasChangedAnswer(byte[] groupKey, Slice head, long timestamp) {
            return hasChangeThrough(
                    groupKey, labels, AdjacencyHead.findLimitKey(groupKey, head, labels, query.limit()), timestamp);
        }

        /** Returns what remains of {@code budget}. */
        private int writeFromScan(byte[] groupKey, Slice head, long timestamp, int budget, ByteWriter output) {
            AdjacencyScan scan = new AdjacencyScan(
                    query,
                    format,
                    new AdjacencySnapshot(store, groupKey, head, labels, timestamp),
                    decodeCursor(groupKey, cursor),
                    Math.max(MIN_VERTEX_BUDGET, budget));
            AdjacencyPage.CODEC.encode(output, scan.readPage(edgeLayouts.getEpoch(groupKey)));
            return scan.getRemainingBudget();
        }

        /** Writes nothing and returns false if the answer extends beyond the cached entries. */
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
            AdjacencyPage.endPage(output, pageOffset, returnsNeighbors ? count : 0, count);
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
