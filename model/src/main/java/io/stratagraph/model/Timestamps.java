package io.stratagraph.model;

/**
 * Arithmetic on timestamps.
 *
 * <p>An issued timestamp is a count of microseconds shifted left by {@link #COMMIT_BITS}; commits use the low bits. The
 * count follows the monotonic clock of the metadata leader, so a distance approximates a duration. Only the order of
 * timestamps may decide an answer.
 */
public final class Timestamps {
    public static final int COMMIT_BITS = 12;

    /** The least distance between two issued timestamps. */
    public static final long ISSUE_STEP = 1L << COMMIT_BITS;

    private Timestamps() {}

    public static long fromMillis(long millis) {
        return (millis * 1000) << COMMIT_BITS;
    }

    public static long fromNanos(long nanos) {
        return (nanos / 1000) << COMMIT_BITS;
    }

    public static long toNanos(long distance) {
        return (distance >> COMMIT_BITS) * 1000;
    }

    /** Returns the issued timestamp in whose gap {@code timestamp} lies. */
    public static long roundDown(long timestamp) {
        return timestamp & -ISSUE_STEP;
    }

    public static long toMillis(long distance) {
        return (distance >> COMMIT_BITS) / 1000;
    }

    /** Returns whether {@code timestamp + 1} is still below every timestamp that is issued later. */
    public static boolean canIncrement(long timestamp) {
        return ((timestamp + 1) & (ISSUE_STEP - 1)) != 0;
    }

    /** Returns the lowest odd timestamp above {@code timestamp}. Votes are odd, which leaves the even ones to commits that must not tie with them. */
    public static long getNextVote(long timestamp) {
        return (timestamp + 1) | 1;
    }

    /** Returns whether {@link #getNextVote} and the even timestamp after it are below every timestamp that is issued later. */
    public static boolean hasNextVote(long timestamp) {
        return canIncrement(timestamp) && canIncrement(getNextVote(timestamp));
    }
}
