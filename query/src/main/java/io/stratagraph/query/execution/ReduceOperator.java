package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reduces the rows of each invocation as they arrive. */
final class ReduceOperator extends BarrierOperator {
    private static final int ACCUMULATOR_BYTES = 64;

    private final Reduction reduction;
    private final List<Reduction.@Nullable Accumulator> accumulators;

    ReduceOperator(Scope scope, Reduction reduction, Operator input) {
        super(scope, List.of(), input);
        this.reduction = reduction;
        this.accumulators = new ArrayList<>(scope.invocationCount);
    }

    @Override
    void addRow(TraverserBatch rows, int index, @Nullable Object[] operands) {
        Reduction.Accumulator accumulator = getAccumulator(rows.getInvocation(index));
        if (reduction == Reduction.FOLD) {
            scope.retainValue(rows.getValue(index), Long.BYTES * Math.min(rows.getBulk(index), 1L << 40));
        }
        accumulator.addValue(reduction == Reduction.COUNT ? null : rows.getValue(index), rows.getBulk(index));
    }

    @Override
    boolean tryAddBatch(TraverserBatch rows) {
        boolean isCounted = reduction == Reduction.COUNT && rows.hasOnlyValues();
        if (isCounted) {
            getAccumulator(0).addValue(null, rows.size());
        }
        return isCounted;
    }

    private Reduction.Accumulator getAccumulator(int invocation) {
        while (accumulators.size() <= invocation) {
            accumulators.add(null);
        }
        Reduction.Accumulator accumulator = accumulators.get(invocation);
        if (accumulator == null) {
            accumulator = reduction.createAccumulator();
            accumulators.set(invocation, accumulator);
            scope.changeMemory(invocation == 0 ? 0 : ACCUMULATOR_BYTES);
        }
        return accumulator;
    }

    @Override
    Operator finishInput() {
        return emitPerInvocation(invocation ->
                getResult(reduction, invocation < accumulators.size() ? accumulators.get(invocation) : null));
    }

    /** Returns the result, which may be absent. {@code accumulator} is null for an empty input. */
    static @Nullable Object getResult(Reduction reduction, Reduction.@Nullable Accumulator accumulator) {
        if (accumulator == null) {
            return reduction.hasIdentity() ? reduction.createAccumulator().getResult() : Values.ABSENT;
        }
        try {
            return accumulator.getResult();
        } catch (RuntimeException e) {
            throw EvaluationException.convert(e);
        }
    }
}
