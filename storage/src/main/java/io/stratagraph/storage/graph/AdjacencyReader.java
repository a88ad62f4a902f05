package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import java.util.ArrayList;
import java.util.List;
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
    private final ByteWriter keyWriter = new ByteWriter();

    AdjacencyReader(VersionedStore store, KeyLayout layout, NameDictionary names, EdgeLayouts edgeLayouts) {
        this.store = store;
        this.layout = layout;
        this.names = names;
        this.format = new EdgeFormat(layout, names);
        this.edgeLayouts = edgeLayouts;
    }

    List<AdjacencyPage> read(AdjacencyQuery query, List<ElementId> ids, byte @Nullable [] cursor, long timestamp) {
        byte[][] labels = names.encodeAll(query.labels());
        boolean isPlain = cursor == null
                && query.filters().isEmpty()
                && query.order() == null
                && query.neighbor() == null
                && query.output() != AdjacencyQuery.Output.EDGES;
        List<AdjacencyPage> pages = new ArrayList<>(ids.size());
        int budget = OPERATION_BUDGET;
        for (ElementId id : ids) {
            layout.writeGroupKey(keyWriter, KeySpace.of(query.direction()), id);
            Slice head = store.getNewestGroup(Slice.of(keyWriter));
            AdjacencyPage page = isPlain && !store.mayHaveChangeAfter(Slice.of(keyWriter), timestamp)
                    ? readFromHead(query, labels, head)
                    : null;
            if (page == null) {
                byte[] groupKey = keyWriter.toByteArray();
                AdjacencyScan scan = new AdjacencyScan(
                        query,
                        format,
                        new AdjacencySnapshot(store, groupKey, head, labels, timestamp),
                        decodeCursor(groupKey, cursor),
                        Math.max(MIN_VERTEX_BUDGET, budget));
                page = scan.readPage(edgeLayouts.getEpoch(groupKey));
                budget = Math.min(budget, scan.getRemainingBudget());
            }
            pages.add(page);
        }
        return pages;
    }

    /** Returns the key of the edge at which the unordered {@code query} reaches its limit in one page, or null. */
    byte @Nullable [] findLimitKey(AdjacencyQuery query, ElementId id, long timestamp) {
        byte[] groupKey = layout.getGroupKey(KeySpace.of(query.direction()), id);
        Slice head = store.getNewestGroup(Slice.of(groupKey));
        AdjacencyScan scan = new AdjacencyScan(
                query,
                format,
                new AdjacencySnapshot(store, groupKey, head, names.encodeAll(query.labels()), timestamp),
                AdjacencyCursor.START,
                MIN_VERTEX_BUDGET);
        return scan.readPage(0).count() == query.limit() ? scan.getScannedKey() : null;
    }

    private AdjacencyCursor decodeCursor(byte[] groupKey, byte @Nullable [] cursor) {
        if (cursor == null) {
            return AdjacencyCursor.START;
        }
        AdjacencyCursor decoded = AdjacencyCursor.CODEC.fromBytes(cursor);
        edgeLayouts.checkEpoch(groupKey, decoded.epoch());
        return decoded;
    }

    /** Returns null if the answer extends beyond the cached entries. */
    private static @Nullable AdjacencyPage readFromHead(AdjacencyQuery query, byte[][] labels, Slice head) {
        ArrayList<ElementId> neighbors = new ArrayList<>(0);
        int count = 0;
        AdjacencyHead lists = new AdjacencyHead(head);
        while (count < query.limit() && lists.nextList()) {
            Slice listKey = lists.getListKey();
            if (!NameDictionary.isAcceptedAt(listKey.array(), listKey.offset(), labels)) {
                continue;
            }
            int takenCount = Math.min(lists.getEntryCount(), query.limit() - count);
            count += takenCount;
            if (!lists.isComplete() && count < query.limit()) {
                return null;
            }
            if (query.output() == AdjacencyQuery.Output.NEIGHBORS) {
                OrderType orderType = EdgeFormat.readOrderType(listKey.newReader());
                neighbors.ensureCapacity(count);
                addNeighbors(neighbors, lists.getEntries().newReader(), orderType, takenCount);
            }
        }
        return count == 0 ? AdjacencyPage.EMPTY : new AdjacencyPage(count, neighbors, List.of(), null);
    }

    private static void addNeighbors(List<ElementId> neighbors, ByteReader entries, OrderType orderType, int count) {
        for (int index = 0; index < count; index++) {
            int keyLength = entries.readVarInt();
            int keyEnd = entries.getPosition() + keyLength;
            if (orderType != OrderType.NONE) {
                orderType.decode(entries);
            }
            neighbors.add(ElementId.readFrom(entries));
            entries.skip(keyEnd - entries.getPosition());
            entries.skip(entries.readVarInt());
        }
    }
}
