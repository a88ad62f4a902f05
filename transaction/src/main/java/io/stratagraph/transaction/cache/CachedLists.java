package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.value.OrderType;
import io.stratagraph.protocol.stream.ChangeEvents;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of the edges of one vertex and direction: one of {@link Fields} for each cached label, called a <b>list</b>.
 *
 * <pre>
 * list = nothing if the label has no edge, or flags | sort type | order key | {@link CachedEdge}*
 * </pre>
 *
 * <p>Invariants: every cached edge exists, and a list that is not truncated has all. The edges are the first in the order of the leader's
 * keys. A list {@link #isSorted} only if its edges with the order key descend by its value, and precede the uncached ones in that order.
 */
final class CachedLists {
    static final int MAX_LIST_BYTES = 16 << 10;

    private static final int TRUNCATED = 1;

    /** The list is truncated at the long length instead of the short one. */
    private static final int LONG = 2;

    /** No further read would make the list longer. */
    private static final int FINAL = 4;

    /** The sort type is the ordinal of the {@link OrderType} of all values of the order key, or one of these. */
    private static final int UNSORTED = OrderType.NONE.ordinal();

    private static final int NO_VALUE = -1;

    private static final int FLAGS_OFFSET = Fields.HEADER_BYTES;
    private static final int SORT_TYPE_OFFSET = FLAGS_OFFSET + 1;
    private static final int ORDER_KEY_OFFSET = SORT_TYPE_OFFSET + 1;
    private static final int EDGES_OFFSET = ORDER_KEY_OFFSET + Short.BYTES;

    /**
     * What a fill has read of one label.
     *
     * @param edges the first ones in storage, or null if they cannot be cached
     * @param isVerified whether an ordered read has shown that no further edge precedes one of {@code edges} in the order of the values
     */
    record Prefix(@Nullable List<EdgeRecord> edges, boolean isTruncated, boolean isVerified) {
        static final Prefix UNCACHEABLE = new Prefix(null, true, false);
    }

    private CachedLists() {}

    /** Appends a list without edges. */
    static void writeEmptyList(ByteWriter writer, int label) {
        Fields.beginField(writer, label);
    }

    static void writeList(ByteWriter writer, Fill.ListShape shape, int orderKey, Prefix prefix, NameTable names) {
        int list = Fields.beginField(writer, shape.label());
        List<EdgeRecord> edges = prefix.edges == null ? List.of() : prefix.edges;
        if (edges.isEmpty() && !prefix.isTruncated) {
            return;
        }
        int flags =
                (shape.isLong() ? LONG : 0) | (prefix.isTruncated ? TRUNCATED : 0) | (prefix.edges == null ? FINAL : 0);
        writer.writeInt(orderKey);
        int sortType = NO_VALUE;
        int previous = Fields.NOT_FOUND;
        for (EdgeRecord record : edges) {
            int edge = writer.getSize();
            CachedEdge.writeEdge(writer, shape.direction(), record, orderKey, names);
            byte[] array = writer.getBuffer();
            boolean isFull = writer.getSize() - list > MAX_LIST_BYTES;
            // A replica that stores another order than the stream's leader yields no prefix of it.
            if (isFull || (previous >= 0 && CachedEdge.compareEdges(array, previous, array, edge, orderKey) >= 0)) {
                writer.truncate(isFull ? edge : list + EDGES_OFFSET);
                flags |= TRUNCATED | FINAL;
                sortType = isFull ? findSortType(sortType, edges, orderKey, names) : UNSORTED;
                break;
            }
            sortType = addSortType(sortType, CachedEdge.findProperty(array, edge, orderKey));
            previous = edge;
        }
        boolean isUnverified = prefix.isTruncated && !prefix.isVerified;
        writer.getBuffer()[list + FLAGS_OFFSET] = (byte) flags;
        writer.getBuffer()[list + SORT_TYPE_OFFSET] = (byte) (isUnverified ? UNSORTED : sortType);
        Fields.endField(writer, list);
    }

    /** Returns the offset of the first edge of {@code list}, which is not below its end if it has none. */
    static int getFirstEdge(int list) {
        return list + EDGES_OFFSET;
    }

    /** Returns whether the label has no edge, as most labels of a query with several have. */
    static boolean isEmpty(byte[] array, int list) {
        return Fields.getLength(array, list) == 0;
    }

    static boolean isTruncated(byte[] array, int list) {
        return (getFlags(array, list) & TRUNCATED) != 0;
    }

    static boolean isLong(byte[] array, int list) {
        return (getFlags(array, list) & LONG) != 0;
    }

    /** Returns whether the list, which must not be empty, is sorted by the descending values of {@code key}. */
    static boolean isSorted(byte[] array, int list, int key) {
        return Fields.readShort(array, list + ORDER_KEY_OFFSET) == key && array[list + SORT_TYPE_OFFSET] != UNSORTED;
    }

    /** Returns whether a new read could extend the list substantially. */
    static boolean isShort(byte[] array, int list, CacheOptions options) {
        if ((getFlags(array, list) & (TRUNCATED | FINAL)) != TRUNCATED) {
            return false;
        }
        int end = Fields.getEnd(array, list);
        return !isLong(array, list)
                || skipEdges(array, getFirstEdge(list), end, options.longListLength() / 2 - 1) >= end;
    }

    /** Returns whether {@code change} can affect neither {@code lists} nor any value that {@link #applyChange} derives from them. */
    static boolean ignoresChange(byte[] lists, Change change) {
        int list = Fields.findField(lists, 0, lists.length, change.scope());
        if (list == Fields.NOT_FOUND || !isTruncated(lists, list)) {
            return list == Fields.NOT_FOUND;
        }
        int end = Fields.getEnd(lists, list);
        int last = getFirstEdge(list);
        while (last < end && Fields.getEnd(lists, last) < end) {
            last = Fields.getEnd(lists, last);
        }
        return computeSortType(lists, list, change) == lists[list + SORT_TYPE_OFFSET]
                && (last >= end || CachedEdge.compareEdges(change.content(), 0, lists, last, change.orderKey()) > 0);
    }

    /** Returns {@code lists} after {@code change}, whose label they must have. A truncated list never extends past its end. */
    static byte[] applyChange(byte[] lists, Change change, CacheOptions options) {
        int list = Fields.findField(lists, 0, lists.length, change.scope());
        byte[] array = isEmpty(lists, list) ? addHeader(lists, list, change.orderKey()) : lists;
        int end = Fields.getEnd(array, list);
        int edge = getFirstEdge(list);
        int order = 1;
        while (edge < end
                && (order = CachedEdge.compareEdges(change.content(), 0, array, edge, change.orderKey())) > 0) {
            edge = Fields.getEnd(array, edge);
        }
        boolean isInserted = change.operation() == ChangeEvents.ADD_EDGE && (!isTruncated(array, list) || edge < end);
        byte[] result = Fields.replaceRange(
                array,
                edge,
                order == 0 ? Fields.getEnd(array, edge) : edge,
                isInserted ? change.content() : Fields.EMPTY);
        result[list + SORT_TYPE_OFFSET] = (byte) computeSortType(array, list, change);
        return truncateList(result, list, end + result.length - array.length, options);
    }

    /** Sets the length of {@code list}, which ends at {@code end}, and removes its excess edges. May modify {@code array}. */
    private static byte[] truncateList(byte[] array, int list, int end, CacheOptions options) {
        int maxLength = isLong(array, list) ? options.longListLength() : options.shortListLength();
        int keptEnd = getFirstEdge(list);
        for (int count = 0; count < maxLength && keptEnd < end; count++) {
            int next = Fields.getEnd(array, keptEnd);
            if (next - list > MAX_LIST_BYTES) {
                array[list + FLAGS_OFFSET] |= FINAL;
                break;
            }
            keptEnd = next;
        }
        Fields.setShort(array, list + Short.BYTES, keptEnd - list - Fields.HEADER_BYTES);
        if (keptEnd == end) {
            return array;
        }
        array[list + FLAGS_OFFSET] |= TRUNCATED;
        return Fields.replaceRange(array, keptEnd, end, Fields.EMPTY);
    }

    private static byte[] addHeader(byte[] lists, int list, int orderKey) {
        byte[] array = Fields.replaceRange(
                lists, list + FLAGS_OFFSET, list + FLAGS_OFFSET, new byte[EDGES_OFFSET - FLAGS_OFFSET]);
        Fields.setShort(array, list + Short.BYTES, EDGES_OFFSET - FLAGS_OFFSET);
        array[list + SORT_TYPE_OFFSET] = NO_VALUE;
        Fields.setShort(array, list + ORDER_KEY_OFFSET, orderKey);
        return array;
    }

    private static int getFlags(byte[] array, int list) {
        return isEmpty(array, list) ? 0 : array[list + FLAGS_OFFSET];
    }

    private static int skipEdges(byte[] array, int start, int end, int count) {
        int edge = start;
        for (int remaining = count; remaining > 0 && edge < end; remaining--) {
            edge = Fields.getEnd(array, edge);
        }
        return edge;
    }

    private static int computeSortType(byte[] array, int list, Change change) {
        int sortType = array[list + SORT_TYPE_OFFSET];
        return change.operation() == ChangeEvents.ADD_EDGE
                ? addSortType(sortType, CachedEdge.findProperty(change.content(), 0, change.orderKey()))
                : sortType;
    }

    /** Includes the edges that a list has no room for. */
    private static int findSortType(int sortType, List<EdgeRecord> edges, int orderKey, NameTable names) {
        int result = sortType;
        for (int index = 0; orderKey != NameTable.NO_TOKEN && index < edges.size(); index++) {
            result = addSortType(result, edges.get(index).properties().get(names.getName(orderKey)));
        }
        return result;
    }

    private static int addSortType(int sortType, @Nullable Object value) {
        int valueType = OrderType.of(value).ordinal();
        return value == null ? sortType : sortType == NO_VALUE || sortType == valueType ? valueType : UNSORTED;
    }
}
