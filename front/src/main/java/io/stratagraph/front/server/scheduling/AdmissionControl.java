package io.stratagraph.front.server.scheduling;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a lane starts another request. Performs no I/O.
 *
 * <p>Overload is a queue delay that stays above its target for a whole window, so a burst or one pause
 * refuses nothing, and neither does a backlog within the {@link BacklogAllowance}. Each further such window lowers the limit on requests in progress, in proportion to the excess delay, and each
 * other window raises it. While it sheds, the mean delay of a window counts. Unlike a rate, that limit admits a request whenever one ends, so the bottleneck stays busy. See
 * journal/decisions/front-admission.md.
 */
public final class AdmissionControl {
    private static final Logger LOG = LoggerFactory.getLogger(AdmissionControl.class);

    /**
     * The target delay is this share of a request's usual duration, within the bounds below. In a large cluster, work arrives in
     * frames many milliseconds apart, so a lane has some delay well before it is saturated.
     */
    private static final double TARGET_DELAY_SHARE = 0.25;

    private static final long MIN_TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int TARGET_SMOOTHING_WINDOW_COUNT = 32;

    static final int MIN_LIMIT = 128;
    public static final int MAX_LIMIT = 32_768;

    /**
     * Only {@link #SEVERE_DELAY_NANOS} takes the limit below this. A cold or noisy node has some delay at any load, and a lower
     * limit would just leave it idle.
     */
    static final int BACKLOG_COUNT = 1_024;

    /** While a lane sheds, its usual traffic of this many target delays replaces a higher {@link #BACKLOG_COUNT}. */
    private static final int TARGET_DELAYS_PER_BACKLOG = 6;

    private static final long SEVERE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    /** So many requests mean a queue that reports no delay, such as that of a log or an index node. */
    static final int HIDDEN_QUEUE_COUNT = 8_192;

    /** A lane's first requests run while the JVM compiles, and it catches up afterwards, so they may form a longer backlog. */
    static final int COLD_REQUEST_COUNT = 100_000;

    static final int COLD_BACKLOG_COUNT = 4_096;

    /** A cold lane sheds like any other once its backlog would take longer than this at the rate at which requests end. */
    private static final long MAX_COLD_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Added to the ended requests in that rate, so that the class loading of the first moments does not determine it. */
    private static final int COLD_CREDIT_COUNT = 128;

    /**
     * Replaces {@link #COLD_CREDIT_COUNT} after a complete warm-up. Such a lane also stalls at its first requests, but then serves
     * thousands per second; see journal/decisions/cold-start-retry-storm.md.
     */
    private static final int WARMED_UP_CREDIT_COUNT = 2_048;

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MIN_WINDOW_SAMPLE_COUNT = 3;

    /** Shedding ends after this long without overload or a refusal. */
    private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final double RISEN_TRAFFIC_FACTOR = 1.5;
    private static final double MAX_DECREASE_FRACTION = 0.4;
    private static final double INCREASE_FRACTION = 0.1;

    /** Determines the share of the limit up to which a request is admitted. */
    public enum Priority {
        /** A large request, or a read that runs on TinkerPop's steps. */
        HEAVY(0.5),
        READ(0.9),
        WRITE(1);

        private final double limitShare;

        Priority(double limitShare) {
            this.limitShare = limitShare;
        }
    }

    private final BacklogAllowance allowance = new BacklogAllowance();

    /** {@code MIN_LIMIT <= limit <= MAX_LIMIT}, and below the latter only while shedding. */
    private int limit = MAX_LIMIT;

    private long targetDelayNanos = MIN_TARGET_DELAY_NANOS;
    private long admittedCount;
    private long windowStartAdmittedCount;
    private long windowRefusalCount;
    private boolean hasTrafficRisen;
    private long lastOverloadNanos;
    private long lastNormalWindowNanos;
    private long windowStartNanos;

    /** The time of the last sample, or of a later arrival at an idle lane, which takes no samples. */
    private long lastSampleNanos;

