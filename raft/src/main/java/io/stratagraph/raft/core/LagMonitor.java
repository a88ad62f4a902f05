package io.stratagraph.raft.core;

/**
 * Decides whether an index keeps up with a target that grows. It samples the target, and counts the ticks until the index has
 * reached the sample.
 */
final class LagMonitor {
    private static final long NO_SAMPLE = -1;

    private final int maxLagTicks;
    private long sampledTarget = NO_SAMPLE;
    private long lagTicks;
    private boolean isCaughtUp;

    LagMonitor(int maxLagTicks) {
        this.maxLagTicks = maxLagTicks;
    }

    /** Returns whether the last sample was reached within {@code maxLagTicks}, and the current one is not overdue. */
    boolean isCaughtUp() {
        return isCaughtUp;
    }

    boolean isOverdue() {
        return sampledTarget != NO_SAMPLE && lagTicks > maxLagTicks;
    }

    void tick(long index, long target) {
        if (sampledTarget == NO_SAMPLE) {
            sampledTarget = target;
            lagTicks = 0;
        }
        if (index >= sampledTarget) {
            isCaughtUp = lagTicks <= maxLagTicks;
            sampledTarget = NO_SAMPLE;
        } else if (++lagTicks > maxLagTicks) {
            isCaughtUp = false;
        }
    }

    void reset() {
        sampledTarget = NO_SAMPLE;
        isCaughtUp = false;
    }
}
