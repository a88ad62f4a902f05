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
 * <p>A fill costs several times as much as the read of a key. So fills spend a <b>budget</b>, which look-ups and time earn. A cache that
 * is cold or too small then adds a bounded share to the cost of the reads.
 */
final class MissQueue {
    private static final int MAX_MISS_COUNT = 1_024;

    /** The unit of the budget is one look-up. */
    private static final int FILL_COST = 16;

    /** Such a fill gains only the difference to the entry that it evicts. */
    private static final int EVICTING_FILL_COST = 256;

    private static final int MAX_BUDGET = 4_096 * FILL_COST;
    private static final long NANOS_PER_BUDGET_UNIT = 20_000;
    private static final int CAPACITY_PER_SKETCH_BYTE = 256;

    private record Miss(ReadOperation operation, ElementId vertex, Outcome outcome) {}

    private final FrequencySketch missCounts;
    private final BlockingQueue<Miss> misses = new ArrayBlockingQueue<>(MAX_MISS_COUNT);
    private long budget = MAX_BUDGET;
    private long lastEarnNanos;

    MissQueue(CacheOptions options, long nowNanos) {
        this.missCounts = new FrequencySketch(options.capacityBytes() / CAPACITY_PER_SKETCH_BYTE);
        this.lastEarnNanos = nowNanos;
    }

    void earnBudget(int lookupCount, long nowNanos) {
        long earnedCount = (nowNanos - lastEarnNanos) / NANOS_PER_BUDGET_UNIT;
        lastEarnNanos += earnedCount * NANOS_PER_BUDGET_UNIT;
        budget = Math.min(MAX_BUDGET, budget + earnedCount + lookupCount);
    }

    /** A first miss suffices while memory and budget are plentiful. Otherwise a key must have missed recently, and twice to evict. */
    void recordMiss(ReadOperation operation, int target, IdList ids, int index, Outcome outcome, boolean isCacheFull) {
        int cost = isCacheFull ? EVICTING_FILL_COST : FILL_COST;
        boolean isPlentiful = budget > MAX_BUDGET / 2;
        int minMissCount = (isCacheFull ? 2 : 1) + (isPlentiful ? 0 : 1);
        if (budget >= cost
                && missCounts.incrementCount(ids.getHash(index) + target) >= minMissCount
                && misses.offer(new Miss(operation, ids.get(index), outcome))) {
            budget -= cost;
        }
    }

    /** Runs on the cache's loop. */
    void requestFills(CacheFiller filler) {
        List<Miss> taken = new ArrayList<>();
        misses.drainTo(taken);
        taken.forEach(miss -> filler.requestFill(miss.operation, miss.vertex, miss.outcome));
    }
}
