package io.stratagraph.bench.run;

/**
 * The size of one run.
 *
 * @param rate operations per second, of all generators together
 * @param warmUpOperationCount the operations that precede the measured ones
 * @param finalCheckCount the answers to check exactly after the writes have ended
 */
public record RunPlan(int rate, long warmUpOperationCount, long measuredOperationCount, int finalCheckCount) {
    public static RunPlan fromSeconds(int rate, int warmUpSeconds, int durationSeconds, int finalCheckCount) {
        return new RunPlan(rate, (long) rate * warmUpSeconds, (long) rate * durationSeconds, finalCheckCount);
    }

    public long getOperationCount() {
        return warmUpOperationCount + measuredOperationCount;
    }
}
