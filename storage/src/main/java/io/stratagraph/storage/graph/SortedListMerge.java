package io.stratagraph.storage.graph;

import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.StoredEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Visits the edges of several lists that are sorted by one property, in the order of a query. */
final class SortedListMerge implements AutoCloseable {
    /** One list, with its cursor at {@code head}. */
    static final class Source {
        final EdgeList list;
        final EntryCursor cursor;

        /** Has only the key of the entry. Null after the last one. */
        private @Nullable SortCandidate head;

        private Source(EdgeList list, EntryCursor cursor) {
            this.list = list;
            this.cursor = cursor;
        }

        SortCandidate getHead() {
            return Objects.requireNonNull(head);
        }

        void advanceCursor() {
            head = null;
            if (cursor.next()) {
                byte[] key = cursor.getKey();
                Object value = Objects.requireNonNull(list.orderType().decode(list.readEntryKey(key)));
                head = new SortCandidate(new StoredEntry(key, Slice.EMPTY.array()), value);
            }
        }
    }

    private final Comparator<SortCandidate> order;
    private final List<Source> sources = new ArrayList<>(2);

    SortedListMerge(Comparator<SortCandidate> order) {
        this.order = order;
    }

    /** Takes ownership of {@code cursor}, which must be before its first entry. */
    void addList(EdgeList list, EntryCursor cursor) {
        sources.add(new Source(list, cursor));
        sources.getLast().advanceCursor();
    }

    /** Returns the source with the first head, or null if all have ended. */
    @Nullable
    Source findFirstSource() {
        Source first = null;
        for (Source source : sources) {
            if (source.head != null && (first == null || order.compare(source.head, first.getHead()) < 0)) {
                first = source;
            }
        }
        return first;
    }

    @Override
    public void close() {
        sources.forEach(source -> source.cursor.close());
    }
}
