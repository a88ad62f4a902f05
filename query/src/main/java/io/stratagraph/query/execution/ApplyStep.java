package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.Apply;
import org.jspecify.annotations.Nullable;

/**
 * {@code local}, {@code flatMap}, {@code optional} and {@code coalesce}. Results stream if there is one child or one row.
 * Otherwise those of a window are collected, because a later child's results may precede an earlier one's.
 */
final class ApplyStep implements WindowOperator.Step {
    private final Scope scope;
    private final Apply node;

    ApplyStep(Scope scope, Apply node) {
        this.scope = scope;
        this.node = node;
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return ChildRun.getMaxWindowSize(node.children(), isDemandBounded);
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        Scope sortScope = scope.openChild(window.size());
        Operator unordered = new Alternatives(window.splitIntoInvocations());
        Operator results = window.size() == 1 || node.children().size() == 1
                ? unordered
                : SortOperator.sortByInvocation(sortScope, unordered);
        return demand -> {
            TraverserBatch rows = results.poll(index -> demand.getRowCount(window.getInvocation(index)));
            if (rows != null && rows.isEmpty()) {
                sortScope.close();
            }
            return rows == null || rows.isEmpty()
                    ? rows
                    : ChildRun.restoreInvocations(rows, window, node.keepsHistory());
        };
    }

    /** Emits the results of one child after another, each for the inputs that have had no result. */
    private final class Alternatives implements Operator {
        private final TraverserBatch inputs;
        private final boolean[] hasResult;

        private int childIndex;
        private @Nullable ChildRun run;

        Alternatives(TraverserBatch inputs) {
            this.inputs = inputs;
            this.hasResult = new boolean[inputs.size()];
        }

        @Override
        public @Nullable TraverserBatch poll(Demand demand) {
            while (childIndex < node.children().size()) {
                if (run == null) {
                    TraverserBatch remaining = inputs.retainRows(index -> !hasResult[index]);
                    if (remaining.isEmpty()) {
                        break;
                    }
                    run = ChildRun.startOrdered(scope, node.children().get(childIndex), remaining, inputs.size());
                }
                TraverserBatch rows = run.poll(demand);
                if (rows == null) {
                    return null;
                }
                for (int index = 0; index < rows.size(); index++) {
                    hasResult[rows.getInvocation(index)] = true;
                }
                if (!rows.isEmpty()) {
                    return rows;
                }
                run = null;
                childIndex++;
            }
            return END;
        }
    }
}
