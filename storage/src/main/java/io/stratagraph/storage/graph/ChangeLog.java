package io.stratagraph.storage.graph;

import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recent key changes of one partition, in apply order, in memory. Its values before each change are the history
 * for snapshot reads and validation; its values after each change are the write-back buffer.
 *
 * <p>Records are packed into chunks and chained per {@linkplain KeyLayout#getBucket bucket}, newest first. Every link
 * carries the highest timestamp behind it, so a reader at timestamp {@code r} stops at the first link that is at most
 * {@code r}, although commits apply out of timestamp order. Collection only drops the oldest chunk: a reader fails if,
 * and only if, it must follow a link into a dropped chunk.
 */
final class ChangeLog {
    private static final int CHUNK_BITS = 16;
    private static final int CHUNK_LENGTH = 1 << CHUNK_BITS;
    private static final int OFFSET_MASK = CHUNK_LENGTH - 1;
    private static final int MAX_FREE_ARRAYS = 64;
    private static final int FOLDED_BUCKET_COUNT = 512;

    /** A record that exceeds {@link #CHUNK_LENGTH} has a larger chunk to itself. */
    private static final class Chunk {
        final byte[] bytes;
        int length;
        long maxTimestamp;

        Chunk(byte[] bytes) {
            this.bytes = bytes;
        }
    }

    /** Per bucket: the address of the newest record (0: none), then the highest timestamp of all its records. */
    private final long[] bucketHeads = new long[KeyLayout.BUCKET_COUNT * 2];

    /**
     * The highest timestamp of the buckets that share their low bits. Unlike {@link #bucketHeads}, it stays in the
     * processor's cache, and only the last milliseconds' changes are above a read's timestamp.
     */
    private final long[] foldedMaxTimestamps = new long[FOLDED_BUCKET_COUNT];

    private final List<Chunk> chunks = new ArrayList<>();
    /** Collected arrays are reused, because the garbage collector would copy each new one until it is tenured. */
    private final List<byte[]> freeArrays = new ArrayList<>();
    /** The sequence number of {@code chunks.get(0)}. An address is {@code sequence << CHUNK_BITS | offset}. */
    private long firstSequence = 1;

    private long endAddress = firstSequence << CHUNK_BITS;
    private long maxTimestamp;
    private long retainedBytes;
    private long appendedBytes;
    private long traversedCount;

    void append(
            int bucket,
            long timestamp,
            byte[] key,
            byte @Nullable [] before,
            byte @Nullable [] after,
            byte @Nullable [] delta) {
        int length = Change.computeLength(key, before, after, delta);
        if (chunks.isEmpty() || chunks.getLast().length + length >= CHUNK_LENGTH) {
            boolean reusesArray = length <= CHUNK_LENGTH && !freeArrays.isEmpty();
            chunks.add(new Chunk(reusesArray ? freeArrays.removeLast() : new byte[Math.max(CHUNK_LENGTH, length)]));
            retainedBytes += chunks.getLast().bytes.length;
        }
        Chunk chunk = chunks.getLast();
        long chunkAddress = (firstSequence + chunks.size() - 1) << CHUNK_BITS;
        Change change = new Change(chunk.bytes, chunk.length);
        change.writeHeader(bucketHeads[bucket * 2], bucketHeads[bucket * 2 + 1], timestamp);
        change.writeFields(key, before, after, delta);
        bucketHeads[bucket * 2] = chunkAddress + chunk.length;
        bucketHeads[bucket * 2 + 1] = Math.max(bucketHeads[bucket * 2 + 1], timestamp);
        int foldedBucket = bucket & (FOLDED_BUCKET_COUNT - 1);
        foldedMaxTimestamps[foldedBucket] = Math.max(foldedMaxTimestamps[foldedBucket], timestamp);
        chunk.length += length;
        chunk.maxTimestamp = Math.max(chunk.maxTimestamp, timestamp);
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        endAddress = chunkAddress + Math.min(chunk.length, CHUNK_LENGTH);
        appendedBytes += length;
    }

    /** Returns false if no record of {@code bucket}, collected or not, has a timestamp above {@code timestamp}. */
    boolean hasChangeAfter(int bucket, long timestamp) {
        return foldedMaxTimestamps[bucket & (FOLDED_BUCKET_COUNT - 1)] > timestamp
                && bucketHeads[bucket * 2 + 1] > timestamp;
    }

    /**
     * Returns the records of {@code bucket} with {@code fromKey <= key < toKey}, newest first, back to the earliest
     * record of the bucket above {@code timestamp}. Throws {@code RETRYABLE} if that record was collected.
     */
    List<Change> findChangesAfter(int bucket, long timestamp, byte[] fromKey, byte[] toKey) {
        List<Change> changes = new ArrayList<>();
        long address = bucketHeads[bucket * 2];
        long remainingMaxTimestamp = bucketHeads[bucket * 2 + 1];
        while (remainingMaxTimestamp > timestamp) {
            if (!isRetained(address)) {
                throw StratagraphException.retryable(
                        "The snapshot at timestamp=%d is older than the retained history: collectedTimestamp=%d"
                                .formatted(timestamp, remainingMaxTimestamp));
            }
            Change change = getChange(address);
            if (change.isInRange(fromKey, toKey)) {
                changes.add(change);
            }
            address = change.getPreviousAddress();
            remainingMaxTimestamp = change.getPreviousMaxTimestamp();
        }
        return changes;
    }

    /** Returns the records of {@code bucket} in the key range, newest first, back to the retained {@code fromAddress}. */
    List<Change> findChangesFrom(int bucket, long fromAddress, byte[] fromKey, byte[] toKey) {
        long address = bucketHeads[bucket * 2];
        if (address < fromAddress) {
            return List.of();
        }
        List<Change> changes = new ArrayList<>();
        while (address >= fromAddress) {
            Change change = getChange(address);
            if (change.isInRange(fromKey, toKey)) {
                changes.add(change);
            }
            address = change.getPreviousAddress();
        }
        return changes;
    }

    /** Returns the packed records from the retained {@code fromAddress} on. Other threads may read them until they are collected. */
    List<Slice> sliceFrom(long fromAddress) {
        List<Slice> slices = new ArrayList<>();
        int offset = (int) fromAddress & OFFSET_MASK;
        for (int index = getChunkIndex(fromAddress); index < chunks.size(); index++) {
            Chunk chunk = chunks.get(index);
            slices.add(new Slice(chunk.bytes, offset, chunk.length - offset));
            offset = 0;
        }
        return slices;
    }

    /**
     * Drops the oldest chunks while more than {@code maxBytes} are retained, up to the first chunk that is still open,
     * reaches {@code address} or has a record above {@code timestamp}.
     */
    void collect(long timestamp, long address, long maxBytes) {
        int count = 0;
        int maxCount = Math.min(chunks.size() - 1, getChunkIndex(address));
        while (count < maxCount && retainedBytes > maxBytes && chunks.get(count).maxTimestamp <= timestamp) {
            byte[] bytes = chunks.get(count++).bytes;
            retainedBytes -= bytes.length;
            if (bytes.length == CHUNK_LENGTH) {
                freeArrays.add(bytes);
            }
        }
        chunks.subList(0, count).clear();
        int freeCount = Math.min(freeArrays.size(), Math.min(MAX_FREE_ARRAYS, chunks.size()));
        freeArrays.subList(freeCount, freeArrays.size()).clear();
        firstSequence += count;
    }

    boolean isRetained(long address) {
        return address >> CHUNK_BITS >= firstSequence;
    }

    /** Returns an address above those of all records, and at most that of the next one. */
    long getEndAddress() {
        return endAddress;
    }

    long getMaxTimestamp() {
        return maxTimestamp;
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    long getAppendedBytes() {
        return appendedBytes;
    }

    /** Returns how many records all searches have visited, which is their cost. */
    long getTraversedCount() {
        return traversedCount;
    }

    private Change getChange(long address) {
        traversedCount++;
        return new Change(chunks.get(getChunkIndex(address)).bytes, (int) address & OFFSET_MASK);
    }

    private int getChunkIndex(long address) {
        return (int) ((address >> CHUNK_BITS) - firstSequence);
    }
}
