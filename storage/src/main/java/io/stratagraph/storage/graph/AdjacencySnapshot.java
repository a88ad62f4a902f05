package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteReader;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The lists of one direction of one vertex at a timestamp. Valid until the next write or cache access. */
final class AdjacencySnapshot {
    private final VersionedStore store;
    private final long timestamp;
    private final NavigableMap<byte[], byte @Nullable []> undone;
    private final Map<byte[], EdgeList> listsByPrefix = new TreeMap<>(Arrays::compareUnsigned);

    /** Selects the lists of the encoded {@code labels}, or all lists if there are none. */
    AdjacencySnapshot(VersionedStore store, byte[] groupKey, Slice head, byte[][] labels, long timestamp) {
        this.store = store;
        this.timestamp = timestamp;
        undone = store.undoGroup(groupKey, labels, timestamp);
        for (AdjacencyHead lists = new AdjacencyHead(head); lists.nextList(); ) {
            addList(groupKey, lists.getListKey(), labels, lists.getEntries(), lists.isComplete());
        }
        for (byte[] key : undone.keySet()) {
            int listKeyLength = EdgeFormat.getListEnd(key, groupKey.length) - groupKey.length;
            addList(groupKey, new Slice(key, groupKey.length, listKeyLength), labels, Slice.EMPTY, true);
        }
    }

    /** Returns the lists in key order. */
    Collection<EdgeList> getLists() {
        return listsByPrefix.values();
    }

    /** Iterates over a non-empty {@code range} within {@code list}. */
    EntryCursor scan(EdgeList list, KeyRange range, boolean reverse) {
        EntryCursor newest = list.scan(store, range.fromKey(), range.toKey(), reverse);
        if (undone.isEmpty()) {
            return newest;
        }
        NavigableMap<byte[], byte @Nullable []> overlay = undone.subMap(range.fromKey(), true, range.toKey(), false);
        return new OverlayCursor(
                newest, (reverse ? overlay.descendingMap() : overlay).entrySet().iterator(), reverse);
    }

    EntryCursor scanLookupKeys(KeyRange range, boolean reverse) {
        return store.scan(range.fromKey(), range.toKey(), reverse, timestamp);
    }

    private void addList(byte[] groupKey, Slice listKey, byte[][] labels, Slice entries, boolean complete) {
        if (NameDictionary.isAcceptedAt(listKey.array(), listKey.offset(), labels)) {
            byte[] prefix = KeyLayout.concatenate(groupKey, listKey.array(), listKey.offset(), listKey.length());
            ByteReader reader = listKey.newReader();
            listsByPrefix.putIfAbsent(
                    prefix, new EdgeList(prefix, EdgeFormat.readOrderType(reader), entries, complete));
        }
    }
}
