package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.StoredEntry;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Builds {@link AdjacencyHead}s from ascending edge keys, and seeks past the rest of each long list. */
final class AdjacencyHeadLoader {
    /** A seek costs about as much as this many steps. */
    private static final int MAX_SKIPPED_COUNT = 24;

    private final KeyValueIterator iterator;
    private final ByteWriter head = new ByteWriter(256);
    private final ByteWriter entries = new ByteWriter(256);
    private @Nullable OverlayEntries overlay;
    private byte[] overlayEndKey = Slice.EMPTY.array();
    private EntryCursor cursor;
    private byte @Nullable [] key;
    private int visitedKeyCount;

    /** Of the list in {@link #entries}. */
    private int entryCount;

    private boolean isComplete;

    AdjacencyHeadLoader(KeyValueIterator iterator) {
        this.iterator = iterator;
        this.cursor = EntryCursor.of(iterator);
    }

    /** Continues at {@code fromKey}, with the {@code unwritten} changes of the keys with that prefix on top of the iterator. */
    void start(byte[] fromKey, @Nullable StoreView unwritten) {
        overlay = null;
        if (unwritten != null) {
            KeyRange range = KeyRange.ofPrefix(fromKey);
            overlay = unwritten.openUnitOverlay(range);
            overlayEndKey = range.toKey();
        }
        seek(fromKey);
    }

    int getVisitedKeyCount() {
        return visitedKeyCount;
    }

    /** Returns the first key that was not loaded, or null at the end of the iterator. */
    byte @Nullable [] peekKey() {
        return key;
    }

    /**
     * Consumes the next keys of {@code unitKey} and returns their head. A list that the head does not hold in full is added to
     * {@code separateLists}, with its prefix, if {@code isRequested} accepts its list key and those are still small.
     */
    byte[] loadHead(byte[] unitKey, Predicate<Slice> isRequested, List<StoredEntry> separateLists) {
        head.truncate(0);
        long separateBytes = 0;
        while (key != null && KeyLayout.startsWith(key, unitKey)) {
            if (head.getSize() > AdjacencyHead.MAX_BYTES) {
                seek(KeyPrefixes.getPrefixEnd(unitKey));
                return AdjacencyHead.OVERSIZED.toByteArray();
            }
            byte[] listPrefix = Arrays.copyOf(key, EdgeFormat.getListEnd(key, unitKey.length));
            Slice listKey = Slice.of(listPrefix).skip(unitKey.length);
            UnitKind kind = separateBytes < AdjacencyHead.MAX_BYTES && isRequested.test(listKey)
                    ? UnitKind.LIST
                    : UnitKind.HEAD;
            readEntries(listPrefix, AdjacencyHead.Limits.of(kind, listKey));
            if (!AdjacencyHead.writeList(head, UnitKind.HEAD, listKey, entryCount, isComplete, Slice.of(entries))
                    && kind == UnitKind.LIST) {
                separateLists.add(new StoredEntry(listPrefix, encodeList(listKey)));
                separateBytes += separateLists.getLast().value().length;
            }
        }
        return head.toByteArray();
    }

    /** Consumes the next keys of a list whose unit key has {@code unitLength} bytes, and returns its cache entry. */
    byte[] loadList(byte[] listPrefix, int unitLength) {
        readEntries(listPrefix, AdjacencyHead.Limits.LIST);
        return encodeList(Slice.of(listPrefix).skip(unitLength));
    }

    private byte[] encodeList(Slice listKey) {
        ByteWriter list = new ByteWriter();
        AdjacencyHead.writeList(list, UnitKind.LIST, listKey, entryCount, isComplete, Slice.of(entries));
        return list.toByteArray();
    }

    private void readEntries(byte[] listPrefix, AdjacencyHead.Limits limits) {
        entries.truncate(0);
        entryCount = 0;
        int skippedCount = 0;
        while (key != null && KeyLayout.startsWith(key, listPrefix)) {
            if (entryCount < limits.entryCount() && entries.getSize() < limits.byteCount()) {
                AdjacencyHead.writeEntry(entries, Slice.of(key).skip(listPrefix.length), cursor.getValue());
                entryCount++;
                advance();
            } else if (++skippedCount < MAX_SKIPPED_COUNT) {
                advance();
            } else {
                seek(KeyPrefixes.getPrefixEnd(listPrefix));
            }
        }
        isComplete = skippedCount == 0;
    }

    private void seek(byte[] fromKey) {
        iterator.seek(fromKey);
        KeyRange remainder = new KeyRange(fromKey, overlayEndKey);
        cursor = overlay == null || remainder.isEmpty()
                ? EntryCursor.of(iterator)
                : Overlay.merge(EntryCursor.of(iterator), overlay, remainder, false);
        advance();
    }

    private void advance() {
        visitedKeyCount++;
        key = cursor.next() ? cursor.getKey() : null;
    }
}
