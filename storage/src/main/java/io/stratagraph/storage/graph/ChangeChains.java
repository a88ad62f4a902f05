package io.stratagraph.storage.graph;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.storage.format.KeyLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches the records of a {@link UndoLog}, which are chained per {@linkplain KeyLayout#getBucket bucket}, newest first.
 * Every link carries the highest timestamp behind it, so a reader at timestamp {@code r} stops at the first link that is at
 * most {@code r}, although commits apply out of timestamp order. It fails if, and only if, it must follow a link into a
 * collected chunk.
 */
class ChangeChains {
    static final int CHUNK_BITS = 16;
    static final int OFFSET_MASK = (1 << CHUNK_BITS) - 1;

    /** Per bucket: the address of the newest record (0: none), then the highest timestamp of all its records. */
    final long[] bucketHeads;

    private final int firstBucket;

    /** Replaced and never modified, so that copies can share it. */
    byte[][] chunkArrays = new byte[0][];

    /** The sequence number of {@code chunkArrays[0]}. An address is {@code sequence << CHUNK_BITS | offset}. */
    long firstSequence = 1;

    private long traversedCount;

    ChangeChains(long[] bucketHeads, int firstBucket) {
        this.bucketHeads = bucketHeads;
        this.firstBucket = firstBucket;
    }

    /**
     * Returns the positions of the records that {@link #findChangesFrom} or {@link #visitChangesAfter} would find, newest first. A
     * <b>position</b> is an address relative to the first retained chunk, and is valid until the next collection.
     *
     * @throws LongChainException if there are more than {@code maxCount}
     */
    final IntArrayList findPositions(int bucket, long fromAddress, long timestamp, KeyRange range, int maxCount) {
        IntArrayList positions = new IntArrayList();
        long address = bucketHeads[(bucket - firstBucket) * 2];
        long remainingMaxTimestamp = getMaxTimestamp(bucket);
        while (address >= fromAddress || remainingMaxTimestamp > timestamp) {
            Change change = getRetainedChange(address, timestamp, remainingMaxTimestamp);
            if (change.isInRange(range)) {
                if (positions.size() == maxCount) {
                    throw new LongChainException(maxCount);
                }
                positions.add(Math.toIntExact(address - getAddress(0)));
            }
            address = change.getPreviousAddress(Change.BUCKET_LINK);
            remainingMaxTimestamp = change.getPreviousMaxTimestamp(Change.BUCKET_LINK);
        }
        return positions;
    }

    final long getAddress(int position) {
        return (firstSequence << CHUNK_BITS) + position;
    }

    final Change getChangeAt(int position) {
        return new Change(chunkArrays[position >> CHUNK_BITS], position & OFFSET_MASK);
    }

    /**
     * Visits the records of {@code bucket} in {@code range}, newest first, back to the earliest record of the bucket above {@code
     * timestamp}. Stops and returns false as soon as {@code visitor} does. Throws {@code RETRYABLE} if that record was collected.
     */
    final boolean visitChangesAfter(int bucket, long timestamp, KeyRange range, Predicate<Change> visitor) {
        return visitChain(bucketHeads, bucket - firstBucket, Change.BUCKET_LINK, timestamp, range, visitor);
    }

    /** Returns the records of {@code bucket} in {@code range}, newest first, back to the retained {@code fromAddress}. */
    final List<Change> findChangesFrom(int bucket, long fromAddress, KeyRange range) {
        if (!hasChangeFrom(bucket, fromAddress)) {
            return List.of();
        }
        List<Change> changes = new ArrayList<>();
        visitChangesFrom(bucket, fromAddress, range, changes::add);
        return changes;
    }

    /** Returns the first record that {@link #findChangesFrom} would, or null. */
    final @Nullable Change findNewestChangeFrom(int bucket, long fromAddress, KeyRange range) {
        return visitChangesFrom(bucket, fromAddress, range, _ -> false);
    }

    final boolean hasChangeFrom(int bucket, long fromAddress) {
        return bucketHeads[(bucket - firstBucket) * 2] >= fromAddress;
    }

    /** Returns whether {@link #findPositions} succeeds within {@code maxCount} records. */
    final boolean isShortChain(int bucket, long fromAddress, long timestamp, int maxCount) {
        long address = bucketHeads[(bucket - firstBucket) * 2];
        long remainingMaxTimestamp = getMaxTimestamp(bucket);
        for (int count = 0; address >= fromAddress || remainingMaxTimestamp > timestamp; count++) {
            if (count == maxCount || !isRetained(address)) {
                return false;
            }
            Change change = getChange(address);
            address = change.getPreviousAddress(Change.BUCKET_LINK);
            remainingMaxTimestamp = change.getPreviousMaxTimestamp(Change.BUCKET_LINK);
        }
        return true;
    }

    /** Returns the highest timestamp of all records of {@code bucket}, collected or not. */
    final long getMaxTimestamp(int bucket) {
        return bucketHeads[(bucket - firstBucket) * 2 + 1];
    }

    final boolean isRetained(long address) {
        return address >> CHUNK_BITS >= firstSequence;
    }

    /** Returns how many records all searches have visited, which is their cost. */
    final long getTraversedCount() {
        return traversedCount;
    }

    /** Follows {@code link} from entry {@code chain} of {@code heads}, which has the layout of {@link #bucketHeads}. */
    final boolean visitChain(
            long[] heads, int chain, int link, long timestamp, KeyRange range, Predicate<Change> visitor) {
        long address = heads[chain * 2];
        long remainingMaxTimestamp = heads[chain * 2 + 1];
        while (remainingMaxTimestamp > timestamp) {
            Change change = getRetainedChange(address, timestamp, remainingMaxTimestamp);
            if (change.isInRange(range) && !visitor.test(change)) {
                return false;
            }
            address = change.getPreviousAddress(link);
            remainingMaxTimestamp = change.getPreviousMaxTimestamp(link);
        }
        return true;
    }

    final int getChunkIndex(long address) {
        return (int) ((address >> CHUNK_BITS) - firstSequence);
    }

    /** Returns the record for which {@code visitor} returned false, or null. */
    private @Nullable Change visitChangesFrom(int bucket, long fromAddress, KeyRange range, Predicate<Change> visitor) {
        for (long address = bucketHeads[(bucket - firstBucket) * 2]; address >= fromAddress; ) {
            Change change = getChange(address);
            if (change.isInRange(range) && !visitor.test(change)) {
                return change;
            }
            address = change.getPreviousAddress(Change.BUCKET_LINK);
        }
        return null;
    }

    final Change getChange(long address) {
        traversedCount++;
        return new Change(chunkArrays[getChunkIndex(address)], (int) address & OFFSET_MASK);
    }

    final Change getRetainedChange(long address, long timestamp, long remainingMaxTimestamp) {
        if (!isRetained(address)) {
            throw StratagraphException.retryable("The snapshot at timestamp=%d %s: collectedTimestamp=%d"
                    .formatted(timestamp, StorageMethods.EXPIRED_SNAPSHOT_CAUSE, remainingMaxTimestamp));
        }
        return getChange(address);
    }

    /** A reader would hold more positions than it may. */
    static final class LongChainException extends RuntimeException {
        private static final long serialVersionUID = 1;

        LongChainException(int maxCount) {
            super("The range has more than maxCount=" + maxCount + " changes", null, false, false);
        }
    }
}
