package io.stratagraph.raft.core;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * The high bits of a term are its <em>epoch</em>, which grows when the operator accepts data loss. Every term of the new
 * history is therefore above every term of the old one, also above those that only the lost replicas have seen.
 *
 * <p>The low bits are its <em>number</em>. Disks that return to copies have forgotten the terms of the history that they abandon. So an
 * election that may begin a history raises the number to the {@linkplain #getClockNumber wall clock's}, which grows faster than
 * elections follow each other. Within one history, no property of Raft depends on that clock.
 */
public final class Terms {
    private static final int NUMBER_BITS = 31;

    static final long MAX_EPOCH = Long.MAX_VALUE >>> NUMBER_BITS;

    private static final long CLOCK_START_MILLIS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
    private static final long MILLIS_PER_NUMBER = 500;

    /** Reached in 2056. It leaves 2^27 numbers for elections. */
    private static final long MAX_CLOCK_NUMBER = (1L << NUMBER_BITS) - (1L << 27);

    /** A number that is further ahead of the clock does not show when its history began. */
    private static final long MAX_CLOCK_LEAD = 256;

    private Terms() {}

    public static long getEpoch(long term) {
        return term >>> NUMBER_BITS;
    }

    static long getNumber(long term) {
        return term & ((1L << NUMBER_BITS) - 1);
    }

    static long createTerm(long epoch, long number) {
        return epoch << NUMBER_BITS | number;
    }

    /** Returns the number that belongs to the wall time {@code epochMillis}, or 0 if that is out of range. */
    static long getClockNumber(long epochMillis) {
        long number = (epochMillis - CLOCK_START_MILLIS) / MILLIS_PER_NUMBER;
        return number > 0 && number <= MAX_CLOCK_NUMBER ? number : 0;
    }

    /**
     * Returns whether {@code term} has a higher epoch than {@code logTerm}, but began earlier: the disks have returned to copies from before
     * that epoch, and have elected a leader since. An epoch is at least the second in which the operator accepted the loss.
     */
    static boolean isOfAbandonedEpoch(long term, long logTerm, long nowMillis) {
        long epochNumber = getClockNumber(TimeUnit.SECONDS.toMillis(getEpoch(term)));
        return getEpoch(term) > getEpoch(logTerm)
                && Math.max(epochNumber, getNumber(term)) < getNumber(logTerm)
                && getNumber(logTerm) <= getClockNumber(nowMillis) + MAX_CLOCK_LEAD;
    }
}
