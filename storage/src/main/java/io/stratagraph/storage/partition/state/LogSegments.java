package io.stratagraph.storage.partition.state;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link SequencedLog}. Each chunk of {@link #CHUNK_SIZE} positions has one or more segments, which are
 * the values. A key is the chunk's number, followed by the segment's offset in the chunk unless that is 0. Thread-safe.
 */
record LogSegments<T>(RecordFormat<T> format, PartitionKeys keys, KeyValueStore store) {
    static final int CHUNK_SIZE = 256;

    /** More chunks than this are deleted as a range, so that a write-back does not read them. */
    private static final int MAX_SCANNED_CHUNK_COUNT = 2048;

    /** The {@code records} that follow position {@code start}. */
    record Segment<T>(long start, List<T> records) {
        long getEnd() {
            return start + records.size();
        }

        boolean hasRecordAfter(long position) {
            return start <= position && position < getEnd();
        }
    }

    /** Copies the records after {@code position} until {@code maxByteCount} is reached, and returns what remains of that. */
    long copyRecords(Segment<T> segment, long position, long maxByteCount, List<T> target) {
        long remainingBytes = maxByteCount;
        for (long next = Math.max(position, segment.start); next < segment.getEnd() && remainingBytes > 0; next++) {
            target.add(segment.records.get((int) (next - segment.start)));
            remainingBytes -= format.estimateByteCount(target.getLast());
        }
        return remainingBytes;
    }

    /** Returns the segment with the record that follows {@code position}, or null if none is stored. */
    @Nullable
    Segment<T> findSegment(long position) {
        long chunkStart = position - position % CHUNK_SIZE;
        byte[] chunkKey = getKey(chunkStart);
        try (KeyValueIterator entries = store.scanReverse(chunkKey, getKey(position + 1))) {
            if (!entries.next()) {
                return null;
            }
            byte[] key = entries.getKey();
            int offset = key.length == chunkKey.length ? 0 : Byte.toUnsignedInt(key[chunkKey.length]);
            Segment<T> segment =
                    new Segment<>(chunkStart + offset, format.segmentCodec().fromBytes(entries.getValue()));
            return segment.hasRecordAfter(position) ? segment : null;
        }
    }

    /** Stores a segment without the content of its records through {@code erasedEnd}. */
    void putSegment(Segment<T> segment, long erasedEnd, WriteBatch batch) {
        batch.put(
                getKey(segment.start),
                segment.start < erasedEnd
                        ? encodeErased(segment, erasedEnd)
                        : format.segmentCodec().toBytes(segment.records));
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
            Segment<T> segment = findSegment(position);
            if (segment == null) {
                return;
            }
            batch.put(getKey(segment.start), encodeErased(segment, erasedEnd));
            position = segment.getEnd();
        }
    }

    private byte[] encodeErased(Segment<T> segment, long erasedEnd) {
        List<T> records = new ArrayList<>(segment.records);
        Collections.fill(
                records.subList(0, (int) Math.min(records.size(), erasedEnd - segment.start)), format.erasedRecord());
        return format.segmentCodec().toBytes(records);
    }

    /** Deletes the chunks from {@code firstNumber} to before {@code endNumber}. It reads them only if they {@code mayBeSplit}. */
    void deleteChunks(long firstNumber, long endNumber, boolean mayBeSplit, WriteBatch batch) {
        if (endNumber - firstNumber > MAX_SCANNED_CHUNK_COUNT) {
            batch.deleteRange(getKey(firstNumber * CHUNK_SIZE), getKey(endNumber * CHUNK_SIZE));
            return;
        }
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
                "The %s record at position=%d of partition=%d is missing, with trimmedPosition=%d. The replica is damaged. Do not delete the data directory: it may hold the last intact replica of another partition. Restart no other storage node, and take a backup if the cluster still serves. Then move the directory aside, restart the node with an empty data directory, and run `graph verify`. If this recurs, the leader that sends the replica is damaged too: run `graph verify` while this node is down, and follow its remedy. If every storage node exits with this error, restore a backup into a new cluster"
                        .formatted(format.name(), position, keys.partition(), trimmedPosition));
    }

    private byte[] getKey(long start) {
        byte[] chunkKey = keys.getKey(format.section(), start / CHUNK_SIZE);
        if (start % CHUNK_SIZE == 0) {
            return chunkKey;
        }
        byte[] key = Arrays.copyOf(chunkKey, chunkKey.length + 1);
        key[chunkKey.length] = (byte) (start % CHUNK_SIZE);
        return key;
    }
}
