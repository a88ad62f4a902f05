package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.runtime.KeyValueIterator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds {@link AdjacencyHead}s from an ascending iterator over edge keys, and seeks past the rest of each long list. */
final class AdjacencyHeadLoader {
    private final KeyValueIterator iterator;
    private final ByteWriter head = new ByteWriter(512);
    private final ByteWriter entries = new ByteWriter(512);
    private byte @Nullable [] key;

    AdjacencyHeadLoader(KeyValueIterator iterator) {
        this.iterator = iterator;
        advance();
    }

    /** Returns the first key that was not loaded, or null at the end of the iterator. */
    byte @Nullable [] peekKey() {
        return key;
    }

    /** Consumes the next keys that belong to {@code groupKey}. */
    byte[] loadGroup(byte[] groupKey) {
        head.truncate(0);
        while (key != null && KeyLayout.startsWith(key, groupKey)) {
            loadList(Arrays.copyOf(key, EdgeFormat.getListEnd(key, groupKey.length)), groupKey.length);
        }
        return head.toByteArray();
    }

    private void loadList(byte[] listPrefix, int groupLength) {
        entries.truncate(0);
        int count = 0;
        boolean complete = true;
        while (key != null && KeyLayout.startsWith(key, listPrefix)) {
            if (count == AdjacencyHead.MAX_ENTRY_COUNT || entries.getSize() > AdjacencyHead.MAX_LIST_BYTES) {
                complete = false;
                iterator.seek(KeyPrefixes.getPrefixEnd(listPrefix));
            } else {
                Slice entryKey = new Slice(key, listPrefix.length, key.length - listPrefix.length);
                AdjacencyHead.writeEntry(entries, entryKey, iterator.getValue());
                count++;
            }
            advance();
        }
        Slice listKey = new Slice(listPrefix, groupLength, listPrefix.length - groupLength);
        AdjacencyHead.writeList(head, listKey, Slice.of(entries), count, complete);
    }

    private void advance() {
        key = iterator.next() ? iterator.getKey() : null;
    }
}
