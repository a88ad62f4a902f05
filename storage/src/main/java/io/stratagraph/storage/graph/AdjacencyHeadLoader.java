package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.runtime.KeyValueIterator;
import java.util.Arrays;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Builds {@link AdjacencyHead}s from ascending edge keys, and seeks past the rest of each long list. */
final class AdjacencyHeadLoader {
    /** A seek costs about as much as this many steps. */
    private static final int MAX_SKIPPED_COUNT = 24;

    private final KeyValueIterator iterator;
    private final ByteWriter head = new ByteWriter(256);
    private final ByteWriter entries = new ByteWriter(256);
    private NavigableMap<byte[], byte @Nullable []> overlay = Overlay.create();
    private EntryCursor cursor;
    private byte @Nullable [] key;

    AdjacencyHeadLoader(KeyValueIterator iterator) {
        this.iterator = iterator;
        this.cursor = EntryCursor.of(iterator);
    }

    /** Continues at {@code fromKey}, with {@code unwritten} on top of the iterator. */
    void start(byte[] fromKey, NavigableMap<byte[], byte @Nullable []> unwritten) {
        overlay = unwritten;
        seek(fromKey);
    }

    /** Returns the first key that was not loaded, or null at the end of the iterator. */
    byte @Nullable [] peekKey() {
        return key;
    }

    /** Consumes the next keys that start with {@code keyPrefix}, a group key of {@code groupLength} bytes or a list prefix. */
    byte[] loadLists(GroupKind kind, byte[] keyPrefix, int groupLength) {
        head.truncate(0);
        while (key != null && KeyLayout.startsWith(key, keyPrefix)) {
            loadList(kind, Arrays.copyOf(key, EdgeFormat.getListEnd(key, groupLength)), groupLength);
        }
        return head.toByteArray();
    }

    private void loadList(GroupKind kind, byte[] listPrefix, int groupLength) {
        Slice listKey = Slice.of(listPrefix).skip(groupLength);
        AdjacencyHead.Limits limits = AdjacencyHead.Limits.of(kind, listKey);
        entries.truncate(0);
        int count = 0;
        int skippedCount = 0;
        while (key != null && KeyLayout.startsWith(key, listPrefix)) {
            if (count < limits.entryCount() && entries.getSize() < limits.byteCount()) {
                AdjacencyHead.writeEntry(entries, Slice.of(key).skip(listPrefix.length), cursor.getValue());
                count++;
                advance();
            } else if (++skippedCount < MAX_SKIPPED_COUNT) {
                advance();
            } else {
                seek(KeyPrefixes.getPrefixEnd(listPrefix));
            }
        }
        AdjacencyHead.writeList(head, kind, listKey, count, skippedCount == 0, Slice.of(entries));
    }

    private void seek(byte[] fromKey) {
        iterator.seek(fromKey);
        cursor = overlay.isEmpty()
                ? EntryCursor.of(iterator)
                : new OverlayCursor(
                        EntryCursor.of(iterator),
                        overlay.tailMap(fromKey).entrySet().iterator(),
                        false);
        advance();
    }

    private void advance() {
        key = cursor.next() ? cursor.getKey() : null;
    }
}
