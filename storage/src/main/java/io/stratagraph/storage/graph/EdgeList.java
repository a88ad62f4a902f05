package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One list of a vertex at its newest state: the cached first entries, continued from the store.
 *
 * @param prefix the group key and the list key
 * @param entries the packed entries of the {@link AdjacencyHead}
 */
record EdgeList(byte[] prefix, OrderType orderType, Slice entries, boolean complete) {
    /** Iterates over the keys of this list with {@code fromKey <= key < toKey}. */
    EntryCursor scan(VersionedStore store, byte[] fromKey, byte[] toKey, boolean reverse) {
        if (reverse && !complete) {
            return store.scanNewest(fromKey, toKey, true);
        }
        EntryCursor forward = new ForwardCursor(store, fromKey, toKey);
        if (!reverse) {
            return forward;
        }
        List<StoredEntry> selected = new ArrayList<>();
        while (forward.next()) {
            selected.add(new StoredEntry(forward.getKey(), forward.getValue()));
        }
        return iterate(selected.reversed().iterator());
    }

    /** Adapts an iterator of entries. */
    static EntryCursor iterate(Iterator<StoredEntry> iterator) {
        return new EntryCursor() {
            private @Nullable StoredEntry entry;

            @Override
            public boolean next() {
                entry = iterator.hasNext() ? iterator.next() : null;
                return entry != null;
            }

            @Override
            public byte[] getKey() {
                return Objects.requireNonNull(entry).key();
            }

            @Override
            public byte[] getValue() {
                return Objects.requireNonNull(entry).value();
            }

            @Override
            public void close() {}
        };
    }

    /** Opens the store only when the range extends beyond the cached entries. */
    private final class ForwardCursor implements EntryCursor {
        private final VersionedStore store;
        private final byte[] fromKey;
        private final byte[] toKey;
        private final ByteReader reader = entries.newReader();
        private byte[] key = prefix;
        private Slice value = Slice.EMPTY;
        private @Nullable EntryCursor remainder;

        ForwardCursor(VersionedStore store, byte[] fromKey, byte[] toKey) {
            this.store = store;
            this.fromKey = fromKey;
            this.toKey = toKey;
        }

        @Override
        public boolean next() {
            while (reader.hasRemaining()) {
                Slice entryKey = Slice.read(reader);
                value = Slice.read(reader);
                key = KeyLayout.concatenate(prefix, entryKey.array(), entryKey.offset(), entryKey.length());
                if (Arrays.compareUnsigned(key, fromKey) >= 0) {
                    return Arrays.compareUnsigned(key, toKey) < 0;
                }
            }
            if (remainder == null) {
                byte[] startKey = KeyLayout.max(fromKey, KeyLayout.getSuccessor(key));
                if (complete || Arrays.compareUnsigned(startKey, toKey) >= 0) {
                    return false;
                }
                remainder = store.scanNewest(startKey, toKey, false);
            }
            return remainder.next();
        }

        @Override
        public byte[] getKey() {
            return remainder == null ? key : remainder.getKey();
        }

        @Override
        public byte[] getValue() {
            return remainder == null ? value.toByteArray() : remainder.getValue();
        }

        @Override
        public void close() {
            if (remainder != null) {
                remainder.close();
            }
        }
    }
}
