package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.value.EvaluationException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a function to each row of a window once the row's operands are known, and can suspend between rows. */
final class RowOperator implements Operator {
    /** What a step does with one row. */
    @FunctionalInterface
    interface Action {
        /** Appends the results of row {@code index} of {@code rows} to {@code output}. It must not keep {@code operands}. */
        void processRow(TraverserBatch rows, int index, @Nullable Object[] operands, TraverserBatch output);

        /** Returns the results of all {@code rows} if the step has a cheaper way to compute those, or else null. */
        default @Nullable TraverserBatch tryProcessBatch(TraverserBatch rows) {
            return null;
        }
    }

    private final QueryContext context;
    private final TraverserBatch window;
    private final int rowCount;
    private final Operands operands;
    private final Action action;
    private TraverserBatch output;
    private int position;

    RowOperator(Scope scope, TraverserBatch window, List<List<PlanNode>> operandPlans, Action action) {
        this.context = scope.context;
        this.window = window;
        this.rowCount = window.size();
        this.operands = Operands.start(scope, operandPlans, window);
        this.action = action;
        this.output = new TraverserBatch(rowCount);
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        if (position == rowCount) {
            return END;
        }
        if (!operands.poll()) {
            return null;
        }
        for (; position < rowCount && !output.isFull(); position++) {
            if (context.mustYield()) {
                return null;
            }
            try {
                action.processRow(window, position, operands.getRow(position), output);
            } catch (ArithmeticException | ClassCastException | IllegalArgumentException e) {
                throw EvaluationException.convert(e);
            }
        }
        TraverserBatch rows = output;
        output = position == rowCount ? END : new TraverserBatch(rowCount - position);
        return rows;
    }
}
