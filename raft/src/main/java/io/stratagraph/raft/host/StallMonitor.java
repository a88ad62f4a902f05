package io.stratagraph.raft.host;

import io.stratagraph.raft.core.Timing;
import java.util.ArrayDeque;
import java.util.Comparator;

/**
 * Measures how late the host's timer runs. A node whose loop stalls repeatedly, from CPU starvation, garbage collection
 * or large entries, tells its peers, and they extend their timeouts for it. The longest recent stall is ignored, so a
 * single pause of the process does not slow down the next failover.
 */
final class StallMonitor {
    private static final int WINDOW_TICKS = 200;
    private static final int MIN_STALL_TICKS = 2;
    private static final int MAX_STALL_TICKS = 40;

    private record Stall(long tick, int lengthTicks) {}

    private final ArrayDeque<Stall> stalls = new ArrayDeque<>();
    private long lastTickNanos;
    private int stallTicks;

    StallMonitor(long nowNanos) {
        lastTickNanos = nowNanos;
    }

    void onTick(long tick, long nowNanos) {
        long missedTicks = (nowNanos - lastTickNanos) / Timing.TICK_NANOS - 1;
        lastTickNanos = nowNanos;
        boolean hasChanged = stalls.removeIf(stall -> tick - stall.tick() > WINDOW_TICKS);
        if (missedTicks >= MIN_STALL_TICKS) {
            hasChanged = stalls.add(new Stall(tick, (int) Math.min(missedTicks, MAX_STALL_TICKS)));
        }
        if (hasChanged) {
            stallTicks = stalls.stream()
                    .map(Stall::lengthTicks)
                    .sorted(Comparator.reverseOrder())
                    .skip(1)
                    .findFirst()
                    .orElse(0);
        }
    }

    /** Returns the second-longest stall of the last ten seconds. */
    int getStallTicks() {
        return stallTicks;
    }
}
