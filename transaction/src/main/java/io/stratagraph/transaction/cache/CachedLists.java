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
 * list = nothing if the label has no edge, or credit | flags | sort type | order key | edge count | {@link CachedEdge}*
 * </pre>
 *
 * <p>Invariants: every cached edge exists, and a list that is not truncated has all. The edges are the first in the order of the leader's
 * keys. A list {@link #isSorted} only if its edges with the order key descend by its value, and precede the uncached ones in that order.
 */
final class CachedLists {
    static final int MAX_LIST_BYTES = 16 << 10;

    private static final int TRUNCATED = 1;

    /** No further read would make the list longer. */
    private static final int FINAL = 2;

    /** See {@link #isDeclined}. Such a list is truncated and final, and has no edge. */
    private static final int DECLINED = 4;

    /** The flags above these hold the {@link ListLength}. */
    private static final int LENGTH_SHIFT = 3;

    /** A list exceeds its length by up to this fraction, so that few insertions scan it for its end. */
    private static final int SLACK_DIVISOR = 16;

    /** The sort type is the ordinal of the {@link OrderType} of all values of the order key, or one of these. */
    private static final int UNSORTED = OrderType.NONE.ordinal();

    private static final int NO_VALUE = -1;

    private static final int CREDIT_OFFSET = Fields.HEADER_BYTES;
    private static final int FLAGS_OFFSET = CREDIT_OFFSET + 1;
    private static final int SORT_TYPE_OFFSET = FLAGS_OFFSET + 1;
    private static final int ORDER_KEY_OFFSET = SORT_TYPE_OFFSET + 1;
    private static final int COUNT_OFFSET = ORDER_KEY_OFFSET + Short.BYTES;
    private static final int EDGES_OFFSET = COUNT_OFFSET + Short.BYTES;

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
        int flags = (shape.length().ordinal() << LENGTH_SHIFT)
                | (prefix.isTruncated ? TRUNCATED : 0)
                | (prefix.edges == null ? FINAL | DECLINED : 0);
        writer.writeByte(Credits.INITIAL);
        writer.writeInt(orderKey);
        Fields.writeShort(writer, 0);
        int count = 0;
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
                count = isFull ? count : 0;
                flags |= TRUNCATED | FINAL;
                sortType = isFull ? findSortType(sortType, edges, orderKey, names) : UNSORTED;
                break;
            }
            sortType = addSortType(sortType, CachedEdge.findProperty(array, edge, orderKey));
            previous = edge;
            count++;
        }
        boolean isUnverified = prefix.isTruncated && !prefix.isVerified;
        writer.getBuffer()[list + FLAGS_OFFSET] = (byte) flags;
        writer.getBuffer()[list + SORT_TYPE_OFFSET] = (byte) (isUnverified ? UNSORTED : sortType);
        Fields.setShort(writer.getBuffer(), list + COUNT_OFFSET, count);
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

    /** Returns whether the list serves no query and needs no change, but keeps its label from being filled again. */
    static boolean isDeclined(byte[] array, int list) {
        return (getFlags(array, list) & DECLINED) != 0;
    }

    /** Returns a copy of {@code lists} in which that of {@code label} {@link #isDeclined}. */
    static byte[] declineList(byte[] lists, int label) {
        int list = Fields.findField(lists, 0, lists.length, label);
        byte[] declined = new byte[EDGES_OFFSET];
        Fields.setShort(declined, 0, label);
        declined[FLAGS_OFFSET] = TRUNCATED | FINAL | DECLINED;
        declined[SORT_TYPE_OFFSET] = (byte) UNSORTED;
        setExtent(declined, 0, EDGES_OFFSET, 0);
        return Fields.replaceRange(lists, list, Fields.getEnd(lists, list), declined);
    }

    /** Adds to the {@link Credits} of the list, which must not be empty. */
    static void recordHit(byte[] array, int list) {
        Credits.addHit(array, list + CREDIT_OFFSET);
    }

    /** Takes the {@code cost} of a change from the {@link Credits} of the list. Returns false if it has none left. */
    static boolean tryChargeChange(byte[] array, int list, int cost) {
        if (isEmpty(array, list)) {
            return true;
        }
        int credit = array[list + CREDIT_OFFSET];
        array[list + CREDIT_OFFSET] = (byte) Math.max(0, credit - cost);
        return credit > 0;
    }

    static ListLength getLength(byte[] array, int list) {
        return ListLength.fromOrdinal(getFlags(array, list) >>> LENGTH_SHIFT);
    }

    /** Returns whether the list, which must not be empty, is sorted by the descending values of {@code key}. */
    static boolean isSorted(byte[] array, int list, int key) {
        return Fields.readShort(array, list + ORDER_KEY_OFFSET) == key && array[list + SORT_TYPE_OFFSET] != UNSORTED;
    }

    /** Returns whether a new read could extend the list substantially. */
    static boolean isShort(byte[] array, int list, CacheOptions options) {
        return (getFlags(array, list) & (TRUNCATED | FINAL)) == TRUNCATED
                && (getLength(array, list) != ListLength.LONG
                        || Fields.readShort(array, list + COUNT_OFFSET) < options.longListLength() / 2);
    }

    /** Returns whether {@code change} can affect neither {@code lists} nor any value that {@link #applyChange} derives from them. */
    static boolean ignoresChange(byte[] lists, Change change) {
        int list = Fields.findField(lists, 0, lists.length, change.scope());
        return list == Fields.NOT_FOUND || ignoresChange(lists, list, change);
    }

    /** Like the other overload, for the {@code list} that has the label of {@code change}. */
    static boolean ignoresChange(byte[] array, int list, Change change) {
        return isTruncated(array, list)
                && computeSortType(array, list, change) == array[list + SORT_TYPE_OFFSET]
                && isPastEnd(array, list, change);
    }

    /** The newest edge of a sorted list is the first, so most changes of a long one take a single comparison. */
    private static boolean isPastEnd(byte[] lists, int list, Change change) {
        int end = Fields.getEnd(lists, list);
        int last = getFirstEdge(list);
        if (last >= end || !followsEdge(change, lists, last)) {
            return last >= end;
        }
        while (Fields.getEnd(lists, last) < end) {
            last = Fields.getEnd(lists, last);
        }
        return followsEdge(change, lists, last);
    }

    private static boolean followsEdge(Change change, byte[] lists, int edge) {
        return CachedEdge.compareEdges(change.content(), 0, lists, edge, change.orderKey()) > 0;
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
        int count = Fields.readShort(array, list + COUNT_OFFSET) + (isInserted ? 1 : 0) - (order == 0 ? 1 : 0);
        int newEnd = end + result.length - array.length;
        int maxCount = getLength(array, list).getEdgeCount(options);
        setExtent(result, list, newEnd, count);
        return count > maxCount + maxCount / SLACK_DIVISOR || newEnd - list > MAX_LIST_BYTES
                ? truncateList(result, list, maxCount)
                : result;
    }

    /** Removes the edges of {@code list} that exceed {@code maxCount} or its bytes; there must be one. Modifies {@code array}. */
    private static byte[] truncateList(byte[] array, int list, int maxCount) {
        int end = Fields.getEnd(array, list);
        int keptEnd = getFirstEdge(list);
        int count = 0;
        for (; count < maxCount && Fields.getEnd(array, keptEnd) - list <= MAX_LIST_BYTES; count++) {
            keptEnd = Fields.getEnd(array, keptEnd);
        }
        array[list + FLAGS_OFFSET] |= (byte) (TRUNCATED | (count < maxCount ? FINAL : 0));
        setExtent(array, list, keptEnd, count);
        return Fields.replaceRange(array, keptEnd, end, Fields.EMPTY);
    }

    private static void setExtent(byte[] array, int list, int end, int count) {
        Fields.setShort(array, list + Short.BYTES, end - list - Fields.HEADER_BYTES);
        Fields.setShort(array, list + COUNT_OFFSET, count);
    }

    private static byte[] addHeader(byte[] lists, int list, int orderKey) {
        byte[] array = Fields.replaceRange(
                lists, list + CREDIT_OFFSET, list + CREDIT_OFFSET, new byte[EDGES_OFFSET - CREDIT_OFFSET]);
        array[list + CREDIT_OFFSET] = Credits.INITIAL;
        Fields.setShort(array, list + Short.BYTES, EDGES_OFFSET - CREDIT_OFFSET);
        array[list + SORT_TYPE_OFFSET] = NO_VALUE;
        Fields.setShort(array, list + ORDER_KEY_OFFSET, orderKey);
        return array;
    }

    private static int getFlags(byte[] array, int list) {
        return isEmpty(array, list) ? 0 : array[list + FLAGS_OFFSET];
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