    private int sampleCount;
    private long minDelayNanos;
    private long delaySumNanos;
    private boolean isCold = true;
    private int coldBacklogCount = COLD_BACKLOG_COUNT;
    private int coldCreditCount = COLD_CREDIT_COUNT;

    /** When a cold lane's backlog began with a delay, and how many requests had ended by then. It lasts until few are in progress. */
    private long backlogStartNanos;

    private long backlogStartEndedCount;
    private boolean hasBacklog;

    /** Allows the lane's first requests a longer backlog, because a complete warm-up has compiled most of their code. */
    public void recordWarmUp() {
        coldBacklogCount = HIDDEN_QUEUE_COUNT;
        coldCreditCount = WARMED_UP_CREDIT_COUNT;
    }

    /** Counts a request that has passed all of its checks. */
    public void recordAdmission() {
        admittedCount++;
    }

    /** Returns whether {@link #tryAdmit} may refuse a read. */
    public boolean isNearLimit(int requestCount) {
        return requestCount >= limit * Priority.READ.limitShare;
    }

    /** {@code requestCount} leaves out stalled and background requests, so that they keep no other request out. */
    public boolean tryAdmit(long nowNanos, int requestCount, Priority priority) {
        // A lane that was paused has seen no overload, but has not recovered either.
        long observedNanos = requestCount == 0 ? nowNanos : lastNormalWindowNanos;
        if (limit < MAX_LIMIT && observedNanos - lastOverloadNanos > RECOVERY_NANOS) {
            LOG.info("The overload has ended");
            limit = MAX_LIMIT;
        }
        if (requestCount == 0) {
            lastSampleNanos = nowNanos;
        } else if (isCold
                && limit == MAX_LIMIT
                && requestCount >= coldBacklogCount
                && nowNanos - lastSampleNanos > WINDOW_NANOS) {
            // A cold lane can read its sockets for seconds in one iteration, during which no timer takes a sample.
            lowerLimit(nowNanos, requestCount, nowNanos - lastSampleNanos, requestCount);
        }
        if (requestCount < limit * priority.limitShare) {
            return true;
        }
        lastOverloadNanos = nowNanos;
        windowRefusalCount++;
        return false;
    }

    /**
     * Records one sample of the queue delay at {@code requestCount} requests in progress.
     *
     * @param commonDelayNanos on the lane, or at most partitions
     * @param busiestDelayNanos at the busiest partitions. Unless the traffic has risen, their node is slow, and refusing
     *     requests for the others would not help
     */
    public void recordDelay(long nowNanos, long commonDelayNanos, long busiestDelayNanos, int requestCount) {
        lastSampleNanos = nowNanos;
        long measuredDelayNanos =
                Math.max(commonDelayNanos, hasTrafficRisen ? Math.min(busiestDelayNanos, SEVERE_DELAY_NANOS) : 0);
        boolean toleratesDelay = isCold && canCatchUp(nowNanos, measuredDelayNanos, requestCount);
        long delayNanos = Math.max(
                toleratesDelay ? 0 : measuredDelayNanos, requestCount > HIDDEN_QUEUE_COUNT ? SEVERE_DELAY_NANOS : 0);
        if (sampleCount++ == 0) {
            windowStartNanos = nowNanos;
            windowStartAdmittedCount = admittedCount;
            windowRefusalCount = 0;
            minDelayNanos = delayNanos;
            delaySumNanos = 0;
        }
        delaySumNanos += delayNanos;
        minDelayNanos = Math.min(minDelayNanos, delayNanos);
        if (sampleCount < MIN_WINDOW_SAMPLE_COUNT || nowNanos - windowStartNanos < WINDOW_NANOS) {
            return;
        }
        // A backlog moves between the lane and storage in waves, so each of its queues is empty at times.
        long windowDelayNanos = limit < MAX_LIMIT ? delaySumNanos / sampleCount : minDelayNanos;
        sampleCount = 0;
        hasTrafficRisen = admittedCount - windowStartAdmittedCount + windowRefusalCount
                > RISEN_TRAFFIC_FACTOR * allowance.computeUsualCount(nowNanos - windowStartNanos);
        int currentCount = limit < MAX_LIMIT ? limit : requestCount;
        int backlogCount = computeBacklogCount();
        long allowedDelayNanos = requestCount > backlogCount ? targetDelayNanos : SEVERE_DELAY_NANOS;
        if (windowDelayNanos <= allowedDelayNanos || currentCount < MIN_LIMIT) {
            if (limit == MAX_LIMIT && admittedCount > windowStartAdmittedCount) {
                // By Little's law, this is the mean duration of a request.
                updateTargetDelay(
                        requestCount * (nowNanos - windowStartNanos) / (admittedCount - windowStartAdmittedCount));
                allowance.recordNormalWindow(nowNanos - windowStartNanos, admittedCount - windowStartAdmittedCount);
            }
            lastNormalWindowNanos = nowNanos;
            limit = (int) Math.min(MAX_LIMIT, limit * (1 + INCREASE_FRACTION));
            return;
        }
        if (limit == MAX_LIMIT && allowance.tryAllowBacklog(nowNanos - windowStartNanos, requestCount)) {
            return;
        }
        double excessFraction = 1 - (double) allowedDelayNanos / windowDelayNanos;
        int minLimit = windowDelayNanos > SEVERE_DELAY_NANOS ? MIN_LIMIT : backlogCount;
        long loweredCount = (long) (currentCount * (1 - MAX_DECREASE_FRACTION * excessFraction));
        lowerLimit(nowNanos, Math.clamp(loweredCount, minLimit, MAX_LIMIT), windowDelayNanos, requestCount);
    }

