package io.stratagraph.storage.partition.state;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.graph.GraphEngine;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The intent records of a partition, at dense positions from 1 that are the same on every replica.
 *
 * <p>The state store holds one key per chunk of {@link #CHUNK_SIZE} positions. The chunks that are not completely
 * written, and a few before them, are also in memory, so an index replica that keeps up causes no read. Only the last two
 * are objects, because a young collection pauses the node for as long as it copies live objects.
 */
public final class IntentLog {
    public static final int CHUNK_SIZE = 256;
    private static final int CACHED_CHUNK_COUNT = 4;
    private static final Codec<List<IntentRecord>> CHUNK_CODEC = Codecs.forList(Codecs.forType(IntentRecord.class));

    private final PartitionKeys keys;
    private final KeyValueReader store;
    private final long maxRecordCount;

    /** The encoded full chunks after position {@code tailStart}, which is a multiple of {@link #CHUNK_SIZE}. */
    private final List<byte[]> fullChunks = new ArrayList<>();

    /** The records of the last of {@link #fullChunks}. */
    private List<IntentRecord> lastFullChunk = List.of();

    /** The records after {@link #fullChunks}, fewer than {@link #CHUNK_SIZE}. */
    private List<IntentRecord> partialChunk = new ArrayList<>();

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
            partialChunk.addAll(findChunk(tailStart / CHUNK_SIZE));
            if (partialChunk.isEmpty()) {
                throw createMissingChunkError(tailStart / CHUNK_SIZE);
            }
        }
    }

    /** Returns the position of the last record, or 0. */
    public long getEnd() {
        return tailStart + (long) fullChunks.size() * CHUNK_SIZE + partialChunk.size();
    }

    public long getTrimmedPosition() {
        return trimmedPosition;
    }

    void append(IntentRecord record) {
        partialChunk.add(record);
        if (partialChunk.size() == CHUNK_SIZE) {
            fullChunks.add(CHUNK_CODEC.toBytes(partialChunk));
            lastFullChunk = partialChunk;
            partialChunk = new ArrayList<>(CHUNK_SIZE);
        }
        trimmedPosition = Math.max(trimmedPosition, getEnd() - maxRecordCount);
    }

    void trim(long position) {
        trimmedPosition = Math.clamp(position, trimmedPosition, getEnd());
    }

    /** Returns whether {@link #readAfter} accepts {@code position}. */
    public boolean isInMemory(long position) {
        return position >= tailStart;
    }

    /** Returns the records that follow {@code position}, through the one with which they reach {@code maxByteCount}. */
    public List<IntentRecord> readAfter(long position, int maxByteCount) {
        List<IntentRecord> records = new ArrayList<>();
        copyFromMemory(position, maxByteCount, records);
        return records;
    }

    /**
     * Like {@link #readAfter}, for a {@code position} that is not {@linkplain #isInMemory in memory} and at least the trimmed
     * position. The result ends early at a chunk that is trimmed meanwhile.
     */
    public CompletableFuture<List<IntentRecord>> loadAfter(long position, int maxByteCount, GraphEngine engine) {
        record Page(List<IntentRecord> records, long remainingBytes, long lastNumber, List<IntentRecord> lastChunk) {}
        long storedEnd = tailStart;
        long knownNumber = openChunk.isEmpty() ? -1 : openChunkNumber;
        List<IntentRecord> knownChunk = openChunk;
        return engine.readStateStore(() -> {
                    List<IntentRecord> records = new ArrayList<>();
                    long remainingBytes = maxByteCount;
                    long number;
                    List<IntentRecord> chunk;
                    do {
                        long offset = position + records.size();
                        number = offset / CHUNK_SIZE;
                        chunk = number == knownNumber ? knownChunk : findChunk(number);
                        remainingBytes = copyRecords(chunk, offset % CHUNK_SIZE, remainingBytes, records);
                    } while (!chunk.isEmpty() && remainingBytes > 0 && position + records.size() < storedEnd);
                    return new Page(records, remainingBytes, number, chunk);
                })
                .thenApply(page -> {
                    long end = position + page.records.size();
                    if (page.lastChunk.isEmpty() && end >= trimmedPosition) {
                        throw createMissingChunkError(page.lastNumber);
                    }
                    openChunk = end % CHUNK_SIZE == 0 ? List.of() : page.lastChunk;
                    openChunkNumber = page.lastNumber;
                    if (isInMemory(end)) {
                        copyFromMemory(end, page.remainingBytes, page.records);
                    }
                    return page.records;
                });
    }

    private void copyFromMemory(long position, long maxByteCount, List<IntentRecord> target) {
        long remainingBytes = maxByteCount;
        for (long next = position; next < getEnd() && remainingBytes > 0; next += CHUNK_SIZE - next % CHUNK_SIZE) {
            List<IntentRecord> chunk = getChunkInMemory((int) ((next - tailStart) / CHUNK_SIZE));
            remainingBytes = copyRecords(chunk, next % CHUNK_SIZE, remainingBytes, target);
        }
    }

    private List<IntentRecord> getChunkInMemory(int index) {
        if (index == fullChunks.size()) {
            return partialChunk;
        }
        return index == fullChunks.size() - 1 ? lastFullChunk : CHUNK_CODEC.fromBytes(fullChunks.get(index));
    }

    /** Copies {@code source} from {@code startIndex} until {@code maxByteCount} is reached, and returns what remains of that. */
    private static long copyRecords(
            List<IntentRecord> source, long startIndex, long maxByteCount, List<IntentRecord> target) {
        long remainingBytes = maxByteCount;
        for (long index = startIndex; index < source.size() && remainingBytes > 0; index++) {
            target.add(source.get((int) index));
            remainingBytes -= target.getLast().estimateByteCount();
        }
        return remainingBytes;
    }

    /** Returns an empty list for a chunk that is not stored. Thread-safe. */
    private List<IntentRecord> findChunk(long number) {
        byte[] chunk = store.get(keys.getKey(Section.INTENTS, number));
        return chunk == null ? List.of() : CHUNK_CODEC.fromBytes(chunk);
    }

    private IllegalStateException createMissingChunkError(long number) {
        return new IllegalStateException("Intent chunk=%d of partition=%d is missing, with trimmedPosition=%d"
                .formatted(number, keys.partition(), trimmedPosition));
    }

    /**
     * Captures the changes since the last call, whose own changes must have been written. The returned action may run
     * on another thread.
     */
    Consumer<WriteBatch> captureChanges() {
        long evictedEnd = (capturedEnd / CHUNK_SIZE - CACHED_CHUNK_COUNT) * CHUNK_SIZE;
        if (evictedEnd > tailStart) {
            fullChunks.subList(0, (int) ((evictedEnd - tailStart) / CHUNK_SIZE)).clear();
            tailStart = evictedEnd;
        }
        long firstDeletedChunk = firstStoredChunk;
        long firstKeptChunk = trimmedPosition / CHUNK_SIZE;
        long firstChangedChunk = Math.max(capturedEnd / CHUNK_SIZE, firstKeptChunk);
        List<byte[]> changed = new ArrayList<>(
                fullChunks.subList((int) (firstChangedChunk - tailStart / CHUNK_SIZE), fullChunks.size()));
        if (capturedEnd < getEnd() && !partialChunk.isEmpty()) {
            changed.add(CHUNK_CODEC.toBytes(partialChunk));
        }
        firstStoredChunk = firstKeptChunk;
        capturedEnd = getEnd();
        return batch -> {
            for (long number = firstDeletedChunk; number < firstKeptChunk; number++) {
                batch.delete(keys.getKey(Section.INTENTS, number));
            }
            for (int index = 0; index < changed.size(); index++) {
                batch.put(keys.getKey(Section.INTENTS, firstChangedChunk + index), changed.get(index));
            }
        };
    }
}
