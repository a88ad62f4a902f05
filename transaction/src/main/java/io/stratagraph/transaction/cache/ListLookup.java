package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.EdgeRanges;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.runtime.cache.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an {@link AdjacencyQuery} that names its labels on {@link CachedList}s. A truncated list suffices if the query reaches its
 * limit in it, or if a filter rejects every value of the order key that follows.
 */
final class ListLookup implements KeyLookup {
    /** A matching edge of an ordered query that the order of the lists does not serve. */
    private record Candidate(EdgeRecord record, List<String> keys, Slice edge) {}

    private final AdjacencyQuery query;
    private final int longListLength;
    private final ByteWriter keyBuffer;
    private final ByteWriter entryBuffer;
    private final Slice[] labels;
    private final int[] labelRanks;
    private final int[] filterKeyIndexes;
    private final @Nullable Slice neighbor;

    ListLookup(AdjacencyQuery query, int longListLength, ByteWriter keyBuffer, ByteWriter entryBuffer) {
        this.query = query;
        this.longListLength = longListLength;
        this.keyBuffer = keyBuffer;
        this.entryBuffer = entryBuffer;
        this.labels = new Slice[query.labels().size()];
        for (int index = 0; index < labels.length; index++) {
            labels[index] = CachedRow.encodeName(query.labels().get(index));
        }
        this.labelRanks = new int[labels.length];
        this.filterKeyIndexes = new int[query.filters().size()];
        this.neighbor = query.neighbor() == null ? null : Slice.of(ElementId.CODEC.toBytes(query.neighbor()));
    }

    @Override
    public Outcome writeResult(PartitionCache partition, ElementId id, long timestamp, ByteWriter output) {
        PageWriter page = new PageWriter(query, id, output);
        List<Candidate> candidates = query.order() == null ? List.of() : new ArrayList<>();
        for (int index = 0; index < labels.length; index++) {
            labelRanks[index] =
                    labels.length == 1 ? 0 : partition.getRank(query.labels().get(index));
        }
        for (int count = 0; count < labels.length && !page.isFull(); count++) {
            int labelIndex = takeFirstLabel();
            CacheEntry entry = partition.readEntry(Slice.of(createKey(id, labelIndex)), entryBuffer);
            if (entry != null
                    && entry.servesSnapshot(timestamp)
                    && entry.changes().isEmpty()
                    && CachedList.isEmpty(entry.base())) {
                continue;
            }
            CachedList list = entry == null ? null : readList(entry, timestamp);
            if (list == null) {
                return entry == null ? Outcome.ABSENT : Outcome.UNUSABLE;
            }
            if (!scanList(list, id, query.labels().get(labelIndex), page, candidates)) {
                return list.isShort(longListLength) ? Outcome.TOO_SHORT : Outcome.UNUSABLE;
            }
        }
        if (query.order() != null) {
            candidates.sort(
                    Comparator.comparing(Candidate::record, query.order().createEdgeComparator()));
            candidates.stream()
                    .limit(query.limit())
                    .forEach(edge -> page.addEdge(edge.record.key().label(), edge.keys, edge.edge));
        }
        page.endPage();
        return Outcome.HIT;
    }

    @Override
    public int getEntryCount() {
        return labels.length;
    }

    @Override
    public ByteWriter createKey(ElementId id, int entryIndex) {
        keyBuffer.truncate(0);
        ChangeEvents.writeListKeyPrefix(keyBuffer, id, query.direction());
        CachedRow.writeSlice(keyBuffer, labels[entryIndex]);
        return keyBuffer;
    }

    @Override
    public int hashEntries() {
        return 2 * query.labels().hashCode() + query.direction().ordinal();
    }

    /** Returns the index of the remaining label that the partition stores first. */
    private int takeFirstLabel() {
        int first = 0;
        for (int index = 1; index < labelRanks.length; index++) {
            first = labelRanks[index] < labelRanks[first] ? index : first;
        }
        labelRanks[first] = Integer.MAX_VALUE;
        return first;
    }

    private @Nullable CachedList readList(CacheEntry entry, long timestamp) {
        if (!entry.servesSnapshot(timestamp)) {
            return null;
        }
        CachedList list = CachedList.decode(entry.base());
        if (entry.changes().isEmpty()) {
            return list;
        }
        List<Mutation> mutations = entry.listMutations(
                timestamp, _ -> true, change -> query.matches(CachedList.getEdge(change.decodeMutation())));
        return mutations == null ? null : list.applyMutations(mutations, Integer.MAX_VALUE);
    }

    /** Adds the matches to {@code page}, or to {@code candidates} if they must be sorted. Returns false if it may have missed one. */
    private boolean scanList(CachedList list, ElementId id, String label, PageWriter page, List<Candidate> candidates) {
        PropertyOrder order = query.order();
        boolean isInOrder = order == null || (order.descending() && order.key().equals(list.orderKey()));
        int sortKeyIndex = order == null ? -1 : list.keys().indexOf(order.key());
        for (int index = 0; index < filterKeyIndexes.length; index++) {
            filterKeyIndexes[index] =
                    list.keys().indexOf(query.filters().get(index).key());
        }
        int matchCount = 0;
        for (ByteReader edges = list.edges().newReader(); edges.hasRemaining(); ) {
            Slice edge = Slice.read(edges);
            int failedIndex = findFailedFilter(edge);
            if (failedIndex >= 0 && rejectsRemainder(list, edge, failedIndex)) {
                return true;
            }
            if (failedIndex >= 0
                    || !hasNeighbor(edge)
                    || (order != null && CachedList.findProperty(edge, sortKeyIndex) == null)) {
                continue;
            }
            if (order == null || (isInOrder && labels.length == 1)) {
                page.addEdge(label, list.keys(), edge);
            } else {
                // The next list overwrites the entry's buffer.
                Slice copy = Slice.of(edge.toByteArray());
                EdgeRecord record = CachedList.decodeEdge(list.keys(), copy, id, query.direction(), label);
                candidates.add(new Candidate(record, list.keys(), copy));
            }
            if (page.isFull() || (isInOrder && ++matchCount >= query.limit())) {
                return true;
            }
        }
        return !list.isTruncated();
    }

    private int findFailedFilter(Slice edge) {
        for (int index = 0; index < filterKeyIndexes.length; index++) {
            Object value = CachedList.findProperty(edge, filterKeyIndexes[index]);
            if (value == null || !query.filters().get(index).testValue(value)) {
                return index;
            }
        }
        return -1;
    }

    private boolean rejectsRemainder(CachedList list, Slice edge, int filterIndex) {
        PropertyFilter filter = query.filters().get(filterIndex);
        Object value = filter.key().equals(list.orderKey())
                ? CachedList.findProperty(edge, filterKeyIndexes[filterIndex])
                : null;
        return value != null && EdgeRanges.rejectsAllThrough(filter, value);
    }

    /** The encoding of ids is prefix-free. */
    private boolean hasNeighbor(Slice edge) {
        return neighbor == null
                || (edge.length() >= neighbor.length()
                        && Slice.compare(new Slice(edge.array(), edge.offset(), neighbor.length()), neighbor) == 0);
    }
}
