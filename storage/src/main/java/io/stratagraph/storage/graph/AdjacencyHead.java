package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The cached form of one direction of a vertex's edges: the first entries of each of its lists, in key order. An
 * instance is a cursor over the lists. See {@link EdgeFormat} for lists and their keys.
 *
 * <p>A list is {@code list key | count << 1 | complete | entries}, and an entry is {@code rest of the key | value};
 * every byte string has a length prefix. Invariants: every stored list is present; the entries of a list are a prefix
 * of its stored entries, and all of them if it is complete; a complete list is not empty.
 */
final class AdjacencyHead {
    static final int MAX_ENTRY_COUNT = 128;
    static final int MAX_LIST_BYTES = 8192;

    private final ByteReader reader;
    private int listOffset;
    private int keyOffset;
    private int keyLength;
    private int countAndComplete;
    private int entriesOffset;

    AdjacencyHead(Slice head) {
        reader = head.newReader();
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
    static byte @Nullable [] findLimitKey(byte[] groupKey, Slice head, byte[][] labels, int limit) {
        int remainingCount = limit;
        for (AdjacencyHead lists = new AdjacencyHead(head); remainingCount > 0 && lists.nextList(); ) {
            if (!lists.hasLabel(labels)) {
                continue;
            }
            if (remainingCount <= lists.getEntryCount()) {
                return lists.createEdgeKey(groupKey, remainingCount - 1);
            }
            remainingCount = lists.isComplete() ? remainingCount - lists.getEntryCount() : 0;
        }
        return null;
    }

    private byte[] createEdgeKey(byte[] groupKey, int entryIndex) {
        ByteReader entries = getEntries().newReader();
        for (int index = 0; index < entryIndex; index++) {
            skipEntry(entries);
        }
        Slice entryKey = Slice.read(entries);
        return KeyLayout.concatenate(
                KeyLayout.concatenate(groupKey, reader.getBuffer(), keyOffset, keyLength),
                entryKey.array(),
                entryKey.offset(),
                entryKey.length());
    }

    private static void skipEntry(ByteReader entries) {
        entries.skip(entries.readVarInt());
        entries.skip(entries.readVarInt());
    }

    /** Returns true if deletions have left so little of an incomplete list that it should be loaded again. */
    static boolean isDepleted(Slice head) {
        AdjacencyHead lists = new AdjacencyHead(head);
        while (lists.nextList()) {
            if (!lists.isComplete()
                    && lists.getEntryCount() < MAX_ENTRY_COUNT * 7 / 8
                    && lists.getEntries().length() < MAX_LIST_BYTES / 2) {
                return true;
            }
        }
        return false;
    }

    /** Writes {@code head} to {@code output} with the edge {@code key} set to {@code value}, or deleted if null. */
    static void applyChange(ByteWriter output, Slice head, byte[] key, int groupLength, byte @Nullable [] value) {
        int listEnd = EdgeFormat.getListEnd(key, groupLength);
        Slice listKey = new Slice(key, groupLength, listEnd - groupLength);
        AdjacencyHead lists = new AdjacencyHead(head);
        int comparison = 1;
        while (lists.nextList() && (comparison = Slice.compare(listKey, lists.getListKey())) > 0) {}
        boolean found = comparison == 0;
        output.writeRaw(head.array(), head.offset(), lists.listOffset - head.offset());
        Slice entryKey = new Slice(key, listEnd, key.length - listEnd);
        if (found) {
            applyToList(
                    output, listKey, lists.getEntries(), lists.getEntryCount(), lists.isComplete(), entryKey, value);
        } else {
            applyToList(output, listKey, Slice.EMPTY, 0, true, entryKey, value);
        }
        int restOffset = found ? lists.reader.getPosition() : lists.listOffset;
        output.writeRaw(head.array(), restOffset, head.offset() + head.length() - restOffset);
    }

    static void writeEntry(ByteWriter entries, Slice entryKey, byte[] value) {
        entries.writeVarInt(entryKey.length());
        entries.writeRaw(entryKey.array(), entryKey.offset(), entryKey.length());
        entries.writeBytes(value);
    }

    /** Writes a list of {@code count} packed {@code entries}, cut to the limits. */
    static void writeList(ByteWriter output, Slice listKey, Slice entries, int count, boolean complete) {
        if (count == 0 && complete) {
            return;
        }
        int keptCount = count;
        int keptLength = entries.length();
        if (count > MAX_ENTRY_COUNT || keptLength > MAX_LIST_BYTES) {
            ByteReader reader = entries.newReader();
            keptLength = 0;
            for (keptCount = 0; keptCount < MAX_ENTRY_COUNT; keptCount++) {
                skipEntry(reader);
                if (reader.getPosition() - entries.offset() > MAX_LIST_BYTES) {
                    break;
                }
                keptLength = reader.getPosition() - entries.offset();
            }
        }
        output.writeVarInt(listKey.length());
        output.writeRaw(listKey.array(), listKey.offset(), listKey.length());
        output.writeVarInt(keptCount << 1 | (complete && keptCount == count ? 1 : 0));
        output.writeVarInt(keptLength);
        output.writeRaw(entries.array(), entries.offset(), keptLength);
    }

    private static void applyToList(
            ByteWriter output,
            Slice listKey,
            Slice entries,
            int count,
            boolean complete,
            Slice entryKey,
            byte @Nullable [] value) {
        ByteReader reader = entries.newReader();
        int insertOffset = reader.getPosition();
        int comparison = 1;
        while (reader.hasRemaining()) {
            comparison = Slice.compare(entryKey, Slice.read(reader));
            reader.skip(reader.readVarInt());
            if (comparison <= 0) {
                break;
            }
            insertOffset = reader.getPosition();
        }
        boolean inserts = value != null && (complete || comparison <= 0);
        int restOffset = comparison == 0 ? reader.getPosition() : insertOffset;
        ByteWriter updated = new ByteWriter(entries.length() + 64);
        updated.writeRaw(entries.array(), entries.offset(), insertOffset - entries.offset());
        if (value != null && inserts) {
            writeEntry(updated, entryKey, value);
        }
        updated.writeRaw(entries.array(), restOffset, entries.offset() + entries.length() - restOffset);
        writeList(output, listKey, Slice.of(updated), count + (inserts ? 1 : 0) - (comparison == 0 ? 1 : 0), complete);
    }
}
