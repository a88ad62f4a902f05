package io.stratagraph.storage.partition.state;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of an {@link IntentLog}. Each chunk of {@link #CHUNK_SIZE} positions has one or more segments, which are
 * the values. A key is the chunk's number, followed by the segment's offset in the chunk unless that is 0. Thread-safe.
 */
record IntentSegments(PartitionKeys keys, KeyValueStore store) {
    static final int CHUNK_SIZE = 256;
    static final Codec<List<IntentRecord>> CODEC = Codecs.forList(Codecs.forType(IntentRecord.class));

    /** Stands for a trimmed record in a chunk that is kept, so that an idle partition keeps no deleted value. It is never served. */
    private static final IntentRecord ERASED_RECORD = new IntentRecord(0, ElementId.of(0), new byte[0], false, 0);

    /** The {@code records} that follow position {@code start}. */
    record Segment(long start, List<IntentRecord> records) {
        long getEnd() {
            return start + records.size();
        }

        boolean hasRecordAfter(long position) {
            return start <= position && position < getEnd();
        }

        /** Copies the records after {@code position} until {@code maxByteCount} is reached, and returns what remains of that. */
        long copyRecords(long position, long maxByteCount, List<IntentRecord> target) {
            long remainingBytes = maxByteCount;
            for (long next = Math.max(position, start); next < getEnd() && remainingBytes > 0; next++) {
                target.add(records.get((int) (next - start)));
                remainingBytes -= target.getLast().estimateByteCount();
            }
            return remainingBytes;
        }
    }

    /** Returns the segment with the record that follows {@code position}, or null if none is stored. */
    @Nullable
    Segment findSegment(long position) {
        long chunkStart = position - position % CHUNK_SIZE;
        byte[] chunkKey = getKey(chunkStart);
        try (KeyValueIterator entries = store.scanReverse(chunkKey, getKey(position + 1))) {
            if (!entries.next()) {
                return null;
            }
            byte[] key = entries.getKey();
            int offset = key.length == chunkKey.length ? 0 : Byte.toUnsignedInt(key[chunkKey.length]);
            Segment segment = new Segment(chunkStart + offset, CODEC.fromBytes(entries.getValue()));
            return segment.hasRecordAfter(position) ? segment : null;
        }
    }

    /** Stores a segment without the content of its records through {@code erasedEnd}. */
    void putSegment(Segment segment, long erasedEnd, WriteBatch batch) {
        batch.put(
                getKey(segment.start),
                segment.start < erasedEnd ? encodeErased(segment, erasedEnd) : CODEC.toBytes(segment.records));
    }

    /** Deletes the segments that an interrupted write-back left after the log's {@code end}. */
    void deleteAfter(long end) {
        try (KeyValueIterator entries = store.scan(getKey(end), getKey(Long.MAX_VALUE))) {
            if (entries.next()) {
                store.write(new WriteBatch().deleteRange(getKey(end), getKey(Long.MAX_VALUE)));
            }
        }
    }

    /** Overwrites the stored records through {@code erasedEnd} in the chunk that continues after it. */
    void eraseRecords(long erasedEnd, WriteBatch batch) {
        long position = erasedEnd - erasedEnd % CHUNK_SIZE;
        while (position < erasedEnd) {
            Segment segment = findSegment(position);
            if (segment == null) {
                return;
            }
            batch.put(getKey(segment.start), encodeErased(segment, erasedEnd));
            position = segment.getEnd();
        }
    }

    private static byte[] encodeErased(Segment segment, long erasedEnd) {
        List<IntentRecord> records = new ArrayList<>(segment.records);
        Collections.fill(records.subList(0, (int) Math.min(records.size(), erasedEnd - segment.start)), ERASED_RECORD);
        return CODEC.toBytes(records);
    }

    /** Deletes the chunks from {@code firstNumber} to before {@code endNumber}. It reads them only if they {@code mayBeSplit}. */
    void deleteChunks(long firstNumber, long endNumber, boolean mayBeSplit, WriteBatch batch) {
        if (mayBeSplit && firstNumber < endNumber) {
            try (KeyValueIterator entries =
                    store.scan(getKey(firstNumber * CHUNK_SIZE), getKey(endNumber * CHUNK_SIZE))) {
                while (entries.next()) {
                    batch.delete(entries.getKey());
                }
            }
            return;
        }
        for (long number = firstNumber; number < endNumber; number++) {
            batch.delete(getKey(number * CHUNK_SIZE));
        }
    }

    IllegalStateException createMissingRecordError(long position, long trimmedPosition) {
        return new IllegalStateException(
                "The intent record at position=%d of partition=%d is missing, with trimmedPosition=%d. The replica is damaged. Do not delete the data directory: it may hold the last intact replica of another partition. Restart no other storage node, and take a backup if the cluster still serves. Then move the directory aside, restart the node with an empty data directory, and run `graph verify`. If this recurs, the leader that sends the replica is damaged too: run `graph verify` while this node is down, and follow its remedy. If every storage node exits with this error, restore a backup into a new cluster"
                        .formatted(position, keys.partition(), trimmedPosition));
    }

    private byte[] getKey(long start) {
        byte[] chunkKey = keys.getKey(Section.INTENTS, start / CHUNK_SIZE);
        if (start % CHUNK_SIZE == 0) {
            return chunkKey;
        }
        byte[] key = Arrays.copyOf(chunkKey, chunkKey.length + 1);
        key[chunkKey.length] = (byte) (start % CHUNK_SIZE);
        return key;
    }
}
