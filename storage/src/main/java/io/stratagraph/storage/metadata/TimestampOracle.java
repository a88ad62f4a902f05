package io.stratagraph.storage.metadata;

import io.stratagraph.model.Timestamps;

/**
 * Issues the timestamps of one leadership term. Performs no I/O.
 *
 * <p>Invariant: {@code initial reservation < issued timestamp <= applied reservation}. A later leader applies the whole
 * log first and therefore starts above everything issued here. The clock only sets the pace: a timestamp is ahead of
 * it only after a floor or a burst of grants.
 */
final class TimestampOracle {
    /** The result of {@link #issueTimestamp} when the reservation must be extended first. */
    static final long EXHAUSTED = 0;

    private static final long RESERVATION_LENGTH = Timestamps.fromMillis(3_000);

    /**
     * Each new leader of a partition brings a floor up to 1 s ahead. Timestamps then lose 1 ns in this many, until the clock has caught up.
     * If they stood still instead, the stable timestamp could not trail them, and every read would wait for pending writes.
     * The stored anchors of the commit history assume this rate.
     */
    private static final int SLEW_DIVISOR = 4;

    /** The last issued timestamp, or where issuing starts; a multiple of {@link Timestamps#ISSUE_STEP}. */
    private long position;

    /** The last stable timestamp of this term, or 0. A multiple of {@link Timestamps#ISSUE_STEP}; {@code stablePosition <= position}. */
    private long stablePosition;

    private final long startPosition;
    private long lastClockNanos;

    /** The time since the term began; a clock that steps back adds nothing. */
    private long elapsedNanos;

    /** How far floors have put timestamps ahead of the clock; at least 0. */
    private long offsetNanos;

    TimestampOracle(long reservedTimestamp, long nowNanos) {
        position = reservedTimestamp;
        startPosition = reservedTimestamp;
        lastClockNanos = nowNanos;
    }

    /** Returns a timestamp above {@code floor} and all earlier ones, or {@link #EXHAUSTED}. */
    long issueTimestamp(long floor, long reservedTimestamp, long nowNanos) {
        long stepNanos = Math.max(0, nowNanos - lastClockNanos);
        lastClockNanos = nowNanos;
        elapsedNanos += stepNanos;
        offsetNanos = Math.max(0, offsetNanos - stepNanos / SLEW_DIVISOR);
        if (floor > position) {
            offsetNanos = Math.max(offsetNanos, Timestamps.toNanos(floor - startPosition) - elapsedNanos);
        }
        long minPosition = Math.max(position, Timestamps.roundDown(floor)) + Timestamps.ISSUE_STEP;
        position = Math.max(minPosition, startPosition + Timestamps.fromNanos(elapsedNanos + offsetNanos));
        return position <= reservedTimestamp ? position : EXHAUSTED;
    }

    /**
     * Returns the stable timestamp that goes with the one just issued. It exceeds every earlier stable timestamp, also of earlier terms, is at
     * least {@code floor} rounded down unless that exceeds the issued one, and trails the issued one by at most {@code maxLag}.
     */
    long issueStableTimestamp(long floor, long maxLag) {
        long lowestPosition = Timestamps.roundDown(Math.max(floor, position - maxLag));
        stablePosition = stablePosition == 0
                ? position
                : Math.clamp(lowestPosition, stablePosition + Timestamps.ISSUE_STEP, position);
        return stablePosition;
    }

    /** Returns how far the last issued timestamp was ahead of the clock. */
    long getLeadNanos() {
        return offsetNanos;
    }

    /** Returns the position at which the leader that has logged {@code reservedTimestamp} did so. */
    static long getReservationStart(long reservedTimestamp) {
        return Math.max(0, reservedTimestamp - RESERVATION_LENGTH);
    }

    boolean needsReservation(long reservedTimestamp) {
        return reservedTimestamp - position < RESERVATION_LENGTH / 2;
    }

    long getNextReservation() {
        return position + RESERVATION_LENGTH;
    }
}
