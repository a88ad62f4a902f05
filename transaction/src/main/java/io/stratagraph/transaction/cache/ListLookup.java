package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.EdgeRanges;
import io.stratagraph.model.query.EncodedFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.transaction.read.ResultColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an {@link AdjacencyQuery} that names its labels on {@link CachedLists}. A truncated list suffices if the query reaches its
 * limit in it, or if it is sorted and a filter rejects every value that follows.
 */
final class ListLookup extends KeyLookup {
    /** A matching edge of an ordered query that the order of one list does not serve. */
    private record Candidate(EdgeRecord record, int label, int edge) {}

    private final AdjacencyQuery query;
    private final CacheOptions options;
    private final IdList vertices;
    private final int[] labels;
    private final int[] filterKeys;
    private final EncodedFilter[] filters;
    private final int sortKey;
    private final byte @Nullable [] neighbor;
    private final boolean selectsAllEdges;
    private final PageWriter page;

    /** The lists of the current vertex that have one of the labels and are not empty. */
    private final int[] lists;

    ListLookup(
            AdjacencyQuery query,
            NameTable names,
            CacheOptions options,
            IdList vertices,
            ResultColumn<?> results,
            ByteWriter output) {
        super(ChangeEvents.getTarget(query.direction()), names, null, results, output);
        this.query = query;
        this.options = options;
        this.vertices = vertices;
        this.labels = findTokens(query.labels());
        this.filterKeys = findKeyTokens(query.filters());
        this.filters = EncodedFilter.compileFilters(query.filters());
        this.sortKey = query.order() == null
                ? NameTable.NO_TOKEN
                : findToken(query.order().key());
        this.neighbor = query.neighbor() == null ? null : ElementId.CODEC.toBytes(query.neighbor());
        this.selectsAllEdges = filterKeys.length == 0 && query.order() == null && neighbor == null;
        this.page = new PageWriter(query, this, vertices, results);
        this.lists = new int[labels.length];
    }

    @Override
    Outcome evaluateValue(PartitionCache partition, byte[] array, int start, int end, int index) {
        int labelCount = 0;
        int listCount = 0;
        for (int list = start; list < end && labelCount < labels.length; list = Fields.getEnd(array, list)) {
            if (NameTable.containsToken(labels, Fields.getToken(array, list))) {
                labelCount++;
                lists[listCount] = list;
                listCount += CachedLists.isEmpty(array, list) ? 0 : 1;
            }
        }
        if (labelCount < labels.length) {
            return Outcome.ABSENT;
        }
        PropertyOrder order = query.order();
        if (listCount > 1 && order == null && !trySortLists(partition, array, listCount)) {
            return Outcome.UNUSABLE;
        }
        List<Candidate> candidates = order == null || listCount == 0 || (listCount == 1 && isInOrder(array, lists[0]))
                ? null
                : new ArrayList<>();
        page.beginPage(index);
        for (int count = 0; count < listCount && !page.isFull(); count++) {
            if (!scanList(array, lists[count], index, candidates)) {
                page.discardPage();
                return CachedLists.isShort(array, lists[count], options) ? Outcome.TOO_SHORT : Outcome.UNUSABLE;
            }
        }
        if (order != null && candidates != null) {
            candidates.sort(Comparator.comparing(Candidate::record, order.createEdgeComparator()));
            candidates.stream().limit(query.limit()).forEach(first -> page.addEdge(first.label, array, first.edge));
        }
        page.endPage();
        return Outcome.HIT;
    }

    @Override
    void recordHit(byte[] array, int start, int end) {
        for (int list = start; list < end; list = Fields.getEnd(array, list)) {
            if (!CachedLists.isEmpty(array, list) && NameTable.containsToken(labels, Fields.getToken(array, list))) {
                CachedLists.recordHit(array, list);
            }
        }
    }

    @Override
    public boolean test(Change change) {
        return NameTable.containsToken(labels, change.scope())
                && (change.isExclusion()
                        || (findFailedFilter(change.content(), 0) < 0 && hasNeighborAndSortKey(change.content(), 0)));
    }

    /** Puts {@code lists} into the order in which the partition stores them. Returns false if that is unknown. */
    private boolean trySortLists(PartitionCache partition, byte[] array, int listCount) {
        for (int sortedCount = 0; sortedCount < listCount; sortedCount++) {
            int list = lists[sortedCount];
            int rank = partition.getRank(Fields.getToken(array, list));
            if (rank == PartitionCache.NO_RANK) {
                return false;
            }
            int index = sortedCount;
            for (; index > 0 && partition.getRank(Fields.getToken(array, lists[index - 1])) > rank; index--) {
                lists[index] = lists[index - 1];
            }
            lists[index] = list;
        }
        return true;
    }

    private boolean isInOrder(byte[] array, int list) {
        PropertyOrder order = query.order();
        return order == null || (order.descending() && CachedLists.isSorted(array, list, sortKey));
    }

    /** Adds the matches to {@code candidates}, or to the page if that is null. Returns false if it may have missed one. */
    private boolean scanList(byte[] array, int list, int index, @Nullable List<Candidate> candidates) {
        int label = Fields.getToken(array, list);
        int end = Fields.getEnd(array, list);
        if (selectsAllEdges) {
            page.addEdges(label, array, CachedLists.getFirstEdge(list), end);
            return page.isFull() || !CachedLists.isTruncated(array, list);
        }
        int remainingCount = isInOrder(array, list) ? query.limit() : Integer.MAX_VALUE;
        for (int edge = CachedLists.getFirstEdge(list); edge < end; edge = Fields.getEnd(array, edge)) {
            int failedIndex = findFailedFilter(array, edge);
            if (failedIndex >= 0 && rejectsRemainder(array, list, edge, failedIndex)) {
                return true;
            }
            if (failedIndex >= 0 || !hasNeighborAndSortKey(array, edge)) {
                continue;
            }
            if (candidates == null) {
                page.addEdge(label, array, edge);
            } else {
                EdgeRecord record = CachedEdge.decodeEdge(
                        array, edge, vertices.get(index), query.direction(), names.getName(label), names);
                candidates.add(new Candidate(record, label, edge));
            }
            if (page.isFull() || --remainingCount == 0) {
                return true;
            }
        }
        return !CachedLists.isTruncated(array, list);
    }

    private int findFailedFilter(byte[] array, int edge) {
        for (int index = 0; index < filterKeys.length; index++) {
            int field = CachedEdge.findField(array, edge, filterKeys[index]);
            if (field == Fields.NOT_FOUND || !filters[index].testValue(array, field + Fields.HEADER_BYTES)) {
                return index;
            }
        }
        return -1;
    }

    private boolean rejectsRemainder(byte[] array, int list, int edge, int filterIndex) {
        int key = filterKeys[filterIndex];
        Object value = CachedLists.isSorted(array, list, key) ? CachedEdge.findProperty(array, edge, key) : null;
        return value != null && EdgeRanges.rejectsAllThrough(query.filters().get(filterIndex), value);
    }

    /** The encoding of ids is prefix-free. */
    private boolean hasNeighborAndSortKey(byte[] array, int edge) {
        int start = CachedEdge.getIdsOffset(edge);
        int properties = CachedEdge.getPropertiesOffset(array, edge);
        return (neighbor == null
                        || Arrays.equals(
                                array,
                                start,
                                Math.min(properties, start + neighbor.length),
                                neighbor,
                                0,
                                neighbor.length))
                && (sortKey == NameTable.NO_TOKEN
                        || Fields.findField(array, properties, Fields.getEnd(array, edge), sortKey)
                                != Fields.NOT_FOUND);
    }
}
