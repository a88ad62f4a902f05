package io.stratagraph.transaction.read;

import java.util.concurrent.TimeUnit;

/**
 * The refusals of one {@link ReadQueue} since its partition became congested. The overload is <b>sustained</b> once many reads have been
 * refused over some time, which one burst of large reads does not cause. Performs no I/O.
 */
final class OverloadEpisode {
    static final int MIN_REFUSAL_COUNT = 64;
    static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long refusalCount;
    private long firstRefusalNanos;
    private long lastRefusalNanos;

    void recordRefusal(long nowNanos) {
        if (refusalCount++ == 0) {
            firstRefusalNanos = nowNanos;
        }
        lastRefusalNanos = nowNanos;
    }

    boolean isSustained() {
        return refusalCount >= MIN_REFUSAL_COUNT && lastRefusalNanos - firstRefusalNanos >= MIN_DURATION_NANOS;
    }

    void reset() {
        refusalCount = 0;
    }
}
