package io.stratagraph.runtime.net;

import io.stratagraph.runtime.NodeAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Chooses a node's send interval, the least time between two request frames of one connection. A frame costs system calls,
 * wake-ups and packets at both ends whatever its size, so the interval is the shortest one that keeps the node's frame rate
 * within a budget. It is 0 while the traffic fits the budget, and grows with the number of peers otherwise. The budget
 * shrinks as the node's loops get busy; see journal/decisions/shared-connections.md. Thread-safe, and performs no I/O.
 */
final class SendPacer {
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Frames per second and core. */
    static final double IDLE_FRAME_BUDGET = 4000;

    static final double BUSY_FRAME_BUDGET = 2200;

    private static final double IDLE_UTILIZATION = 0.2;
    private static final double BUSY_UTILIZATION = 0.6;

    /** Peers set the rate of responses, so requests keep this share of the budget however many responses there are. */
    private static final double MIN_REQUEST_SHARE = 1.0 / 3;

    /**
     * The interval is at least this share of the callers' mean interval, since a node's frames also cost its busier peers. It is below
     * 1 so that the intervals of nodes that call each other decay.
     */
    private static final double CALLER_INTERVAL_SHARE = 0.85;

    /** A peer or link that responds slowly is often short of CPU for its packets, so fewer frames also shorten the round trip. */
    private static final double ROUND_TRIPS_PER_INTERVAL = 1.5;

    private static final int MAX_CONNECTION_INTERVAL_MULTIPLE = 5;

    /** A shorter interval is dominated by the cost of its timer. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    /** A mean number of client requests in progress within this range indicates one sequential client. */
    private static final double MIN_SEQUENTIAL_CONCURRENCY = 0.1;

    private static final double MAX_SEQUENTIAL_CONCURRENCY = 1.5;

    private final int coreCount;
    private final long maxIntervalNanos;
    private final LongSupplier loopCpuNanos;
    private final LongAdder clientRequestNanos = new LongAdder();
    private volatile long intervalNanos;
    private long windowStartNanos;
    private long windowStartCpuNanos;
    private final Set<NodeAddress> pacedPeers = new HashSet<>();
    private int requestFrameCount;
    private int responseFrameCount;
    private long callerIntervalSumNanos;

    /** {@code loopCpuNanos} returns the mean CPU time that the node's loops have used. */
    SendPacer(int coreCount, long maxIntervalNanos, LongSupplier loopCpuNanos, long nowNanos) {
        this.coreCount = coreCount;
        this.maxIntervalNanos = maxIntervalNanos;
        this.loopCpuNanos = loopCpuNanos;
        this.windowStartNanos = nowNanos;
    }

    long getIntervalNanos() {
        return intervalNanos;
    }

    /** Returns the interval of a connection whose frames take {@code roundTripNanos}. It is 0 whenever the node's is. */
    long getConnectionIntervalNanos(long roundTripNanos) {
        long nodeIntervalNanos = intervalNanos;
        return Math.clamp(
                (long) (roundTripNanos * ROUND_TRIPS_PER_INTERVAL),
                nodeIntervalNanos,
                Math.min(maxIntervalNanos, nodeIntervalNanos * MAX_CONNECTION_INTERVAL_MULTIPLE));
    }

    /** Returns the estimate after {@code sampleNanos}. It rises slowly and falls fast, so that one pause has little effect. */
    long smoothRoundTrip(long estimateNanos, long sampleNanos) {
        long errorNanos = Math.clamp(sampleNanos, 0, maxIntervalNanos) - estimateNanos;
        return estimateNanos + errorNanos / (errorNanos > 0 ? 16 : 4);
    }

    void recordClientRequest(long durationNanos) {
        clientRequestNanos.add(durationNanos);
    }

    synchronized void recordPacedRequestFrame(NodeAddress peer, long nowNanos) {
        pacedPeers.add(peer);
        recordRequestFrame(nowNanos);
    }

    /** Counts a frame toward the budget, although its sender does not follow the interval. */
    synchronized void recordRequestFrame(long nowNanos) {
        requestFrameCount++;
        endWindowIfDue(nowNanos);
    }

    synchronized void recordResponseFrame(long callerIntervalNanos, long nowNanos) {
        responseFrameCount++;
        callerIntervalSumNanos += callerIntervalNanos;
        endWindowIfDue(nowNanos);
    }

    private void endWindowIfDue(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            long cpuNanos = loopCpuNanos.getAsLong();
            adjustInterval(nowNanos - windowStartNanos, cpuNanos - windowStartCpuNanos);
            windowStartNanos = nowNanos;
            windowStartCpuNanos = cpuNanos;
            pacedPeers.clear();
            requestFrameCount = 0;
            responseFrameCount = 0;
            callerIntervalSumNanos = 0;
        }
    }

    private void adjustInterval(long windowNanos, long cpuNanos) {
        double concurrency = (double) clientRequestNanos.sumThenReset() / windowNanos;
        if (concurrency >= MIN_SEQUENTIAL_CONCURRENCY && concurrency <= MAX_SEQUENTIAL_CONCURRENCY) {
            // No other request would join a frame that waits.
            intervalNanos = 0;
            return;
        }
        double utilization = (double) cpuNanos / windowNanos;
        double load = Math.clamp((utilization - IDLE_UTILIZATION) / (BUSY_UTILIZATION - IDLE_UTILIZATION), 0, 1);
        double frameBudget =
                (IDLE_FRAME_BUDGET + load * (BUSY_FRAME_BUDGET - IDLE_FRAME_BUDGET)) * coreCount * windowNanos / 1e9;
        double requestBudget = Math.max(frameBudget - responseFrameCount, frameBudget * MIN_REQUEST_SHARE);
        // The square root halves each correction, which damps the noise of one window.
        long adjustedNanos =
                (long) (Math.max(intervalNanos, MIN_INTERVAL_NANOS) * Math.sqrt(requestFrameCount / requestBudget));
        adjustedNanos = Math.max(adjustedNanos, (long)
                (CALLER_INTERVAL_SHARE * callerIntervalSumNanos / Math.max(1, responseFrameCount)));
        // Saturated loops stay within the budget at any interval, which would otherwise fall to 0 when batching matters
        // most.
        adjustedNanos = Math.max(adjustedNanos, (long) (load * pacedPeers.size() * windowNanos / frameBudget));
        intervalNanos = adjustedNanos < MIN_INTERVAL_NANOS ? 0 : Math.min(adjustedNanos, maxIntervalNanos);
    }
}
