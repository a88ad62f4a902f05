package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.InterestSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one partition, by target and vertex. The cache's loop writes, and lanes read without a lock.
 *
 * <p>Most entries are {@linkplain PackedEntry packed}, and a hit on one reads a word of the index and the entry. A change
 * {@linkplain OpenEntry opens} the entry, and its merge appends a new packed one. A negative location is the complement of the index of
 * an open entry. Two keys with the same tag evict each other.
 */
final class EntryTable {
    interface ValueFunction {
        long apply(int tag, StoredValue value);
    }

    private static final int OPEN_ENTRY_BYTES = 160;
    private static final int CHANGE_BYTES = 96;

    /** Below its capacity, the log is compacted once it has this multiple of its entries' size. */
    private static final int MAX_LOG_GROWTH = 3;

    private static final int MIN_COMPACTED_BYTES = 64 << 10;

    /** Bounds the pause of one insertion: after so many segments, cleaning keeps no entry. */
    private static final int MAX_COPIED_SEGMENT_COUNT = 8;

    private static final VarHandle OPEN_ENTRY = MethodHandles.arrayElementVarHandle(OpenEntry[].class);

    private final long capacityBytes;
    private final EntryIndex index = new EntryIndex();
    private final EntryLog log;
    private final IntArrayList freeIndexes = new IntArrayList();
    private volatile @Nullable OpenEntry[] openEntries = new OpenEntry[0];
    private IntArrayList changedTags = new IntArrayList();
    private long packedBytes;
    private long openBytes;
    private long reservedBytes;

    EntryTable(long capacityBytes, ReadSections sections) {
        this.log = new EntryLog(sections);
        this.capacityBytes = Math.min(capacityBytes, EntryLog.MAX_CAPACITY_BYTES);
    }

    /** Thread-safe. */
    long[] getIndexWords() {
        return index.getWords();
    }

    /** Thread-safe. */
    int findLocation(int tag) {
        return EntryIndex.findLocation(index.getWords(), tag);
    }

    /** See {@link EntryLog#peekSegment}. Thread-safe. */
    byte @Nullable [] peekSegment(int location) {
        return log.peekSegment(location);
    }

    /** Returns the entry at the negative {@code location}, which may by now have another key, or null. Thread-safe. */
    @Nullable
    OpenEntry findOpenEntry(int location) {
        return (OpenEntry) OPEN_ENTRY.getAcquire(openEntries, ~location);
    }

    /** Returns the entry of a key, or null. That of a packed entry is a copy, which {@link #putEntry} opens. */
    @Nullable
    OpenEntry findEntry(int target, int tag, byte[] array, int idOffset, int idLength) {
        int location = findLocation(tag);
        OpenEntry entry = location < 0 ? findOpenEntry(location) : location > 0 ? unpackEntry(tag, location) : null;
        return entry != null
                        && entry.target == target
                        && Arrays.equals(
                                entry.encodedId, 0, entry.encodedId.length, array, idOffset, idOffset + idLength)
                ? entry
                : null;
    }

    @Nullable
    OpenEntry findEntry(int target, byte[] encodedId) {
        return findEntry(target, computeTag(target, encodedId), encodedId, 0, encodedId.length);
    }

    /** Returns the newest value of {@code tag}, or null. It copies nothing, unlike {@link #findEntry}. */
    @Nullable
    StoredValue findValue(int tag) {
        int location = findLocation(tag);
        return location == EntryIndex.NO_LOCATION ? null : viewValue(location);
    }

    /** Returns the bitwise or of {@code function} over the entries from the unsigned {@code firstTag} through {@code lastTag}. */
    long combineEntries(int firstTag, int lastTag, ValueFunction function) {
        return index.combineRange(firstTag, lastTag, (tag, location) -> function.apply(tag, viewValue(location)));
    }

    int getEntryCount() {
        return index.getCount();
    }

    /** Records that the entry of {@code tag} has gained or lost a key. */
    void markTagChanged(int tag) {
        changedTags.add(tag);
    }

    boolean hasChangedTags() {
        return !changedTags.isEmpty();
    }

