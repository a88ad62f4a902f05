package io.stratagraph.raft.host;

import io.stratagraph.raft.wal.WriteAheadLog;
import java.time.Duration;

/**
 * Rolls a write-ahead log at a fixed interval, so that its entries leave the disk however little is written. From one roll to the
 * next, a file is at worst the spare, current, sealed, and old; its entries are then compacted, and the fifth roll deletes it.
 */
final class LogAging {
    private static final int ROLLS_PER_ENTRY_AGE = 5;

    private final WriteAheadLog log;
    private final long rollIntervalNanos;
    private long lastRollNanos;

    /** Where the segments ended that were sealed before the last roll. {@code agedPosition <= sealedPosition}. */
    private long sealedPosition;

    private long agedPosition;

    LogAging(WriteAheadLog log, Duration maxEntryAge, long nowNanos) {
        this.log = log;
        this.rollIntervalNanos = maxEntryAge.toNanos() / ROLLS_PER_ENTRY_AGE;
        this.lastRollNanos = nowNanos;
        this.sealedPosition = log.getSealedPosition();
    }

    /** Rolls the log if that is due, and returns the position before which entries should be compacted. */
    long pollAgedPosition(long nowNanos) {
        if (nowNanos - lastRollNanos >= rollIntervalNanos) {
            lastRollNanos = nowNanos;
            agedPosition = sealedPosition;
            sealedPosition = log.getSealedPosition();
            log.rollFiles();
        }
        return agedPosition;
    }
}
