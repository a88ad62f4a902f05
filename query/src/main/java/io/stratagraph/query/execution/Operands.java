package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first result of several child plans for each row of a window. The children run in parallel and share round trips. */
final class Operands {
    private static final Operands NONE = new Operands(new OperandColumn[0]);

    private final OperandColumn[] columns;
    private final @Nullable Object[] rowValues;

    private Operands(OperandColumn[] columns) {
        this.columns = columns;
        this.rowValues = new Object[columns.length];
    }

    static Operands start(Scope scope, List<List<PlanNode>> plans, TraverserBatch window) {
        if (plans.isEmpty()) {
            return NONE;
        }
        OperandColumn[] columns = new OperandColumn[plans.size()];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = new OperandColumn(scope, plans.get(index), window);
        }
        return new Operands(columns);
    }

    /** Returns whether all results are known. If not, the query must suspend. */
    boolean poll() {
        boolean isComplete = true;
        for (OperandColumn column : columns) {
            isComplete &= column.poll();
        }
        return isComplete;
    }

    /** Returns the operands of row {@code index}, which may be absent, in an array that the next call overwrites. */
    @Nullable
    Object[] getRow(int index) {
        for (int column = 0; column < columns.length; column++) {
            rowValues[column] = columns[column].getValue(index);
        }
        return rowValues;
    }
}