    IntArrayList takeChangedTags() {
        IntArrayList tags = changedTags;
        changedTags = new IntArrayList();
        return tags;
    }

    /** Returns an entry that {@link #putEntry} adds. */
    static OpenEntry createEntry(int target, byte[] encodedId, CacheEntry state) {
        return new OpenEntry(target, computeTag(target, encodedId), encodedId, state, Credits.INITIAL);
    }

    /** Makes {@code entry} that of its tag, with {@code state}, or else leaves the tag absent. Packs it if {@code state} permits. */
    void putEntry(OpenEntry entry, CacheEntry state) {
        if (state.isPackable()) {
            packEntry(entry, state);
            return;
        }
        int byteCount = OPEN_ENTRY_BYTES + state.countValueBytes() + state.changes().length * CHANGE_BYTES;
        if (openBytes + byteCount - entry.chargedBytes > capacityBytes / 4) {
            removeEntry(entry.tag);
            return;
        }
        openBytes += byteCount - entry.chargedBytes;
        entry.chargedBytes = byteCount;
        entry.state = state;
        if (!entry.isOpen()) {
            entry.index = takeFreeIndex();
            OPEN_ENTRY.setRelease(openEntries, entry.index, entry);
            releaseLocation(index.putLocation(entry.tag, ~entry.index));
        }
    }

    void removeEntry(int tag) {
        releaseLocation(index.removeLocation(tag));
        markTagChanged(tag);
    }

    void removeOpenEntries() {
        for (OpenEntry entry : openEntries) {
            if (entry != null) {
                removeEntry(entry.tag);
            }
        }
    }

    /** Rewrites the oldest segment, so that the replaced and removed entries in it leave memory. */
    void compactOldestSegment() {
        if (log.getSegmentCount() > 0) {
            cleanOldestSegment(0);
        }
        log.discardRetiredSegments();
    }

    long getCapacityBytes() {
        return capacityBytes;
    }

    /** Leaves {@code byteCount} of the capacity to others, from the next insertion on. */
    void setReservedBytes(long byteCount) {
        reservedBytes = byteCount;
    }

    int getSegmentCount() {
        return log.getSegmentCount();
    }

    /** Returns whether further entries will evict others. Any thread may call it for an estimate. */
    boolean isFull() {
        return getEntryBytes() + index.getByteCount() > (capacityBytes - reservedBytes) / 4 * 3;
    }

    /** Returns the size of the current entries. Any thread may call it for an estimate. */
    long getEntryBytes() {
        return packedBytes + openBytes;
    }

    long getAllocatedBytes() {
        return log.getByteCount() + index.getByteCount() + openBytes + reservedBytes;
    }

    private static int computeTag(int target, byte[] encodedId) {
        return InterestSet.computeTag(target, ElementId.readHash(new ByteReader(encodedId)));
    }

    private StoredValue viewValue(int location) {
        StoredValue value = new StoredValue();
        value.isPacked = location > 0;
        if (location < 0) {
            OpenEntry entry = Objects.requireNonNull(findOpenEntry(location));
            value.array = entry.state.getValue(Long.MAX_VALUE);
            value.start = 0;
            value.end = value.array.length;
            value.isRow = entry.target == ChangeEvents.ROW;
            value.isDeclined = false;
            return value;
        }
        int entry = EntryLog.getOffset(location);
        value.array = Objects.requireNonNull(log.peekSegment(location));
        value.start = PackedEntry.getValueOffset(value.array, entry);
        value.end = value.start + PackedEntry.getValueLength(value.array, entry);
        value.isRow = PackedEntry.getTarget(value.array, entry) == ChangeEvents.ROW;
        value.isDeclined = PackedEntry.getTimestamp(value.array, entry) == CacheEntry.DECLINED;
        return value;
    }

