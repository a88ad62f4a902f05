package io.stratagraph.transaction.cache;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the vertices of one partition that pass a {@link ReplicatedFilter}: a Bloom filter whose bits for one id share a word.
 * The cache's loop writes it, and lanes call {@link #excludesVertex}.
 *
 * <p>Invariant: it has each vertex that passed when the scan read it, and each for which a passing value has been locked since before the
 * scan. It never loses one, so it needs no versions and no outcomes, and holds for every closed snapshot after the scan.
 */
final class MatchSet {
    private static final int BITS_PER_ID = 5;

    /** At this load, 1 to 2% of the other vertices are false positives. A new set has half of it. */
    private static final int MAX_IDS_PER_WORD = 6;

    private static final int MIN_WORD_COUNT = 32;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    final ReplicatedFilter filter;

    /** The token of the filter's key. */
    final int key;

    /** The hashes of the ids, until the scan ends. */
    private @Nullable LongArrayList collectedHashes = new LongArrayList();

    /** Published by {@code timestamp}. */
    private long[] words = new long[0];

    private volatile long timestamp = Long.MAX_VALUE;
    private long idCount;

    MatchSet(ReplicatedFilter filter, int key) {
        this.filter = filter;
        this.key = key;
    }

    /** The partition must have closed {@code snapshotTimestamp} before the caller obtained this set. Thread-safe. */
    boolean excludesVertex(long idHash, long snapshotTimestamp) {
        return servesSnapshot(snapshotTimestamp) && (~words[getIndex(idHash)] & computeBits(idHash)) != 0;
    }

    /** Thread-safe. */
    boolean servesSnapshot(long snapshotTimestamp) {
        return timestamp <= snapshotTimestamp;
    }

    void addVertex(long idHash) {
        if (collectedHashes != null) {
            collectedHashes.add(idHash);
            idCount++;
        } else if ((~words[getIndex(idHash)] & computeBits(idHash)) != 0) {
            words[getIndex(idHash)] |= computeBits(idHash);
            idCount++;
        }
    }

    /** {@code scanTimestamp} is the highest at which the scan has read. */
    void finishScan(long scanTimestamp) {
        if (collectedHashes != null) {
            words = new long[MIN_WORD_COUNT + collectedHashes.size() / (MAX_IDS_PER_WORD / 2)];
            collectedHashes.forEach((long idHash) -> words[getIndex(idHash)] |= computeBits(idHash));
            collectedHashes = null;
            timestamp = scanTimestamp;
        }
    }

    /** Ends the service of the snapshots below {@code newTimestamp}. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // One loop writes.
    void raiseTimestamp(long newTimestamp) {
        timestamp = Math.max(timestamp, newTimestamp);
    }

    boolean isScanned() {
        return collectedHashes == null;
    }

    /** Returns whether the set should be replaced, because it has too many false positives. */
    boolean isSaturated() {
        return isScanned() && idCount > (long) words.length * MAX_IDS_PER_WORD;
    }

    long getByteCount() {
        return (isScanned() ? words.length : idCount) * Long.BYTES;
    }

    private int getIndex(long idHash) {
        return (int) ((Integer.toUnsignedLong((int) idHash) * words.length) >>> Integer.SIZE);
    }

    /** A shift uses the low six bits of its distance. */
    private static long computeBits(long idHash) {
        long mixed = (idHash * HASH_MULTIPLIER) >>> (Long.SIZE - 6 * BITS_PER_ID);
        return (1L << mixed)
                | (1L << (mixed >>> 6))
                | (1L << (mixed >>> 12))
                | (1L << (mixed >>> 18))
                | (1L << (mixed >>> 24));
    }
}
