package io.stratagraph.storage.graph;

import io.stratagraph.model.Timestamps;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link HotList}s of one partition. A read creates one when it would undo many additions; see journal/decisions/hot-partition.md. */
final class HotLists {
    /** Undoing fewer changes costs no more than reading a hot list. */
    private static final int MIN_CHANGE_COUNT = 16;

    private static final int MAX_LIST_COUNT = 8;
    private static final long MAX_UNREAD_TIME = Timestamps.fromMillis(5_000);

    private final UndoLog log;
    private final Int2ObjectMap<HotList> listsByLabelSlot = new Int2ObjectOpenHashMap<>();

    HotLists(UndoLog log) {
        this.log = log;
    }

    /** Follows a change of the edge {@code key}. {@code addedValue} is null unless the edge is new. */
    void applyWrite(int labelSlot, byte[] key, byte @Nullable [] addedValue, long timestamp) {
        HotList list = listsByLabelSlot.get(labelSlot);
        if (list != null
                && list.hasLabelOf(key)
                && (addedValue == null || !list.tryAddEntry(key, addedValue, timestamp))) {
            listsByLabelSlot.remove(labelSlot);
        }
    }

    void removeUnreadLists() {
        listsByLabelSlot
                .values()
                .removeIf(list -> log.getMaxTimestamp() - list.getLastReadTimestamp() > MAX_UNREAD_TIME);
    }

    /**
     * Returns what {@code lists}, the newest cached lists of the encoded {@code label}, were at {@code timestamp}, with at most {@code
     * maxCount} entries. Returns null if the caller must undo their changes instead.
     */
    @Nullable
    Slice findLists(byte[] unitKey, byte[] label, int labelSlot, Slice lists, long timestamp, int maxCount) {
        if (log.getLabelMaxTimestamp(labelSlot) <= timestamp) {
            return null;
        }
        byte[] labelPrefix = KeyLayout.concatenate(unitKey, label);
        HotList list = listsByLabelSlot.get(labelSlot);
        if (list == null && listsByLabelSlot.size() < MAX_LIST_COUNT) {
            list = tryCreateList(unitKey, labelPrefix, labelSlot, lists, timestamp);
        }
        return list != null && list.hasLabelOf(labelPrefix) ? list.readList(timestamp, maxCount) : null;
    }

    private @Nullable HotList tryCreateList(
            byte[] unitKey, byte[] labelPrefix, int labelSlot, Slice lists, long timestamp) {
        AdjacencyHead head = new AdjacencyHead(lists);
        List<Change> changes = new ArrayList<>();
        if (!head.nextList()
                || head.isComplete()
                || head.getList().length() < lists.length()
                || !log.visitLabelChangesAfter(
                        labelSlot,
                        timestamp,
                        KeyRange.ofPrefix(labelPrefix),
                        change -> change.isAddition()
                                && changes.add(change)
                                && changes.size() <= VersionedStore.MAX_PASSED_COUNT_ON_LOOP)
                || changes.size() < MIN_CHANGE_COUNT) {
            return null;
        }
        HotList list = new HotList(unitKey, labelPrefix, head, timestamp);
        for (Change change : changes.reversed()) {
            if (!list.trySetTimestamp(change.copyKey(), change.getTimestamp())) {
                return null;
            }
        }
        listsByLabelSlot.put(labelSlot, list);
        return list;
    }
}
