package io.stratagraph.front.server.scheduling;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Chooses the lane for each request that one lane receives. That is the lane itself, unless it is busy and others are less so, as when
 * a client has few connections. It then passes on the share of its requests that evens the load. Confined to its lane's loop.
 *
 * <p>Under light load, short requests go to the first lane instead. That lane reads the RPC sockets, so a request there needs two
 * hand-overs in all, and not one for each response. See journal/decisions/light-load.md.
 */
public final class LaneSelector {
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Passing a request on costs two hand-overs, so a lane keeps this much load in any case. */
    static final double MIN_UTILIZATION = 0.5;

    /** Smaller differences in utilization are noise. */
    static final double TOLERANCE = 0.08;

    /** Above this utilization, requests would wait longer for the first lane than for their hand-overs. */
    static final double MAX_FIRST_LANE_UTILIZATION = 0.25;

    /** Bounds the part of a burst that the first lane gets before a window has measured it. */
    static final int MAX_LIGHT_REQUEST_COUNT = 4;

    /** The part of an imbalance that one window corrects. */
    private static final double GAIN = 0.5;

    /** Keeps corrections from vanishing when a lane passes on nearly everything. */
    private static final double MIN_STEP_SCALE = 0.2;

    private final int ownIndex;
    private final IntToLongFunction busyNanosByLane;
    private final long[] startBusyNanos;

    /** By lane, the share of requests that it gets from this one. The own element is 0, and their sum is {@link #forwardedShare}. */
    private final double[] shares;

    private double forwardedShare;
    private double firstLaneUtilization;
    private long windowStartNanos;

    /** {@code busyNanosByLane} takes the index of a lane, and returns how long it has worked in all. */
    public LaneSelector(int ownIndex, int laneCount, IntToLongFunction busyNanosByLane, long nowNanos) {
        this.ownIndex = ownIndex;
        this.busyNanosByLane = busyNanosByLane;
        this.startBusyNanos = new long[laneCount];
        this.shares = new double[laneCount];
        this.windowStartNanos = nowNanos;
        Arrays.setAll(startBusyNanos, busyNanosByLane);
    }

    /**
     * Returns the index of the lane for the next request.
     *
     * @param prefersFirstLane whether the request is probably short, and has fewer hand-overs on the first lane
     * @param requestCount the requests in progress that this lane runs or has passed on
     */
    public int selectLane(long nowNanos, RandomGenerator random, boolean prefersFirstLane, int requestCount) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            adjustShares(nowNanos - windowStartNanos);
            windowStartNanos = nowNanos;
        }
        if (prefersFirstLane
                && requestCount < MAX_LIGHT_REQUEST_COUNT
                && firstLaneUtilization < MAX_FIRST_LANE_UTILIZATION) {
            return 0;
        }
        if (forwardedShare > 0) {
            double point = random.nextDouble();
            for (int index = 0; index < shares.length; index++) {
                point -= shares[index];
                if (point < 0) {
                    return index;
                }
            }
        }
        return ownIndex;
    }

    private void adjustShares(long windowNanos) {
        double ownUtilization = measureUtilization(ownIndex, windowNanos);
        double stepScale = GAIN * Math.max(MIN_STEP_SCALE, 1 - forwardedShare) / Math.max(1, shares.length - 1);
        double sum = 0;
        for (int index = 0; index < shares.length; index++) {
            if (index != ownIndex) {
                double excess =
                        ownUtilization - Math.max(MIN_UTILIZATION, measureUtilization(index, windowNanos) + TOLERANCE);
                shares[index] = Math.max(0, shares[index] + stepScale * excess);
                sum += shares[index];
            }
        }
        for (int index = 0; index < shares.length; index++) {
            shares[index] /= Math.max(1, sum);
        }
        forwardedShare = Math.min(1, sum);
    }

    private double measureUtilization(int index, long windowNanos) {
        long startNanos = startBusyNanos[index];
        startBusyNanos[index] = busyNanosByLane.applyAsLong(index);
        double utilization = (double) (startBusyNanos[index] - startNanos) / windowNanos;
        if (index == 0) {
            firstLaneUtilization = utilization;
        }
        return utilization;
    }
}
