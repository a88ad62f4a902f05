package io.stratagraph.raft;

import java.time.Duration;

/**
 * Size and age limits of a {@link RaftHost}, and thus of each log of a node.
 *
 * @param maxSegmentBytes size up to which write-ahead log segments grow; a node starts with small ones
 * @param retainedLogBytes log size above which state machines are asked to checkpoint and old segments are dropped
 * @param maxRetainedLogBytes log size up to which old segments are kept for a follower that lags, as far as the free
 *     disk space allows. For one that is rebuilt from a snapshot, only that space is the limit
 * @param cacheBytesPerGroup memory for recent entries that are applied but may still be needed by a follower. The
 *     loop's memory pool may lower it
 * @param maxEntryAge about how long an entry that every replica has applied stays in any file, however little is written
 */
public record RaftOptions(
        int maxSegmentBytes,
        long retainedLogBytes,
        long maxRetainedLogBytes,
        int cacheBytesPerGroup,
        Duration maxEntryAge) {
    public static final RaftOptions DEFAULT =
            new RaftOptions(16 << 20, 192L << 20, 1L << 30, 16 << 20, Duration.ofDays(1));

    /** Limits so low that a few hundred entries cause truncation, disk reads and snapshots. For simulation. */
    public static final RaftOptions MINIMAL =
            new RaftOptions(8 << 10, 24 << 10, 48 << 10, 2 << 10, Duration.ofSeconds(10));

    public RaftOptions {
        if (maxSegmentBytes <= 0 || retainedLogBytes < maxSegmentBytes || maxRetainedLogBytes < retainedLogBytes) {
            throw new IllegalArgumentException(
                    "Expected 0 < maxSegmentBytes=%d <= retainedLogBytes=%d <= maxRetainedLogBytes=%d"
                            .formatted(maxSegmentBytes, retainedLogBytes, maxRetainedLogBytes));
        }
    }

    public RaftOptions withMaxEntryAge(Duration age) {
        return new RaftOptions(maxSegmentBytes, retainedLogBytes, maxRetainedLogBytes, cacheBytesPerGroup, age);
    }
}
