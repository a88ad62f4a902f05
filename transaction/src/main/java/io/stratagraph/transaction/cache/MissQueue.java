package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.cache.FrequencySketch;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the misses of one lane that become fills, and passes them to the cache's loop, one bounded list at a time.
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

    private final FrontCache cache;
    private final EventLoop loop;
    private final FrequencySketch missCounts;
    private List<Miss> misses = new ArrayList<>();

    /** Whether the cache's loop has yet to take the last list. */
    private volatile boolean isReporting;

    private boolean isReportScheduled;
    private long budget = MAX_BUDGET;
    private long lastReportNanos;

    MissQueue(FrontCache cache, EventLoop loop) {
        this.cache = cache;
        this.loop = loop;
        this.missCounts = new FrequencySketch(cache.options.capacityBytes() / CAPACITY_PER_SKETCH_BYTE);
        this.lastReportNanos = loop.getNanos();
    }

    void recordLookups(int count) {
        budget = Math.min(MAX_BUDGET, budget + count);
    }

    /** A first miss suffices while memory and budget are plentiful. Otherwise a key must have missed recently, and twice to evict. */
    void recordMiss(ReadOperation operation, int target, IdList ids, int index, Outcome outcome, boolean isCacheFull) {
        int cost = isCacheFull ? EVICTING_FILL_COST : FILL_COST;
        boolean isPlentiful = budget > MAX_BUDGET / 2;
        int minMissCount = (isCacheFull ? 2 : 1) + (isPlentiful ? 0 : 1);
        if (budget >= cost
                && misses.size() < MAX_MISS_COUNT
                && missCounts.incrementCount(ids.getHash(index) + target) >= minMissCount) {
            budget -= cost;
            misses.add(new Miss(operation, ids.get(index), outcome));
        }
        if (!isReportScheduled) {
            isReportScheduled = true;
            loop.runBeforeFlush(this::reportMisses);
        }
    }

    private void reportMisses() {
        isReportScheduled = false;
        long earnedCount = (loop.getNanos() - lastReportNanos) / NANOS_PER_BUDGET_UNIT;
        lastReportNanos += earnedCount * NANOS_PER_BUDGET_UNIT;
        budget = Math.min(MAX_BUDGET, budget + earnedCount);
        if (misses.isEmpty() || isReporting) {
            return;
        }
        List<Miss> reported = misses;
        misses = new ArrayList<>();
        isReporting = true;
        cache.loop.execute(() -> {
            isReporting = false;
            reported.forEach(miss -> cache.filler.requestFill(miss.operation, miss.vertex, miss.outcome));
        });
    }
}
