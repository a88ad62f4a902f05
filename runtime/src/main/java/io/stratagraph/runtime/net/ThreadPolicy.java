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

    /** A thread is removed if the two busiest together average less. One thread makes larger batches, and needs about a fifth less time. */
    private static final double SHRINK_UTILIZATION = 0.88;

    /** A burst that finds too few threads causes a backlog, so they are removed slowly. */
    static final int SHRINK_WINDOW_COUNT = 400;

    private final int minThreadCount;
    private final int maxThreadCount;
    private int threadCount;
    private double burstUtilization;
    private double lastingUtilization;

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
            setThreadCount(2 * threadCount);
        } else if (windowCount == SHRINK_WINDOW_COUNT) {
            setThreadCount(pairUtilizationSum / windowCount < SHRINK_UTILIZATION ? threadCount - 1 : threadCount);
        }
    }

    private void setThreadCount(int count) {
        threadCount = Math.clamp(count, minThreadCount, maxThreadCount);
        windowCount = 0;
        pairUtilizationSum = 0;
    }
}
