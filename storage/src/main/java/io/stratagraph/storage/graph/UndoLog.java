package io.stratagraph.storage.graph;

import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The recent key changes of one partition, in apply order, in memory. Its values before each change are the history
 * for snapshot reads and validation; its values after each change are the write-back buffer.
 *
 * <p>Records are packed into chunks, and collection only drops the oldest chunk. A record of an edge is also in the chain of
 * its {@linkplain KeyLayout#getLabelSlot label slot}, so that a read of one label passes no change of another.
 */
final class UndoLog extends ChangeChains {
    static final int NO_LABEL_SLOT = -1;

    private static final int CHUNK_LENGTH = 1 << CHUNK_BITS;

    /** The last chunk is never collected, so a larger one is followed by an empty one. */
    private static final int MAX_OPEN_CHUNK_BYTES = 1 << 20;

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

    /** Like {@link #bucketHeads}, per label slot. */
    private final long[] labelHeads = new long[KeyLayout.LABEL_SLOT_COUNT * 2];

    /**
     * The highest timestamp of the buckets that share their low bits. Unlike {@link #bucketHeads}, it stays in the
     * processor's cache, and only the last milliseconds' changes are above a read's timestamp.
     */
    private final long[] foldedMaxTimestamps = new long[FOLDED_BUCKET_COUNT];

    /** Parallel to {@link #chunkArrays}. */
    private final List<Chunk> chunks = new ArrayList<>();

    /** Collected arrays are reused, because the garbage collector would copy each new one until it is tenured. */
    private final List<byte[]> freeArrays = new ArrayList<>();

    private final LongArrayList passedAddresses = new LongArrayList();
    private long endAddress = firstSequence << CHUNK_BITS;
    private long maxTimestamp;
    private long maxCollectedTimestamp;
    private long retainedBytes;
    private long appendedBytes;
    private long collectedBytes;

    /** The unreleased results of {@link #copyChains}. An array that is collected meanwhile is not reused. */
    private int copyCount;

    UndoLog() {
        super(new long[KeyLayout.BUCKET_COUNT * 2], 0);
    }

    void append(
            int bucket,
            int labelSlot,
            long timestamp,
            byte[] key,
            byte @Nullable [] before,
            byte @Nullable [] after,
            byte @Nullable [] delta) {
        int length = Change.computeLength(key, before, after, delta);
        if (chunks.isEmpty() || chunks.getLast().length + length >= CHUNK_LENGTH) {
            addChunk(length);
        }
        Chunk chunk = chunks.getLast();
        long chunkAddress = (firstSequence + chunks.size() - 1) << CHUNK_BITS;
        Change change = new Change(chunk.bytes, chunk.length);
        change.writeFields(timestamp, key, before, after, delta);
        linkChange(bucketHeads, bucket, Change.BUCKET_LINK, change, chunkAddress + chunk.length);
        if (labelSlot != NO_LABEL_SLOT) {
            linkChange(labelHeads, labelSlot, Change.LABEL_LINK, change, chunkAddress + chunk.length);
        }
        int foldedBucket = bucket & (FOLDED_BUCKET_COUNT - 1);
        foldedMaxTimestamps[foldedBucket] = Math.max(foldedMaxTimestamps[foldedBucket], timestamp);
        chunk.length += length;
        chunk.maxTimestamp = Math.max(chunk.maxTimestamp, timestamp);
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        endAddress = chunkAddress + Math.min(chunk.length, CHUNK_LENGTH);
        appendedBytes += length;
        if (length > MAX_OPEN_CHUNK_BYTES) {
            addChunk(0);
        }
    }

    /** Returns false if no record of {@code bucket}, collected or not, has a timestamp above {@code timestamp}. */
    boolean hasChangeAfter(int bucket, long timestamp) {
        return foldedMaxTimestamps[bucket & (FOLDED_BUCKET_COUNT - 1)] > timestamp
                && bucketHeads[bucket * 2 + 1] > timestamp;
    }

    /**
     * Returns the changes of the row or claim {@code key} that {@link Overlay#undo} needs, newest first: the earliest one above {@code
     * timestamp}, and those at or below it that were applied later. The others are only passed, without a comparison of their keys.
     * Returns null if the chain has more than {@code maxPassedCount} records.
     */
    @Nullable
    List<Change> findChangesToUndo(int bucket, long timestamp, byte[] key, int maxPassedCount) {
        passedAddresses.clear();
        long address = bucketHeads[bucket * 2];
        for (long remainingMaxTimestamp = getMaxTimestamp(bucket); remainingMaxTimestamp > timestamp; ) {
            if (passedAddresses.size() == maxPassedCount) {
                return null;
            }
            passedAddresses.add(address);
            Change change = getRetainedChange(address, timestamp, remainingMaxTimestamp);
            address = change.getPreviousAddress(Change.BUCKET_LINK);
            remainingMaxTimestamp = change.getPreviousMaxTimestamp(Change.BUCKET_LINK);
        }
        List<Change> changes = new ArrayList<>();
        boolean hasValue = false;
        for (int index = passedAddresses.size() - 1; index >= 0; index--) {
            Change change = getChange(passedAddresses.getLong(index));
            boolean isLater = change.getTimestamp() > timestamp;
            if (!(isLater && hasValue) && change.compareKey(key) == 0) {
                changes.add(change);
                hasValue |= isLater && change.hasWholeValueBefore();
            }
        }
        return changes.reversed();
    }

    /** Like {@link #visitChangesAfter}, for the records of {@code labelSlot}. */
    boolean visitLabelChangesAfter(int labelSlot, long timestamp, KeyRange range, Predicate<Change> visitor) {
        return visitChain(labelHeads, labelSlot, Change.LABEL_LINK, timestamp, range, visitor);
    }

    /** Returns the highest timestamp of all records of {@code labelSlot}, collected or not. */
    long getLabelMaxTimestamp(int labelSlot) {
        return labelHeads[labelSlot * 2 + 1];
    }

    /** Returns the current chains of a range of buckets for another thread, until {@link #releaseCopy}. Copies no record. */
    ChangeChains copyChains(int firstBucket, int lastBucket) {
        ChangeChains copy =
                new ChangeChains(Arrays.copyOfRange(bucketHeads, firstBucket * 2, lastBucket * 2 + 2), firstBucket);
        copy.chunkArrays = chunkArrays;
        copy.firstSequence = firstSequence;
        copyCount++;
        return copy;
    }

    void releaseCopy() {
        copyCount--;
    }

    /** Returns an address at or below those of all records above {@code timestamp}. It is not retained if one of them was collected. */
    long findStartAddress(long timestamp) {
        if (maxCollectedTimestamp > timestamp) {
            return 0;
        }
        for (int index = 0; index < chunks.size(); index++) {
            if (chunks.get(index).maxTimestamp > timestamp) {
                return (firstSequence + index) << CHUNK_BITS;
            }
        }
        return endAddress;
    }

    /** Adds the records from the retained {@code fromAddress} to the end of its chunk to {@code changes}, and returns the next address. */
    long readChunk(long fromAddress, List<Change> changes) {
        int index = getChunkIndex(fromAddress);
        Chunk chunk = chunks.get(index);
        for (int offset = (int) fromAddress & OFFSET_MASK;
                offset < chunk.length;
                offset += changes.getLast().getLength()) {
            changes.add(new Change(chunk.bytes, offset));
        }
        return index + 1 < chunks.size() ? (firstSequence + index + 1) << CHUNK_BITS : endAddress;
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
            maxCollectedTimestamp = Math.max(maxCollectedTimestamp, chunks.get(count).maxTimestamp);
            byte[] bytes = chunks.get(count++).bytes;
            retainedBytes -= bytes.length;
            collectedBytes += bytes.length;
            if (bytes.length == CHUNK_LENGTH && copyCount == 0) {
                freeArrays.add(bytes);
            }
        }
        chunks.subList(0, count).clear();
        chunkArrays = Arrays.copyOfRange(chunkArrays, count, chunkArrays.length);
        int freeCount = Math.min(freeArrays.size(), Math.min(MAX_FREE_ARRAYS, chunks.size()));
        freeArrays.subList(freeCount, freeArrays.size()).clear();
        firstSequence += count;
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

    long getCollectedBytes() {
        return collectedBytes;
    }

    long getAppendedBytes() {
        return appendedBytes;
    }

    private void addChunk(int recordLength) {
        boolean reusesArray = recordLength <= CHUNK_LENGTH && !freeArrays.isEmpty();
        byte[] bytes = reusesArray ? freeArrays.removeLast() : new byte[Math.max(CHUNK_LENGTH, recordLength)];
        chunks.add(new Chunk(bytes));
        chunkArrays = Arrays.copyOf(chunkArrays, chunks.size());
        chunkArrays[chunks.size() - 1] = bytes;
        retainedBytes += bytes.length;
    }

    private static void linkChange(long[] heads, int chain, int link, Change change, long address) {
        change.writeLink(link, heads[chain * 2], heads[chain * 2 + 1]);
        heads[chain * 2] = address;
        heads[chain * 2 + 1] = Math.max(heads[chain * 2 + 1], change.getTimestamp());
    }
}