    /** Many lanes share the storage nodes, and a full backlog in each would make every admitted request slow. */
    private int computeBacklogCount() {
        int usualCount = allowance.computeUsualCount(TARGET_DELAYS_PER_BACKLOG * targetDelayNanos);
        return limit == MAX_LIMIT || usualCount < MIN_LIMIT ? BACKLOG_COUNT : Math.min(usualCount, BACKLOG_COUNT);
    }

    private void lowerLimit(long nowNanos, int newLimit, long delayNanos, int requestCount) {
        if (limit == MAX_LIMIT) {
            LOG.warn(
                    "Shedding load: queueDelayMillis={} with requestCount={}",
                    TimeUnit.NANOSECONDS.toMillis(delayNanos),
                    requestCount);
        }
        limit = Math.min(newLimit, HIDDEN_QUEUE_COUNT);
        lastOverloadNanos = nowNanos;
    }

    /** Returns whether a cold lane may keep its backlog, and ends the cold phase if that takes too long or is too large. */
    private boolean canCatchUp(long nowNanos, long delayNanos, int requestCount) {
        long endedCount = admittedCount - requestCount;
        if (!hasBacklog) {
            backlogStartNanos = nowNanos;
            backlogStartEndedCount = endedCount;
        }
        hasBacklog = requestCount >= MIN_LIMIT && (hasBacklog || delayNanos > targetDelayNanos);
        boolean isTooSlow = delayNanos > targetDelayNanos
                && (double) requestCount * (nowNanos - backlogStartNanos)
                        > (double) (endedCount - backlogStartEndedCount + coldCreditCount) * MAX_COLD_BACKLOG_NANOS;
        if (isTooSlow) {
            lowerLimit(nowNanos, Math.clamp(requestCount, MIN_LIMIT, limit), delayNanos, requestCount);
        }
        isCold = admittedCount < COLD_REQUEST_COUNT && !isTooSlow && requestCount <= HIDDEN_QUEUE_COUNT;
        return isCold && requestCount <= coldBacklogCount;
    }

    private void updateTargetDelay(long durationNanos) {
        long sampleNanos =
                Math.clamp((long) (TARGET_DELAY_SHARE * durationNanos), MIN_TARGET_DELAY_NANOS, MAX_TARGET_DELAY_NANOS);
        targetDelayNanos += (sampleNanos - targetDelayNanos) / TARGET_SMOOTHING_WINDOW_COUNT;
    }
}
