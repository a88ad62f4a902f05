package io.stratagraph.front.server.scheduling;

import java.util.concurrent.TimeUnit;

/** Classifies a lane by the requests that it has recently ended. */
final class RequestMix {
    /** A lane is <b>busy</b> with this many short requests per second. */
    private static final int BUSY_RATE = 200;

    /** It is <b>transactional</b> with this many, if background requests are too rare to be part of its p99. */
    private static final int TRANSACTIONAL_RATE = 1_000;

    private static final int MIN_SHORT_REQUESTS_PER_BACKGROUND_REQUEST = 400;
    private static final int WINDOWS_PER_SECOND = 4;
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1) / WINDOWS_PER_SECOND;

    /** The weight of older windows in the share of background requests, which thus covers about 15 s. */
    private static final double DECAY = 1 - 1.0 / 64;

    /** A stall lowers the rate. Ending the pacing then would release all heavy queries at once, and prolong the stall. */
    private static final long TRANSACTIONAL_HOLD_NANOS = TimeUnit.SECONDS.toNanos(3);

    private long transactionalUntilNanos;
    private long windowStartNanos;
    private int windowShortCount;
    private int shortRate;
    private double shortWeight;
    private double backgroundWeight;

    RequestMix(long nowNanos) {
        transactionalUntilNanos = nowNanos;
        windowStartNanos = nowNanos;
    }

    void recordRequest(boolean isBackground, long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            shortRate = (int) (windowShortCount * TimeUnit.SECONDS.toNanos(1) / elapsedNanos);
            if (shortRate >= TRANSACTIONAL_RATE) {
                transactionalUntilNanos = nowNanos + TRANSACTIONAL_HOLD_NANOS;
            }
            double decay = Math.pow(DECAY, (double) elapsedNanos / WINDOW_NANOS);
            shortWeight = (shortWeight + windowShortCount) * decay;
            backgroundWeight *= decay;
            windowShortCount = 0;
            windowStartNanos = nowNanos;
        }
        if (isBackground) {
            backgroundWeight++;
        } else {
            windowShortCount++;
        }
    }

    boolean isBusy(long nowNanos) {
        return shortRate >= BUSY_RATE && nowNanos - windowStartNanos < 2 * WINDOW_NANOS;
    }

    boolean isTransactional(long nowNanos) {
        return nowNanos - transactionalUntilNanos < 0
                && shortWeight > MIN_SHORT_REQUESTS_PER_BACKGROUND_REQUEST * backgroundWeight;
    }
}
