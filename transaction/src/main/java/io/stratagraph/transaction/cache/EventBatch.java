package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.InterestSet;
import io.stratagraph.protocol.stream.StreamMethods;

/**
 * Splits {@link ChangeEvents} into <b>items</b>, each a change or a release, a limited number at a time and without allocating. With
 * the tags of a whole batch at hand, the cache misses of their look-ups overlap.
 */
final class EventBatch {
    static final int MAX_ITEM_COUNT = TableProbe.MAX_KEY_COUNT;

    /** The target of a release. */
    static final int NO_TARGET = 0;

    final int[] targets = new int[MAX_ITEM_COUNT];
    final long[] transactionIds = new long[MAX_ITEM_COUNT];

    /** The commit timestamp of a release, and the lowest possible one of a change. */
    final long[] timestamps = new long[MAX_ITEM_COUNT];

    final long[] idHashes = new long[MAX_ITEM_COUNT];
    final int[] idOffsets = new int[MAX_ITEM_COUNT];
    final int[] idLengths = new int[MAX_ITEM_COUNT];
    final int[] changeOffsets = new int[MAX_ITEM_COUNT];
    final int[] changeLengths = new int[MAX_ITEM_COUNT];

    /** The last event, which the last batch has not finished if {@code isInLockedEvent}. */
    private long transactionId;

    private long timestamp;
    private long position;
    private boolean isInLockedEvent;
    private long firstPosition;

    /** Returns the reader of {@code response} for {@link #readItems}, which skips the events before {@code fromPosition}. */
    ByteReader openEvents(StreamMethods.Events response, long fromPosition) {
        timestamp = response.closedTimestamp();
        position = response.startPosition();
        firstPosition = fromPosition;
        return new ByteReader(response.events());
    }

    /** Reads the next items of {@code reader}, and returns their count. The calls for one reader must continue until that is 0. */
    int readItems(ByteReader reader) {
        int count = 0;
        while (count < MAX_ITEM_COUNT && reader.hasRemaining()) {
            int tag = reader.readByte();
            if (isInLockedEvent) {
                isInLockedEvent = tag != 0;
                if (isInLockedEvent) {
                    readChange(reader, count);
                    count = addItem(count, tag);
                }
                continue;
            }
            position += reader.readVarLong();
            transactionId = reader.readLong();
            timestamp += reader.readSignedVarLong();
            isInLockedEvent = tag == ChangeEvents.LOCKED;
            if (tag == ChangeEvents.RELEASED) {
                count = addItem(count, NO_TARGET);
            } else if (!isInLockedEvent) {
                throw new MalformedDataException("Unknown tag=%d of a change event".formatted(tag));
            }
        }
        return count;
    }

    /** Returns the locations of the first {@code count} items. */
    TableProbe locateEntries(EntryTable table, int count) {
        TableProbe probe = new TableProbe(count);
        for (int index = 0; index < count; index++) {
            int tag = InterestSet.computeTag(targets[index], idHashes[index]);
            probe.setKey(index, targets[index] == NO_TARGET ? null : table, tag);
        }
        probe.locateKeys(count);
        return probe;
    }

    ByteReader openChange(byte[] events, int index) {
        return new ByteReader(events, changeOffsets[index], changeLengths[index]);
    }

    private void readChange(ByteReader reader, int index) {
        idOffsets[index] = reader.getPosition();
        idHashes[index] = ElementId.readHash(reader);
        idLengths[index] = reader.getPosition() - idOffsets[index];
        changeLengths[index] = reader.readVarInt();
        changeOffsets[index] = reader.skip(changeLengths[index]);
    }

    /** Returns the new count of items. */
    private int addItem(int index, int target) {
        targets[index] = target;
        transactionIds[index] = transactionId;
        timestamps[index] = timestamp;
        return position < firstPosition ? index : index + 1;
    }
}
