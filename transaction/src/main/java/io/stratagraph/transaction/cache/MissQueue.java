package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.runtime.cache.FrequencySketch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Selects the misses of one lane that become fills, and holds a bounded number of them for the next tick of the cache's loop.
 *
 * <p>A fill costs as much as about three misses, so a key needs that many at first. The fewer keys miss, the sooner one is admitted: the
 * fills are then few, and each saves a whole round trip. A cache that cannot hit thus fills almost nothing.
 */
final class MissQueue {
    private static final int MAX_QUEUED_COUNT = 1_024;
    private static final int MAX_REQUIRED_MISS_COUNT = 3;

    /** Fills spend a <b>budget</b>, whose unit one look-up earns. */
    private static final int FILL_COST = 4;

    /** Such a fill gains only the difference to the entry that it evicts. */
    private static final int EVICTING_FILL_COST = 64;

    private static final int MAX_BUDGET = 4_096 * FILL_COST;

    /** Time earns <b>spare</b> fills, which a first miss may take, so that a small or quiet graph is soon cached. */
    private static final long NANOS_PER_SPARE_FILL = 4_000_000;

    private static final int MAX_SPARE_COUNT = 4_096;

    /** The counts of look-ups are halved when they reach this. */
    private static final int MAX_LOOKUP_COUNT = 1 << 16;

    private static final int CAPACITY_PER_SKETCH_BYTE = 256;

    record Miss(ReadOperation operation, ElementId vertex, Outcome outcome) {}

    private final FrequencySketch missCounts;
    private final BlockingQueue<Miss> misses = new ArrayBlockingQueue<>(MAX_QUEUED_COUNT);
    private long budget = MAX_BUDGET;
    private long spareCount = MAX_SPARE_COUNT;
    private long lastEarnNanos;
    private int lookupCount;
    private int absentCount;

    MissQueue(FrequencySketch missCounts, long nowNanos) {
        this.missCounts = missCounts;
        this.lastEarnNanos = nowNanos;
    }

    /** All lanes share the result without synchronization, since a lost update only delays a fill. */
    static FrequencySketch createSketch(CacheOptions options) {
        return new FrequencySketch(options.capacityBytes() / CAPACITY_PER_SKETCH_BYTE);
    }

    /** {@code newLookupCount} excludes the keys that a replicated filter has rejected. */
    void recordLookups(int newLookupCount, long nowNanos) {
        long earnedCount = (nowNanos - lastEarnNanos) / NANOS_PER_SPARE_FILL;
        lastEarnNanos += earnedCount * NANOS_PER_SPARE_FILL;
        spareCount = Math.min(MAX_SPARE_COUNT, spareCount + earnedCount);
        budget = Math.min(MAX_BUDGET, budget + newLookupCount);
        lookupCount += newLookupCount;
        if (lookupCount >= MAX_LOOKUP_COUNT) {
            lookupCount /= 2;
            absentCount /= 2;
        }
    }

    /** {@code isRare} tells that the key has passed a replicated filter, so that it is one of few which many tests need. */
    void recordMiss(
            ReadOperation operation,
            int target,
            IdList ids,
            int index,
            Outcome outcome,
            boolean isCacheFull,
            boolean isRare) {
        absentCount++;
        int cost = isCacheFull ? EVICTING_FILL_COST : FILL_COST;
        boolean isEarned =
                missCounts.incrementCount(ids.getHash(index) + target) >= getRequiredMissCount(isCacheFull, isRare)
                        && budget >= cost;
        if ((isEarned || (spareCount > 0 && !isCacheFull))
                && misses.offer(new Miss(operation, ids.get(index), outcome))) {
            budget -= isEarned ? cost : 0;
            spareCount -= isEarned ? 0 : 1;
        }
    }

    private int getRequiredMissCount(boolean isCacheFull, boolean isRare) {
        int count = isRare || absentCount <= lookupCount / 8 ? 1 : absentCount <= lookupCount / 2 ? 2 : 3;
        return Math.min(MAX_REQUIRED_MISS_COUNT, count + (isCacheFull ? 1 : 0) + (budget < MAX_BUDGET / 2 ? 1 : 0));
    }

    /** Thread-safe. */
    List<Miss> takeMisses() {
        List<Miss> taken = new ArrayList<>();
        misses.drainTo(taken);
        return taken;
    }
}
