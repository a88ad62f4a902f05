package io.stratagraph.storage.partition.state;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The intent records of a partition, at dense positions from 1 that are the same on every replica.
 *
 * <p>The state store holds one key per chunk of {@link #CHUNK_SIZE} positions. The chunks that are not completely
 * written, and a few before them, are also in memory, so an index replica that keeps up causes no read.
 */
public final class IntentLog {
    public static final int CHUNK_SIZE = 256;
    private static final int CACHED_CHUNK_COUNT = 4;
    private static final Codec<List<IntentRecord>> CHUNK_CODEC = Codecs.forList(Codecs.forType(IntentRecord.class));

    private final PartitionKeys keys;
    private final KeyValueReader store;
    private final long maxRecordCount;

    /** The records after position {@code tailStart}, which is a multiple of {@link #CHUNK_SIZE}. */
    private final List<IntentRecord> tail = new ArrayList<>();

    private long tailStart;

    /** {@code tailStart <= capturedEnd <= getEnd()}: the end at the last {@link #captureChanges}. */
    private long capturedEnd;

    /** {@code trimmedPosition <= getEnd()}. Records through it are no longer served. */
    private long trimmedPosition;

    /** The chunks below this number are deleted from the store. */
    private long firstStoredChunk;

    /** The stored chunk within which the last read ended, if any, so that the next read does not decode it again. */
    private List<IntentRecord> openChunk = List.of();

    private long openChunkNumber;

    IntentLog(PartitionKeys keys, KeyValueReader store, long maxRecordCount, long trimmedPosition, long end) {
        this.keys = keys;
        this.store = store;
        this.maxRecordCount = maxRecordCount;
        this.trimmedPosition = trimmedPosition;
        this.firstStoredChunk = trimmedPosition / CHUNK_SIZE;
        this.capturedEnd = end;
        this.tailStart = end - end % CHUNK_SIZE;
        if (tailStart < end) {
            tail.addAll(loadChunk(tailStart / CHUNK_SIZE));
        }
    }

    /** Returns the position of the last record, or 0. */
    public long getEnd() {
        return tailStart + tail.size();
    }

    public long getTrimmedPosition() {
        return trimmedPosition;
    }

    void append(IntentRecord record) {
        tail.add(record);
        trimmedPosition = Math.max(trimmedPosition, getEnd() - maxRecordCount);
    }

    void trim(long position) {
        trimmedPosition = Math.clamp(position, trimmedPosition, getEnd());
    }

    /**
     * Returns the records that follow {@code position}, which is at least the trimmed position, through the one with which
     * they reach {@code maxByteCount}.
     */
    public List<IntentRecord> readAfter(long position, int maxByteCount) {
        List<IntentRecord> records = new ArrayList<>();
        long byteCount = 0;
        for (long offset = position; offset < getEnd() && byteCount < maxByteCount; offset++) {
            IntentRecord record = offset >= tailStart ? tail.get((int) (offset - tailStart)) : readStoredRecord(offset);
            records.add(record);
            byteCount += record.estimateByteCount();
        }
        return records;
    }

    private IntentRecord readStoredRecord(long offset) {
        if (openChunk.isEmpty() || openChunkNumber != offset / CHUNK_SIZE) {
            openChunk = loadChunk(offset / CHUNK_SIZE);
            openChunkNumber = offset / CHUNK_SIZE;
        }
        IntentRecord record = openChunk.get((int) (offset % CHUNK_SIZE));
        if ((offset + 1) % CHUNK_SIZE == 0) {
            openChunk = List.of();
        }
        return record;
    }

    private List<IntentRecord> loadChunk(long number) {
        byte[] chunk = store.get(keys.getKey(Section.INTENTS, number));
        if (chunk == null) {
            throw new IllegalStateException("Intent chunk=%d of partition=%d is missing, with trimmedPosition=%d"
                    .formatted(number, keys.partition(), trimmedPosition));
        }
        return CHUNK_CODEC.fromBytes(chunk);
    }

    /**
     * Captures the changes since the last call, whose own changes must have been written. The returned action encodes
     * them and may run on another thread.
     */
    Consumer<WriteBatch> captureChanges() {
        long evictedEnd = (capturedEnd / CHUNK_SIZE - CACHED_CHUNK_COUNT) * CHUNK_SIZE;
        if (evictedEnd > tailStart) {
            tail.subList(0, (int) (evictedEnd - tailStart)).clear();
            tailStart = evictedEnd;
        }
        long firstDeletedChunk = firstStoredChunk;
        long firstKeptChunk = trimmedPosition / CHUNK_SIZE;
        long firstChangedChunk = Math.max(capturedEnd / CHUNK_SIZE, firstKeptChunk);
        List<IntentRecord> changed = capturedEnd == getEnd()
                ? List.of()
                : List.copyOf(tail.subList((int) (firstChangedChunk * CHUNK_SIZE - tailStart), tail.size()));
        firstStoredChunk = firstKeptChunk;
        capturedEnd = getEnd();
        return batch -> {
            for (long number = firstDeletedChunk; number < firstKeptChunk; number++) {
                batch.delete(keys.getKey(Section.INTENTS, number));
            }
            for (int offset = 0; offset < changed.size(); offset += CHUNK_SIZE) {
                batch.put(
                        keys.getKey(Section.INTENTS, firstChangedChunk + offset / CHUNK_SIZE),
                        CHUNK_CODEC.toBytes(changed.subList(offset, Math.min(changed.size(), offset + CHUNK_SIZE))));
            }
        };
    }
}
