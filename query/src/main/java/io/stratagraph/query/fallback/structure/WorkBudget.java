package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.query.language.QueryLimits;
import java.util.List;

/**
 * Bounds the work and memory of one request. A unit is an element read from storage, a traverser in a loop, or an item
 * added to a collection.
 */
public final class WorkBudget {
    public static final long MAX_WORK_UNITS = 50_000_000;

    /** About a traverser and its entry in a set. */
    public static final int BYTES_PER_UNIT = 128;

    /** A query is heavy once it has allocated this much, and then ends its turn after each {@code TURN_BYTES}. */
    private static final long HEAVY_BYTES = 2 << 20;

    private static final long TURN_BYTES = 128 << 10;

    private final WorkThrottle.Permit permit;
    private final MemoryMeter memory;
    private final Runnable yieldAction;
    private long usedUnits;
    private long bytesUntilYield = HEAVY_BYTES;

    public WorkBudget(WorkThrottle.Permit permit, MemoryMeter memory) {
        this.permit = permit;
        this.memory = memory;
        this.yieldAction = () -> {
            if (permit.isHeavy()) {
                permit.yieldProcessor();
            }
        };
    }

    public long getUsedUnits() {
        return usedUnits;
    }

    public void charge(long units) {
        chargeWork(units);
        chargeMemory(units * BYTES_PER_UNIT);
    }

    /** Counts {@code units} whose allocations the caller charges itself. */
    public void chargeWork(long units) {
        if (units < 0 || units > MAX_WORK_UNITS - usedUnits) {
            throw QueryLimits.newLimitError("elements read, looped over or collected", MAX_WORK_UNITS);
        }
        usedUnits += units;
    }

    /** Charges {@code byteCount} that the query is about to allocate, or has just allocated. */
    public void chargeMemory(long byteCount) {
        memory.recordAllocation(byteCount, yieldAction);
        bytesUntilYield -= byteCount;
        if (bytesUntilYield < 0) {
            bytesUntilYield = TURN_BYTES;
            permit.yieldProcessor();
        }
    }

    /** Must precede work that takes a tenth of a second or more and charges nothing. */
    public void startLongPreparation() {
        permit.startLongPreparation();
    }

    /** Charges the memory of the vertex and edge records among {@code items}, and returns it. */
    long chargeRecords(List<?> items) {
        long byteCount = RecordSizes.estimateRecordBytes(items);
        chargeMemory(byteCount);
        return byteCount;
    }
}
