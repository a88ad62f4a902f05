package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.Selector;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.EvaluationException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code union} and {@code choose} whose options have no barrier: all results of one row precede those of the next. The
 * options run in parallel, unless one writes or a write depends on the order in which they read.
 */
final class BranchStep implements WindowOperator.Step {
    private final Scope scope;
    private final Branch node;

    BranchStep(Scope scope, Branch node) {
        this.scope = scope;
        this.node = node;
    }

    /** Returns the operands of {@link #routeRows}. */
    static List<List<PlanNode>> getOperands(Branch node) {
        return node.selector() == null ? List.of() : List.of(node.selector().operand());
    }

    /** Returns the rows that each option takes, given their complete {@code operands}. */
    static List<TraverserBatch> routeRows(Branch node, TraverserBatch rows, Operands operands) {
        Selector selector = node.selector();
        if (selector == null) {
            return Collections.nCopies(node.options().size(), rows);
        }
        List<TraverserBatch> routed = new ArrayList<>();
        node.options().forEach(_ -> routed.add(new TraverserBatch(0)));
        for (int index = 0; index < rows.size(); index++) {
            routed.get(chooseOption(selector, operands.getRow(index)[0])).addCopy(rows, index);
        }
        return routed;
    }

    static int chooseOption(Selector selector, @Nullable Object operand) {
        try {
            return selector.router().applyAsInt(operand);
        } catch (RuntimeException e) {
            throw EvaluationException.convert(e);
        }
    }

    static boolean isSequential(Scope scope, Branch node) {
        return scope.isInterleaved || (!scope.context.transaction.isReadOnly() && Plans.containsWrite(node));
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return isSequential(scope, node) ? 1 : ChildRun.getMaxWindowSize(node.options(), isDemandBounded);
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        Operands operands = Operands.start(scope, getOperands(node), window);
        return new Operator() {
            private @Nullable Operator results;

            @Override
            public @Nullable TraverserBatch poll(Demand demand) {
                if (results == null) {
                    if (!operands.poll()) {
                        return null;
                    }
                    results = startOptions(routeRows(node, window.splitIntoInvocations(), operands), window.size());
                }
                TraverserBatch rows = results.poll(index -> demand.getRowCount(window.getInvocation(index)));
                return rows == null || rows.isEmpty() ? rows : ChildRun.restoreInvocations(rows, window, true);
            }
        };
    }

    private Operator startOptions(List<TraverserBatch> inputs, int invocationCount) {
        List<Operator> runs = new ArrayList<>(inputs.size());
        for (int index = 0; index < inputs.size(); index++) {
            if (!inputs.get(index).isEmpty()) {
                runs.add(ChildRun.startOrdered(scope, node.options().get(index), inputs.get(index), invocationCount));
            }
        }
        return runs.size() == 1
                ? runs.getFirst()
                : new UnionOperator(runs, invocationCount > 1, !isSequential(scope, node));
    }
}
