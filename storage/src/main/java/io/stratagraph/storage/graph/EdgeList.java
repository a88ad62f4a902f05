package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.value.OrderType;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.StoredEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One list of a vertex at its newest state: its cached first entries.
 *
 * @param prefix the unit key and the list key
 * @param entries the packed entries of the {@link AdjacencyHead}
 */
record EdgeList(byte[] prefix, OrderType orderType, Slice entries, boolean complete) {
    /** Iterates over the cached keys in {@code range}. Runs {@code onExhausted} at their end if the range may have more. */
    EntryCursor scan(KeyRange range, boolean reverse, Runnable onExhausted) {
        EntryCursor forward = new ForwardCursor(range, onExhausted);
        if (!reverse) {
            return forward;
        }
        List<StoredEntry> selected = new ArrayList<>();
        while (forward.next()) {
            selected.add(new StoredEntry(forward.getKey(), forward.getValue()));
        }
        return iterate(selected.reversed().iterator());
    }

    /** Returns a reader of {@code key}, which is in this list, at its order value. */
    ByteReader readEntryKey(byte[] key) {
        return new ByteReader(key, prefix.length, key.length - prefix.length);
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

    private final class ForwardCursor implements EntryCursor {
        private final Slice firstEntryKey;
        private final byte[] toKey;
        private final Runnable onExhausted;
        private final ByteReader reader = entries.newReader();
        private byte[] key = prefix;
        private Slice value = Slice.EMPTY;
        private boolean hasStarted;

        ForwardCursor(KeyRange range, Runnable onExhausted) {
            this.firstEntryKey = Slice.of(range.fromKey()).skip(prefix.length);
            this.toKey = range.toKey();
            this.onExhausted = onExhausted;
        }

        @Override
        public boolean next() {
            while (reader.hasRemaining()) {
                Slice entryKey = Slice.read(reader);
                value = Slice.read(reader);
                hasStarted = hasStarted || Slice.compare(entryKey, firstEntryKey) >= 0;
                if (hasStarted) {
                    key = KeyLayout.concatenate(prefix, entryKey.array(), entryKey.offset(), entryKey.length());
                    return Arrays.compareUnsigned(key, toKey) < 0;
                }
            }
            if (!complete) {
                onExhausted.run();
            }
            return false;
        }

        @Override
        public byte[] getKey() {
            return key;
        }

        @Override
        public byte[] getValue() {
            return value.toByteArray();
        }

        @Override
        public void close() {}
    }
}
