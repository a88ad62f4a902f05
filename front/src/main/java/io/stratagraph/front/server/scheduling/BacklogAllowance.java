package io.stratagraph.front.server.scheduling;

import java.util.concurrent.TimeUnit;

/**
 * Tells a backlog that a lane will work off from an overload. After an election, a pause or stolen processor time, the
 * backlog is at most the lane's usual traffic of that time, and it soon ends. Refusing requests then would fail them, since
 * a client's retries arrive within the same backlog. Performs no I/O.
 */
final class BacklogAllowance {
    /** The usual traffic of this long may be in progress. An election and its detection take up to this long. */
    private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** At 70% of its peak, a lane works off the largest backlog in this time. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

    /** Time without a backlog earns this share of it as credit, so a lane that is mostly overloaded has none. */
    private static final double CREDIT_SHARE = 0.5;

    private static final long RATE_SMOOTHING_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The moving average of the requests per nanosecond in windows without a backlog. */
    private double usualRate;

    /** {@code 0 <= creditNanos <= MAX_CREDIT_NANOS}. */
    private long creditNanos;

    /** Records a window in which the lane kept up with all of its {@code requestCount} new requests. */
    void recordNormalWindow(long durationNanos, long requestCount) {
        usualRate += ((double) requestCount / durationNanos - usualRate)
                * Math.min(1, (double) durationNanos / RATE_SMOOTHING_NANOS);
        creditNanos = Math.min(MAX_CREDIT_NANOS, creditNanos + (long) (CREDIT_SHARE * durationNanos));
    }

    /** Returns how many requests the lane usually gets in {@code durationNanos}. */
    int computeUsualCount(long durationNanos) {
        return (int) (usualRate * durationNanos);
    }

    /** Records a window with a standing delay, and returns whether the lane may keep its {@code requestCount} requests. */
    boolean tryAllowBacklog(long durationNanos, int requestCount) {
        creditNanos =
                requestCount > computeUsualCount(MAX_BACKLOG_NANOS) ? 0 : Math.max(0, creditNanos - durationNanos);
        return creditNanos > 0;
    }
}
