package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.value.OrderType;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.NameDictionary;
import org.jspecify.annotations.Nullable;

/**
 * The cached form of one direction of a vertex's edges: the first entries of each of its lists, in key order. An
 * instance is a cursor over the lists. See {@link EdgeFormat} for lists and their keys.
 *
 * <p>A head has few entries of an unsorted list and none of a sorted one. The cache entry of a single list has the same
 * format and more entries, so a label takes memory only where it is read.
 *
 * <p>A list is {@code list key | count << 1 | complete | entries}, and an entry is {@code rest of the key | value};
 * every byte string has a length prefix. Invariants: every stored list is present; the entries of a list are a prefix
 * of its stored entries, and all of them if it is complete; a complete list is not empty.
 *
 * <p>A head that would exceed {@link #MAX_BYTES} is {@link #OVERSIZED} instead, and its lists are found on disk.
 */
final class AdjacencyHead {
    /** About the largest value of the cache. */
    static final int MAX_BYTES = 128 << 10;

    /** Shorter than any list. A cursor over it has no lists, and no write changes it. */
    static final Slice OVERSIZED = Slice.of(new byte[] {0});

    /** How much of a list is loaded. Additions may exceed this by a quarter, so that few of them have to cut the list. */
    record Limits(int entryCount, int byteCount) {
        /** For the cache entry of a single list. */
        static final Limits LIST = new Limits(256, 8192);

        private static final Limits UNSORTED_IN_HEAD = new Limits(32, 1024);
        private static final Limits SORTED_IN_HEAD = new Limits(0, 0);

        static Limits of(UnitKind kind, Slice listKey) {
            if (kind == UnitKind.LIST) {
                return LIST;
            }
            return EdgeFormat.readOrderType(listKey.newReader()) == OrderType.NONE ? UNSORTED_IN_HEAD : SORTED_IN_HEAD;
        }
    }

    private final ByteReader reader;
    private int listOffset;
    private int keyOffset;
    private int keyLength;
    private int countAndComplete;
    private int entriesOffset;

    AdjacencyHead(Slice head) {
        reader = (isOversized(head) ? Slice.EMPTY : head).newReader();
    }

    static boolean isOversized(Slice head) {
        return head.length() == OVERSIZED.length();
    }

    boolean nextList() {
        listOffset = reader.getPosition();
        if (!reader.hasRemaining()) {
            return false;
        }
        keyLength = reader.readVarInt();
        keyOffset = reader.skip(keyLength);
        countAndComplete = reader.readVarInt();
        entriesOffset = reader.skip(reader.readVarInt());
        return true;
    }

    Slice getListKey() {
        return new Slice(reader.getBuffer(), keyOffset, keyLength);
    }

    /** Returns the current list as a head of its own. */
    Slice getList() {
        return new Slice(reader.getBuffer(), listOffset, reader.getPosition() - listOffset);
    }

    byte[] createListPrefix(byte[] unitKey) {
        return KeyLayout.concatenate(unitKey, reader.getBuffer(), keyOffset, keyLength);
    }

    /** Returns whether the list's label is one of the encoded {@code labels}, or those are empty. */
    boolean hasLabel(byte[][] labels) {
        return NameDictionary.isAcceptedAt(reader.getBuffer(), keyOffset, labels);
    }

    int getLabelSlot(long header) {
        return KeyLayout.getLabelSlot(header, reader.getBuffer(), keyOffset);
    }

    int getEntryCount() {
        return countAndComplete >>> 1;
    }

    boolean isComplete() {
        return (countAndComplete & 1) != 0;
    }

    Slice getEntries() {
        return new Slice(reader.getBuffer(), entriesOffset, reader.getPosition() - entriesOffset);
    }

    /**
     * Returns the key of the {@code limit}th edge with one of the encoded {@code labels}, or null if {@code head} does not
     * reach it.
     */
    static byte @Nullable [] findLimitKey(byte[] unitKey, Slice head, byte[][] labels, int limit) {
        int remainingCount = limit;
        for (AdjacencyHead lists = new AdjacencyHead(head); remainingCount > 0 && lists.nextList(); ) {
            if (!lists.hasLabel(labels)) {
                continue;
            }
            if (remainingCount <= lists.getEntryCount()) {
                return lists.createEdgeKey(unitKey, remainingCount - 1);
            }
            remainingCount = lists.isComplete() ? remainingCount - lists.getEntryCount() : 0;
        }
        return null;
    }

    private byte[] createEdgeKey(byte[] unitKey, int entryIndex) {
        ByteReader entries = getEntries().newReader();
        for (int index = 0; index < entryIndex; index++) {
            skipEntry(entries);
        }
        Slice entryKey = Slice.read(entries);
        return KeyLayout.concatenate(createListPrefix(unitKey), entryKey.array(), entryKey.offset(), entryKey.length());
    }

    private static void skipEntry(ByteReader entries) {
        entries.skip(entries.readVarInt());
        entries.skip(entries.readVarInt());
    }

