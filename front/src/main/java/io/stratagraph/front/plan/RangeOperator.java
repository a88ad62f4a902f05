package io.stratagraph.front.plan;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code range}, {@code limit} and {@code skip}: passes the rows of each group with an index in [low, high). */
final class RangeOperator implements Operator {
    private final long low;
    private final long high;
    private final long[] rowCounts;
    private final Operator next;

    RangeOperator(long low, long high, int groupCount, Operator next) {
        this.low = low;
        this.high = high;
        this.rowCounts = new long[groupCount];
        this.next = next;
    }

    @Override
    public CompletableFuture<Void> push(List<Row> rows) {
        return next.push(Transform.retainRows(rows, row -> {
            long index = rowCounts[row.group()]++;
            return index >= low && index < high;
        }));
    }

    @Override
    public CompletableFuture<Void> finish() {
        return next.finish();
    }

    @Override
    public long getDemand(int group) {
        long nextDemand = next.getDemand(group);
        if (nextDemand == 0 || rowCounts[group] >= high) {
            return 0;
        }
        long skipCount = Math.max(0, low - rowCounts[group]);
        return skipCount + Math.min(nextDemand, high - rowCounts[group] - skipCount);
    }
}
