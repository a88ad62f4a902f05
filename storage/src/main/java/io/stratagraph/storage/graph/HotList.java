package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first entries of one long list, each with the timestamp of its addition. New edges enter a list that is sorted by time at its
 * start, so they soon push the entries of a delayed snapshot out of the cache. This list keeps those, and a read passes the newer
 * ones by their timestamps alone.
 *
 * <p>Invariant: the entries are a prefix of the stored list. It is the only one of its label, and its only changes after {@link
 * #floorTimestamp} were additions.
 */
final class HotList {
    /** Over two seconds at 2,000 additions a second. */
    private static final int MAX_BYTES = 512 << 10;

    private static final int ENTRY_OVERHEAD_BYTES = 32;

    /** The unit key and the label. */
    private final byte[] labelPrefix;

    private final byte[] listPrefix;
    private final Slice listKey;
    private final long floorTimestamp;

    /** As {@link AdjacencyHead#writeEntry} packs them, in descending key order, so that the usual addition moves none. */
    private final List<byte[]> entries = new ArrayList<>();

    /** Parallel to {@link #entries}. */
    private final LongArrayList timestamps = new LongArrayList();

    private int byteCount;
    private long lastReadTimestamp;

    /** Copies the current list of {@code lists}. The caller must pass each change after {@code floorTimestamp} to {@link #trySetTimestamp}. */
    HotList(byte[] unitKey, byte[] labelPrefix, AdjacencyHead lists, long floorTimestamp) {
        this.labelPrefix = labelPrefix;
        this.listPrefix = lists.createListPrefix(unitKey);
        this.listKey = Slice.of(listPrefix).skip(unitKey.length);
        this.floorTimestamp = floorTimestamp;
        for (ByteReader reader = lists.getEntries().newReader(); reader.hasRemaining(); ) {
            insertEntry(entries.size(), Slice.read(reader), reader.readBytes(), floorTimestamp);
        }
        Collections.reverse(entries);
    }

    long getLastReadTimestamp() {
        return lastReadTimestamp;
    }

    /** Returns whether {@code key} has this list's vertex, direction and label. Others share its label slot. */
    boolean hasLabelOf(byte[] key) {
        return KeyLayout.startsWith(key, labelPrefix);
    }

    /** Records when the stored edge {@code key} was added. Returns false if it is in another list. */
    boolean trySetTimestamp(byte[] key, long timestamp) {
        if (!KeyLayout.startsWith(key, listPrefix)) {
            return false;
        }
        int index = searchEntry(key);
        if (index >= 0) {
            timestamps.set(index, timestamp);
        }
        return true;
    }

    /** Adds the edge {@code key}. Returns false, which makes this list invalid, if the edge exists or is in another list. */
    boolean tryAddEntry(byte[] key, byte[] value, long timestamp) {
        int index = KeyLayout.startsWith(key, listPrefix) ? -searchEntry(key) - 1 : -1;
        if (index > 0) {
            insertEntry(index, Slice.of(key).skip(listPrefix.length), value, timestamp);
        }
        if (byteCount > MAX_BYTES) {
            int removedCount = 0;
            while (byteCount > MAX_BYTES * 3 / 4) {
                byteCount -= entries.get(removedCount++).length + ENTRY_OVERHEAD_BYTES;
            }
            entries.subList(0, removedCount).clear();
            timestamps.removeElements(0, removedCount);
        }
        return index >= 0 && !entries.isEmpty();
    }

    /** Returns an incomplete list of at most the first {@code maxCount} entries at {@code timestamp}, or null if that is too low. */
    @Nullable
    Slice readList(long timestamp, int maxCount) {
        if (timestamp < floorTimestamp) {
            return null;
        }
        lastReadTimestamp = Math.max(lastReadTimestamp, timestamp);
        ByteWriter visible = new ByteWriter(maxCount * ENTRY_OVERHEAD_BYTES);
        int count = 0;
        for (int index = entries.size() - 1; index >= 0 && count < maxCount; index--) {
            if (timestamps.getLong(index) <= timestamp) {
                visible.writeRaw(entries.get(index));
                count++;
                if (visible.getSize() >= AdjacencyHead.Limits.LIST.byteCount()) {
                    break;
                }
            }
        }
        ByteWriter list = new ByteWriter(visible.getSize() + listKey.length() + ENTRY_OVERHEAD_BYTES);
        AdjacencyHead.writeList(list, UnitKind.LIST, listKey, count, false, Slice.of(visible));
        return Slice.of(list);
    }

    /** Returns what {@link Collections#binarySearch} does. */
    private int searchEntry(byte[] key) {
        ByteWriter entry = new ByteWriter(key.length);
        AdjacencyHead.writeEntry(entry, Slice.of(key).skip(listPrefix.length), Slice.EMPTY.array());
        return Collections.binarySearch(
                entries,
                entry.getBuffer(),
                (left, right) -> Slice.compare(Slice.read(new ByteReader(right)), Slice.read(new ByteReader(left))));
    }

    private void insertEntry(int index, Slice entryKey, byte[] value, long timestamp) {
        ByteWriter entry = new ByteWriter();
        AdjacencyHead.writeEntry(entry, entryKey, value);
        entries.add(index, entry.toByteArray());
        timestamps.add(index, timestamp);
        byteCount += entry.getSize() + ENTRY_OVERHEAD_BYTES;
    }
}
