package io.stratagraph.transaction;

/** A token bucket that limits the writes of a lane that run again after a wrong guess to an eighth of all, beyond a burst. */
final class SpeculationBudget {
    /** A wrong guess costs a second attempt and up to a replication round, and a right one saves one round trip. */
    static final int WRITES_PER_FAILURE = 8;

    static final int BURST_COUNT = 8;

    /** {@code credit <= BURST_COUNT * WRITES_PER_FAILURE}. It is negative after many concurrent failures. */
    private int credit = BURST_COUNT * WRITES_PER_FAILURE;

    /** Counts a new write, and returns whether it may guess. */
    boolean admitWrite() {
        credit = Math.min(credit + 1, BURST_COUNT * WRITES_PER_FAILURE);
        return credit >= WRITES_PER_FAILURE;
    }

    void recordFailure() {
        credit -= WRITES_PER_FAILURE;
    }
}
