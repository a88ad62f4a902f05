package io.stratagraph.front.fallback.structure;

import io.stratagraph.front.query.QueryLimits;
import io.stratagraph.model.StratagraphException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;

/**
 * Bounds the work and memory of one request. A unit is an element read from storage, a traverser in a loop, or an item
 * added to a collection.
 *
 * <p>The JVM cannot attribute retained memory to a thread. So a request that has done much work fails if the
 * tenured heap is nearly full and has grown much while it ran. Garbage that an earlier request left does not count as growth.
 */
public final class WorkBudget {
    public static final long MAX_WORK_UNITS = 50_000_000;

    private static final long CHECK_INTERVAL = 1_024;
    private static final long HEAVY_UNITS = 16_384;
    private static final double HEAP_LIMIT_FRACTION = 0.70;
    private static final double HEAP_GROWTH_FRACTION = 0.15;

    private final WorkThrottle.Permit permit;
    private long usedUnits;
    private long nextCheckUnits = CHECK_INTERVAL;
    private double minHeapFraction = 1;

    WorkBudget(WorkThrottle.Permit permit) {
        this.permit = permit;
    }

    public long getUsedUnits() {
        return usedUnits;
    }

    public void charge(long units) {
        if (units < 0 || units > MAX_WORK_UNITS - usedUnits) {
            throw QueryLimits.newLimitError("elements read, looped over or collected", MAX_WORK_UNITS);
        }
        usedUnits += units;
        if (usedUnits >= nextCheckUnits) {
            nextCheckUnits = usedUnits + CHECK_INTERVAL;
            if (usedUnits >= HEAVY_UNITS) {
                permit.yieldProcessor();
            }
            checkHeap(units);
        }
    }

    /** Each of {@code pendingUnits} is about to take at least a slot in a growing array. */
    private void checkHeap(long pendingUnits) {
        minHeapFraction = Math.min(minHeapFraction, TenuredHeap.getUsedFraction(0));
        double heapFraction = TenuredHeap.getUsedFraction(pendingUnits * 3 * Integer.BYTES);
        // A heap that was already past the limit holds the garbage of a failed request, until the next collection.
        if (minHeapFraction < HEAP_LIMIT_FRACTION
                && heapFraction > HEAP_LIMIT_FRACTION
                && heapFraction - minHeapFraction > HEAP_GROWTH_FRACTION) {
            throw createMemoryError();
        }
    }

    public static StratagraphException createMemoryError() {
        return StratagraphException.invalidRequest(
                "the request needs more memory than the front server's heap of %d MiB has free"
                        .formatted(Runtime.getRuntime().maxMemory() >> 20));
    }

    /** Loaded on first use, because the management classes cost memory that most processes never need. */
    private static final class TenuredHeap {
        /** Among the heap's pools, only the one for old objects supports a usage threshold. */
        private static final MemoryPoolMXBean POOL = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .reduce((_, last) -> last)
                .orElseThrow();

        static double getUsedFraction(long pendingBytes) {
            MemoryUsage usage = POOL.getUsage();
            long maxBytes =
                    usage.getMax() > 0 ? usage.getMax() : Runtime.getRuntime().maxMemory();
            return (double) (usage.getUsed() + pendingBytes) / maxBytes;
        }
    }
}
