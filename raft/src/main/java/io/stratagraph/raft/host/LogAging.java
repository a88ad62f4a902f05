package io.stratagraph.raft.host;

import io.stratagraph.raft.wal.WriteAheadLog;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Rolls a write-ahead log at a fixed interval, so that its entries leave the disk however little is written. From one roll to the
 * next, a file is at worst the spare, current, sealed, and old; its entries are then compacted, and the fifth roll deletes it.
 */
final class LogAging {
    private static final int ROLLS_PER_ENTRY_AGE = 5;
    private static final int ROLLS_UNTIL_OLD = 2;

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

    /** Returns the position before which the entries of earlier processes are old. The rolls start again with each process, so these age by the wall clock. */
    long findExpiredPosition(long epochMillis) {
        return log.findRecoveredPosition(
                epochMillis - TimeUnit.NANOSECONDS.toMillis(ROLLS_UNTIL_OLD * rollIntervalNanos));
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
