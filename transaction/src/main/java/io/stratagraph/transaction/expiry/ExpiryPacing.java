package io.stratagraph.transaction.expiry;

/**
 * Limits the rate of one partition's expiry. Each added element permits one removal beyond {@link #BACKLOG_REMOVAL_RATE}, so expiry outpaces
 * the writes, and a backlog costs other requests little; see journal/decisions/expiry.md.
 */
final class ExpiryPacing {
    /** Per second and storage node. */
    static final double BACKLOG_REMOVAL_RATE = 3_000;

    /** Per second and storage node, while little is expired. */
    static final double IDLE_SCAN_RATE = 100_000;

    /** Examining this many elements costs about as much as removing one, so each removal permits that beyond the idle rate. */
    private static final int EXAMINED_PER_REMOVAL = 64;

    /** Bounds the removals without a pause, after a time in which little had expired. */
    private static final long MAX_CREDIT_COUNT = 32_768;

    /** The removals that added elements permit. {@code 0 <= creditCount <= MAX_CREDIT_COUNT}. */
    private long creditCount;

    /** Returns the time of one storage node that a round uses up. {@code addedCount} elements were added since the round before. */
    long chargeRound(long removedCount, long examinedCount, long addedCount) {
        long uncoveredCount = removedCount - addedCount - creditCount;
        creditCount = Math.clamp(-uncoveredCount, 0, MAX_CREDIT_COUNT);
        double seconds = Math.max(
                uncoveredCount / BACKLOG_REMOVAL_RATE,
                (examinedCount - EXAMINED_PER_REMOVAL * removedCount) / IDLE_SCAN_RATE);
        return (long) (1e9 * Math.max(0, seconds));
    }
}
