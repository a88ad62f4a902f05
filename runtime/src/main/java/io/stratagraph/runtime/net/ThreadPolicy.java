package io.stratagraph.runtime.net;

import java.util.Arrays;

/**
 * Chooses from a node's load how many threads run its loops. Waking a thread costs as much as a request, so they are as few as
 * the load allows; see journal/decisions/threads-and-ticks.md. Performs no I/O.
 */
final class ThreadPolicy {
    /** The threads double when the busiest one spends this share of a few windows on work that requests wait for. */
    private static final double MAX_BURST_UTILIZATION = 0.9;

    private static final int BURST_WINDOW_COUNT = 2;

    /** They also double above this lasting utilization. It includes background work, short bursts of which fill any thread. */
    private static final double MAX_LASTING_UTILIZATION = 0.78;

    private static final int LASTING_WINDOW_COUNT = 20;

    /**
     * A thread is removed if the two busiest together average less than a limit in this range. Threads with time make small batches,
     * so one often does the work of two that are each half busy. Only trying tells, so a removal that fails lowers the limit.
     */
    private static final double MIN_SHRINK_LIMIT = 0.6;

    private static final double MAX_SHRINK_LIMIT = 1.1;
    private static final double FAILED_SHRINK_FACTOR = 0.85;

    /** Added after each period without a change, so that a failed removal is tried again after about 10 minutes. */
    private static final double SHRINK_LIMIT_STEP = 0.0025;

    /** A burst that finds too few threads causes a backlog, so they are removed slowly. */
    static final int SHRINK_WINDOW_COUNT = 400;

    private final int minThreadCount;
    private final int maxThreadCount;
    private int threadCount;
    private double burstUtilization;
    private double lastingUtilization;
    private double shrinkLimit = MAX_SHRINK_LIMIT;

    /** The utilization of the two busiest threads before the last decision, if that removed a thread, and otherwise 0. */
    private double utilizationBeforeShrink;

    /** The windows since the last decision, and the sum of their two highest utilizations. */
    private int windowCount;

    private double pairUtilizationSum;

    ThreadPolicy(int minThreadCount, int maxThreadCount) {
        this.minThreadCount = minThreadCount;
        this.maxThreadCount = maxThreadCount;
        this.threadCount = minThreadCount;
    }

    int getThreadCount() {
        return threadCount;
    }

    /**
     * Records one window.
     *
     * @param foregroundUtilization the highest share of it that a thread spent on other tasks than background work
     * @param utilizations the share that each thread spent on any task. There are at least two, which need not be in use
     */
    void recordWindow(double foregroundUtilization, double... utilizations) {
        double[] sorted = Arrays.stream(utilizations).sorted().toArray();
        burstUtilization += (foregroundUtilization - burstUtilization) / BURST_WINDOW_COUNT;
        lastingUtilization += (sorted[sorted.length - 1] - lastingUtilization) / LASTING_WINDOW_COUNT;
        pairUtilizationSum += sorted[sorted.length - 1] + sorted[sorted.length - 2];
        windowCount++;
        if (burstUtilization > MAX_BURST_UTILIZATION || lastingUtilization > MAX_LASTING_UTILIZATION) {
            if (utilizationBeforeShrink > MIN_SHRINK_LIMIT) {
                shrinkLimit = Math.max(MIN_SHRINK_LIMIT, FAILED_SHRINK_FACTOR * utilizationBeforeShrink);
            }
            startPeriod(2 * threadCount, 0);
        } else if (windowCount == SHRINK_WINDOW_COUNT) {
            double pairUtilization = pairUtilizationSum / windowCount;
            if (pairUtilization < shrinkLimit && threadCount > minThreadCount) {
                startPeriod(threadCount - 1, pairUtilization);
            } else {
                shrinkLimit = Math.min(MAX_SHRINK_LIMIT, shrinkLimit + SHRINK_LIMIT_STEP);
                startPeriod(threadCount, 0);
            }
        }
    }

    private void startPeriod(int count, double newUtilizationBeforeShrink) {
        utilizationBeforeShrink = newUtilizationBeforeShrink;
        threadCount = Math.clamp(count, minThreadCount, maxThreadCount);
        windowCount = 0;
        pairUtilizationSum = 0;
    }
}