    private OpenEntry unpackEntry(int tag, int location) {
        byte[] segment = Objects.requireNonNull(log.peekSegment(location));
        int entry = EntryLog.getOffset(location);
        int valueOffset = PackedEntry.getValueOffset(segment, entry);
        byte[] value =
                Arrays.copyOfRange(segment, valueOffset, valueOffset + PackedEntry.getValueLength(segment, entry));
        return new OpenEntry(
                PackedEntry.getTarget(segment, entry),
                tag,
                Arrays.copyOfRange(segment, PackedEntry.getIdOffset(entry), valueOffset),
                CacheEntry.ofValue(PackedEntry.getTimestamp(segment, entry), value),
                PackedEntry.getCredit(segment, entry));
    }

    private void packEntry(OpenEntry entry, CacheEntry state) {
        int size = PackedEntry.computeSize(entry.encodedId.length, state.base().length);
        int location = log.allocate(size);
        byte[] segment = Objects.requireNonNull(log.peekSegment(location));
        PackedEntry.write(segment, EntryLog.getOffset(location), entry, state.baseTimestamp(), state.base());
        packedBytes += size;
        releaseLocation(index.putLocation(entry.tag, location));
        if (log.getByteCount() > MAX_LOG_GROWTH * packedBytes + MIN_COMPACTED_BYTES) {
            cleanOldestSegment(0);
        }
        for (int count = 0; getAllocatedBytes() > capacityBytes && log.getSegmentCount() > 0; count++) {
            cleanOldestSegment(count >= MAX_COPIED_SEGMENT_COUNT ? Credits.MAX : isFull() ? Credits.EVICTION_COST : 0);
        }
    }

    /** Moves the entries that have more credit than {@code cost} to the newest segment, and removes the others. */
    private void cleanOldestSegment(int cost) {
        byte[] segment = log.sealOldestSegment();
        int[] offsets = new int[TableProbe.MAX_KEY_COUNT];
        int[] tags = new int[offsets.length];
        int count = 0;
        for (int entry = EntryLog.FIRST_OFFSET;
                entry < segment.length && PackedEntry.getTarget(segment, entry) != 0;
                entry += PackedEntry.getSize(segment, entry)) {
            if (!PackedEntry.isDead(segment, entry)) {
                offsets[count] = entry;
                tags[count++] = PackedEntry.computeTag(segment, entry);
            }
            if (count == offsets.length) {
                moveEntries(segment, offsets, tags, count, cost);
                count = 0;
            }
        }
        moveEntries(segment, offsets, tags, count, cost);
        log.removeOldestSegment();
    }

    private void moveEntries(byte[] segment, int[] offsets, int[] tags, int count, int cost) {
        index.prefetchTags(tags, count);
        for (int position = 0; position < count; position++) {
            int entry = offsets[position];
            int credit = PackedEntry.getCredit(segment, entry) - cost;
            if (credit <= 0) {
                removeEntry(tags[position]);
                continue;
            }
            int size = PackedEntry.getSize(segment, entry);
            int location = log.allocate(size);
            byte[] newSegment = Objects.requireNonNull(log.peekSegment(location));
            System.arraycopy(segment, entry, newSegment, EntryLog.getOffset(location), size);
            PackedEntry.setCredit(newSegment, EntryLog.getOffset(location), credit);
            index.putLocation(tags[position], location);
        }
    }

    private void releaseLocation(int location) {
        if (location < 0) {
            OpenEntry entry = Objects.requireNonNull(findOpenEntry(location));
            OPEN_ENTRY.setRelease(openEntries, entry.index, null);
            freeIndexes.push(entry.index);
            openBytes -= entry.chargedBytes;
            entry.chargedBytes = 0;
            entry.index = OpenEntry.CLOSED;
        } else if (location > 0) {
            byte[] segment = Objects.requireNonNull(log.peekSegment(location));
            PackedEntry.markDead(segment, EntryLog.getOffset(location));
            packedBytes -= PackedEntry.getSize(segment, EntryLog.getOffset(location));
        }
    }

    private int takeFreeIndex() {
        if (freeIndexes.isEmpty()) {
            int oldLength = openEntries.length;
            openEntries = Arrays.copyOf(openEntries, Math.max(16, 2 * oldLength));
            for (int freeIndex = openEntries.length - 1; freeIndex >= oldLength; freeIndex--) {
                freeIndexes.push(freeIndex);
            }
        }
        return freeIndexes.popInt();
    }
}
