package io.stratagraph.runtime.net;

import java.util.Arrays;

/**
 * Chooses from a node's load how many threads run its loops. Waking a thread costs as much as a request, so they are as few as
 * the load allows; see journal/decisions/threads-and-ticks.md. Performs no I/O.
 */
final class ThreadPolicy {
    /** The threads double when the busiest one spends this share of a few windows on work that requests wait for. */
    private static final double MAX_BURST_UTILIZATION = 0.95;

    private static final int BURST_WINDOW_COUNT = 2;

    /** They also double above this lasting utilization. It includes background work, short bursts of which fill any thread. */
    private static final double MAX_LASTING_UTILIZATION = 0.82;

    private static final int LASTING_WINDOW_COUNT = 20;

    /**
     * A thread is removed if the two busiest together average less than this for a period. Threads with time make small batches, so one
     * often does the work of two that are each half busy. Only trying tells.
     */
    private static final double MAX_SHRINK_UTILIZATION = 1.1;

    /** The period is short, so that a burst costs its threads only briefly. A removal that fails lengthens it. */
    static final int MIN_PERIOD_WINDOW_COUNT = 20;

    private static final int MAX_PERIOD_WINDOW_COUNT = 2400;
    private static final int FAILED_SHRINK_FACTOR = 4;

    /** A removal has failed if threads are added within this many windows. Otherwise it halves the period. */
    private static final int TRIAL_WINDOW_COUNT = 80;

    private final int minThreadCount;
    private final int maxThreadCount;
    private int threadCount;
    private double burstUtilization;
    private double lastingUtilization;
    private int periodWindowCount = MIN_PERIOD_WINDOW_COUNT;

    /** Positive until the last removal has failed or succeeded. */
    private int remainingTrialCount;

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
            if (remainingTrialCount > 0) {
                periodWindowCount = Math.min(MAX_PERIOD_WINDOW_COUNT, FAILED_SHRINK_FACTOR * periodWindowCount);
            }
            remainingTrialCount = 0;
            startPeriod(2 * threadCount);
        } else if (remainingTrialCount > 0 && --remainingTrialCount == 0) {
            periodWindowCount = Math.max(MIN_PERIOD_WINDOW_COUNT, periodWindowCount / 2);
        } else if (windowCount >= periodWindowCount) {
            boolean removesThread =
                    pairUtilizationSum / windowCount < MAX_SHRINK_UTILIZATION && threadCount > minThreadCount;
            remainingTrialCount = removesThread ? TRIAL_WINDOW_COUNT : remainingTrialCount;
            startPeriod(removesThread ? threadCount - 1 : threadCount);
        }
    }

    private void startPeriod(int count) {
        threadCount = Math.clamp(count, minThreadCount, maxThreadCount);
        windowCount = 0;
        pairUtilizationSum = 0;
    }
}
