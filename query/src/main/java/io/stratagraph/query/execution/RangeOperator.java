package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Range;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code range}, {@code limit} and {@code skip}. With one invocation, it takes no input after the last row of the range, unless it must consume all. */
final class RangeOperator implements Operator, Demand {
    private final Scope scope;
    private final long low;
    private final long high;
    private final Operator input;
    private final boolean consumesAllInput;
    /** The traversers of each invocation so far, up to {@code high}. */
    private long[] counts;

    private Demand consumer = Demand.ALL;

    /** {@code consumesAllInput} is for a range after a step whose state outlasts it, and which must therefore see every row. */
    RangeOperator(Scope scope, Range range, Operator input, boolean consumesAllInput) {
        this.consumesAllInput = consumesAllInput;
        this.scope = scope;
        this.low = range.low();
        this.high = range.high();
        this.input = input;
        this.counts = new long[scope.invocationCount];
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        consumer = demand;
        while (consumesAllInput || !(scope.hasOneInvocation() && counts[0] >= high)) {
            TraverserBatch rows = input.poll(consumesAllInput ? Demand.ALL : this);
            if (rows == null || rows.isEmpty()) {
                return rows;
            }
            TraverserBatch output = selectRows(rows);
            if (!output.isEmpty()) {
                return output;
            }
        }
        return END;
    }

    @Override
    public long getRowCount(int invocation) {
        long count = invocation < counts.length ? counts[invocation] : 0;
        long consumerCount = count >= high ? 0 : consumer.getRowCount(invocation);
        if (consumerCount == 0 || (consumerCount == PlanNode.UNBOUNDED && high == PlanNode.UNBOUNDED)) {
            return consumerCount;
        }
        long skipCount = Math.max(0, low - count);
        return skipCount + Math.min(consumerCount, high - count - skipCount);
    }

    private TraverserBatch selectRows(TraverserBatch rows) {
        if (scope.hasOneInvocation() && low == 0 && !rows.hasBulks()) {
            int rowCount = (int) Math.min(rows.size(), high - counts[0]);
            counts[0] += rowCount;
            return rowCount == rows.size() ? rows : rows.sliceRows(0, rowCount);
        }
        if (counts.length < scope.invocationCount) {
            counts = Arrays.copyOf(counts, 2 * scope.invocationCount);
        }
        TraverserBatch output = new TraverserBatch(rows.size());
        for (int index = 0; index < rows.size(); index++) {
            int invocation = rows.getInvocation(index);
            long start = counts[invocation];
            long end = start + Math.min(rows.getBulk(index), high - start);
            counts[invocation] = high == PlanNode.UNBOUNDED ? Math.min(end, low) : end;
            if (end > Math.max(start, low)) {
                output.addCopy(rows, index, invocation, end - Math.max(start, low));
            }
        }
        return output;
    }
}
