package io.stratagraph.runtime.net;

import java.util.Arrays;

/**
 * Chooses from a node's load how many threads run its loops. Waking a thread costs about as much as a request, so they are as few as
 * the load allows; see journal/decisions/threads-and-ticks.md. Performs no I/O.
 */
final class ThreadPolicy {
    /** The threads double above this utilization of the busiest one. */
    static final double GROW_UTILIZATION = 0.7;

    /** A thread is removed if the two busiest together average less than this over {@link #SHRINK_WINDOW_COUNT} windows. */
    static final double SHRINK_UTILIZATION = 0.55;

    /** A burst that finds too few threads causes a backlog, so they are removed slowly. */
    static final int SHRINK_WINDOW_COUNT = 400;

    private final int minThreadCount;
    private final int maxThreadCount;
    private int threadCount;
    private int windowCount;
    private double pairUtilizationSum;

    /** Smoothed, so that one pause of the collector adds no thread. */
    private double maxUtilization;

    ThreadPolicy(int minThreadCount, int maxThreadCount) {
        this.minThreadCount = minThreadCount;
        this.maxThreadCount = maxThreadCount;
        this.threadCount = minThreadCount;
    }

    int getThreadCount() {
        return threadCount;
    }

    /** Records the share of one window that each thread spent on tasks. There are at least two, which need not be in use. */
    void recordWindow(double... utilizations) {
        double[] sorted = Arrays.stream(utilizations).sorted().toArray();
        maxUtilization += (sorted[sorted.length - 1] - maxUtilization) / 2;
        pairUtilizationSum += sorted[sorted.length - 1] + sorted[sorted.length - 2];
        windowCount++;
        if (maxUtilization > GROW_UTILIZATION) {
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
