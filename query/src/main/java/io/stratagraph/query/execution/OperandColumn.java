package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The first result of one child plan for each row of a window. A child of scalar steps is evaluated without operators,
 * unless it meets a vertex that has yet to be read.
 */
final class OperandColumn implements Demand {
    private final Scope scope;
    private final List<PlanNode> plan;
    private final @Nullable Expression expression;
    private final TraverserBatch window;

    /** One per row, or one for all rows. */
    private final @Nullable Object[] values;
    /** The rows before this index were evaluated without operators. */
    private int scalarCount;

    private int missingCount;
    private @Nullable ChildRun run;

    OperandColumn(Scope scope, List<PlanNode> plan, TraverserBatch window) {
        this.scope = scope;
        this.plan = plan;
        this.window = window.size() > 1 && Plans.ignoresInput(plan) ? TraverserBatch.of(window.getRow(0)) : window;
        this.values = new Object[this.window.size()];
        this.missingCount = values.length;
        this.expression = ScalarPlans.tryCompile(scope, plan);
        if (expression == null) {
            startRun();
        }
    }

    /** Returns the result for row {@code index}, which may be absent. */
    @Nullable
    Object getValue(int index) {
        return values[values.length == 1 ? 0 : index];
    }

    boolean hasValue(int index) {
        return !Values.isAbsent(getValue(index));
    }

    @Override
    public long getRowCount(int invocation) {
        return invocation < scalarCount || hasValue(invocation) ? 0 : 1;
    }

    /** Returns whether all results are known. If not, the query must suspend. */
    boolean poll() {
        while (missingCount > 0) {
            if (run != null) {
                return pollRun(run);
            }
            if (scope.context.mustYield()) {
                return false;
            }
            Object value = ScalarPlans.evaluateRow(Objects.requireNonNull(expression), window, scalarCount);
            if (Expression.needsOperators(value)) {
                startRun();
            } else {
                values[scalarCount++] = value;
                missingCount--;
            }
        }
        return true;
    }

    private void startRun() {
        Arrays.fill(values, scalarCount, values.length, Values.ABSENT);
        run = new ChildRun(scope, plan, window.splitIntoInvocations(), values.length);
    }

    private boolean pollRun(ChildRun results) {
        while (missingCount > 0) {
            TraverserBatch rows = results.poll(this);
            if (rows == null) {
                return false;
            }
            missingCount = rows.isEmpty() ? 0 : missingCount;
            for (int index = 0; index < rows.size(); index++) {
                if (!isSatisfied(rows.getInvocation(index))) {
                    values[rows.getInvocation(index)] = rows.getValue(index);
                    missingCount--;
                }
            }
        }
        results.close();
        return true;
    }
}