    /** Returns true if deletions have left so little of an incomplete list that it should be loaded again. */
    static boolean isDepleted(UnitKind kind, Slice head) {
        for (AdjacencyHead lists = new AdjacencyHead(head); lists.nextList(); ) {
            Limits limits = Limits.of(kind, lists.getListKey());
            if (!lists.isComplete()
                    && lists.getEntryCount() < limits.entryCount * 3 / 4
                    && lists.getEntries().length() < limits.byteCount / 2) {
                return true;
            }
        }
        return false;
    }

    /**
     * Writes {@code head} to {@code output} with the edge {@code key} set to {@code value}, or deleted if null. Returns false,
     * and writes nothing, if the key is not within the entries that the head holds.
     */
    static boolean applyChange(
            ByteWriter output, UnitKind kind, Slice head, byte[] key, int unitLength, byte @Nullable [] value) {
        if (isOversized(head)) {
            return false;
        }
        if (head.length() > MAX_BYTES) {
            OVERSIZED.writeTo(output);
            return true;
        }
        int listEnd = EdgeFormat.getListEnd(key, unitLength);
        Slice listKey = new Slice(key, unitLength, listEnd - unitLength);
        Slice entryKey = Slice.of(key).skip(listEnd);
        AdjacencyHead lists = new AdjacencyHead(head);
        int listComparison = 1;
        while (lists.nextList() && (listComparison = Slice.compare(listKey, lists.getListKey())) > 0) {}
        boolean hasList = listComparison == 0;
        Slice entries = hasList ? lists.getEntries() : Slice.EMPTY;
        boolean complete = !hasList || lists.isComplete();

        ByteReader reader = entries.newReader();
        int insertOffset = reader.getPosition();
        int comparison = 1;
        while (comparison > 0 && reader.hasRemaining()) {
            comparison = Slice.compare(entryKey, Slice.read(reader));
            reader.skip(reader.readVarInt());
            insertOffset = comparison > 0 ? reader.getPosition() : insertOffset;
        }
        if (value == null ? comparison != 0 : !complete && comparison > 0) {
            return false;
        }

        ByteWriter inserted = new ByteWriter();
        if (value != null) {
            writeEntry(inserted, entryKey, value);
        }
        Slice preceding = new Slice(entries.array(), entries.offset(), insertOffset - entries.offset());
        Slice following = entries.skip((comparison == 0 ? reader.getPosition() : insertOffset) - entries.offset());
        int count = (hasList ? lists.getEntryCount() : 0) + (value != null ? 1 : 0) - (comparison == 0 ? 1 : 0);
        output.writeRaw(head.array(), head.offset(), lists.listOffset - head.offset());
        writeList(output, kind, listKey, count, complete, preceding, Slice.of(inserted), following);
        head.skip((hasList ? lists.reader.getPosition() : lists.listOffset) - head.offset())
                .writeTo(output);
        return true;
    }

    static void writeEntry(ByteWriter entries, Slice entryKey, byte[] value) {
        entries.writeVarInt(entryKey.length());
        entries.writeRaw(entryKey.array(), entryKey.offset(), entryKey.length());
        entries.writeBytes(value);
    }

    /** Writes a list of the {@code count} packed entries in {@code parts}, cut to its {@link Limits} if it far exceeds them. Returns whether the written list is complete. */
    static boolean writeList(
            ByteWriter output, UnitKind kind, Slice listKey, int count, boolean complete, Slice... parts) {
        if (count == 0 && complete) {
            return true;
        }
        Limits limits = Limits.of(kind, listKey);
        boolean isCut = count > limits.entryCount * 5 / 4 || sumLengths(parts) > limits.byteCount * 5 / 4;
        int keptCount = isCut ? cutEntries(parts, limits) : count;
        output.writeVarInt(listKey.length());
        listKey.writeTo(output);
        output.writeVarInt(keptCount << 1 | (complete && !isCut ? 1 : 0));
        output.writeVarInt(sumLengths(parts));
        for (Slice part : parts) {
            part.writeTo(output);
        }
        return complete && !isCut;
    }

    private static int sumLengths(Slice[] parts) {
        int length = 0;
        for (Slice part : parts) {
            length += part.length();
        }
        return length;
    }

    /** Shortens {@code parts} to the first entries that fit in {@code limits}, and returns their count. */
    private static int cutEntries(Slice[] parts, Limits limits) {
        int count = 0;
        int visitedBytes = 0;
        for (int index = 0; index < parts.length; index++) {
            Slice part = parts[index];
            int keptLength = 0;
            for (ByteReader reader = part.newReader(); count < limits.entryCount && reader.hasRemaining(); count++) {
                skipEntry(reader);
                if (visitedBytes + reader.getPosition() - part.offset() > limits.byteCount) {
                    break;
                }
                keptLength = reader.getPosition() - part.offset();
            }
            visitedBytes += part.length();
            parts[index] = new Slice(part.array(), part.offset(), keptLength);
        }
        return count;
    }
}
