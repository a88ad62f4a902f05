package io.stratagraph.server;

/** How many lanes a front server runs; see journal/decisions/threads-and-ticks.md. */
public final class FrontLanes {
    private static final int MAX_SMALL_LANE_COUNT = 3;

    private FrontLanes() {}

    /** Returns half of {@code coreCount}. A small node leaves only one core to packets, the cache and the collector. */
    public static int computeLaneCount(int coreCount) {
        return Math.max(coreCount / 2, Math.clamp(coreCount - 1L, 1, MAX_SMALL_LANE_COUNT));
    }
}
