package io.stratagraph.transaction.cache;

import java.util.concurrent.TimeUnit;

/**
 * The {@link Credits} that a change takes from its row or list. The cost rises while one front server receives too many changes, so the
 * keys with the fewest hits per change are declined, and the work of the cache's loop does not follow the cluster's write rate.
 * Performs no I/O.
 */
final class ChangeCost {
    static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A change is one unit of <b>work</b>, and one more for each of these bytes of its entry, which it copies. */
    private static final int BYTES_PER_WORK_UNIT = 2_048;

    /** About 40% of a core, by the profile in journal/measurements/front-cache-loop.md. */
    static final int MAX_WORK_PER_PERIOD = 90_000;

    /** A small entry then needs a hit for every two changes. */
    private static final int MAX_SURCHARGE = 7;

    /** What a unit of work adds to the cost of 1. */
    private int surcharge;

    private long work;
    private int changeCount;

    /** Counts a change of a cached value of {@code byteCount}, and returns its cost. */
    int chargeChange(int byteCount) {
        int units = 1 + byteCount / BYTES_PER_WORK_UNIT;
        work += units;
        changeCount++;
        return 1 + surcharge * units;
    }

    /** Must be called every {@link #PERIOD_NANOS}. Returns the number of changes in the period. */
    int endPeriod() {
        if (work > MAX_WORK_PER_PERIOD) {
            surcharge = Math.min(MAX_SURCHARGE, surcharge + 1);
        } else if (work < MAX_WORK_PER_PERIOD / 4 * 3) {
            surcharge = Math.max(0, surcharge - 1);
        }
        int count = changeCount;
        work = 0;
        changeCount = 0;
        return count;
    }
}
