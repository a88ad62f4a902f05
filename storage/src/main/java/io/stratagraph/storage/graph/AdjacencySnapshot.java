package io.stratagraph.storage.graph;

import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.NameDictionary;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The lists of one direction of one vertex at a timestamp: their cached entries alone, or with the state store. */
final class AdjacencySnapshot {
    /** Opening a list visits all changes of the unit, so a read of the state store passes more lists than this with one cursor. */
    private static final int MAX_KNOWN_LIST_COUNT = 256;

    private final byte[] unitKey;
    private final byte[][] labels;
    private final boolean isOversized;
    private final OverlayEntries overlay;
    private final @Nullable KeyValueReader disk;
    private final Map<byte[], EdgeList> listsByPrefix = new TreeMap<>(Arrays::compareUnsigned);
    private boolean needsDisk;
    private @Nullable EdgeList describedList;

    /**
     * Selects the lists of the encoded {@code labels}, or all lists if there are none.
     *
     * @param overlay what turns {@code head}, and {@code disk} if given, into the snapshot
     */
    AdjacencySnapshot(
            byte[] unitKey, Slice head, byte[][] labels, OverlayEntries overlay, @Nullable KeyValueReader disk) {
        this.unitKey = unitKey;
        this.labels = labels;
        this.isOversized = AdjacencyHead.isOversized(head);
        this.overlay = overlay;
        this.disk = disk;
        for (AdjacencyHead lists = new AdjacencyHead(head); lists.nextList(); ) {
            addList(unitKey, lists.getListKey(), labels, lists.getEntries(), lists.isComplete());
        }
        Slice[] previousListKey = {Slice.EMPTY};
        overlay.visitKeys(key -> {
            int offset = key.offset() + unitKey.length;
            Slice listKey = new Slice(key.array(), offset, EdgeFormat.getListEnd(key.array(), offset) - offset);
            if (Slice.compare(listKey, previousListKey[0]) != 0) {
                addList(unitKey, listKey, labels, Slice.EMPTY, true);
                previousListKey[0] = listKey;
            }
        });
    }

    /** Returns false if the lists must be found by {@link #scanKeys}, which requires the state store. */
    boolean knowsLists() {
        return !isOversized && (disk == null || listsByPrefix.size() <= MAX_KNOWN_LIST_COUNT);
    }

    /** Returns the ranges of the selected lists, in key order. */
    List<KeyRange> listLabelRanges() {
        return labels.length == 0
                ? List.of(KeyRange.ofPrefix(unitKey))
                : Arrays.stream(labels)
                        .sorted(Arrays::compareUnsigned)
                        .map(label -> KeyRange.ofPrefix(KeyLayout.concatenate(unitKey, label)))
                        .toList();
    }

    /** Iterates over a non-empty {@code range}, which may span lists. */
    EntryCursor scanKeys(KeyRange range) {
        return Overlay.scan(Objects.requireNonNull(disk), overlay, range, false);
    }

    /** Returns the list of the edge {@code key}, without cached entries. */
    EdgeList describeList(byte[] key) {
        if (describedList == null || !KeyLayout.startsWith(key, describedList.prefix())) {
            byte[] prefix = Arrays.copyOf(key, EdgeFormat.getListEnd(key, unitKey.length));
            describedList = new EdgeList(
                    prefix,
                    EdgeFormat.readOrderType(
                            Slice.of(prefix).skip(unitKey.length).newReader()),
                    Slice.EMPTY,
                    false);
        }
        return describedList;
    }

    /** Returns the lists in key order. Requires {@link #knowsLists}. */
    Collection<EdgeList> getLists() {
        return listsByPrefix.values();
    }

    /** Returns whether a cursor has ended early for lack of the state store, which makes all results void. */
    boolean needsDisk() {
        return needsDisk;
    }

    /** Iterates over a non-empty {@code range} within {@code list}. */
    EntryCursor scan(EdgeList list, KeyRange range, boolean reverse) {
        if (list.complete() || (disk == null && !reverse)) {
            return Overlay.merge(list.scan(range, reverse, () -> needsDisk = true), overlay, range, reverse);
        }
        return disk == null ? requireDisk() : Overlay.scan(disk, overlay, range, reverse);
    }

    /** Iterates over at least the look-up keys of the snapshot's edges in {@code range}. */
    EntryCursor scanLookupKeys(EdgeFormat format, KeyRange range, boolean reverse) {
        if (disk == null) {
            return requireDisk();
        }
        NavigableMap<byte[], byte @Nullable []> lookupKeys = Overlay.create();
        overlay.visitKeys(key -> {
            byte[] lookupKey = format.getLookupKey(key.toByteArray());
            if (lookupKey != null && range.containsKey(lookupKey)) {
                lookupKeys.put(lookupKey, Slice.EMPTY.array());
            }
        });
        return Overlay.scan(disk, OverlayEntries.of(lookupKeys), range, reverse);
    }

    private EntryCursor requireDisk() {
        needsDisk = true;
        return EdgeList.iterate(Collections.emptyIterator());
    }

    private void addList(byte[] unitKey, Slice listKey, byte[][] labels, Slice entries, boolean complete) {
        if (knowsLists() && NameDictionary.isAcceptedAt(listKey.array(), listKey.offset(), labels)) {
            byte[] prefix = KeyLayout.concatenate(unitKey, listKey.array(), listKey.offset(), listKey.length());
            listsByPrefix.putIfAbsent(
                    prefix, new EdgeList(prefix, EdgeFormat.readOrderType(listKey.newReader()), entries, complete));
        }
    }
}
