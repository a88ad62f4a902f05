package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.Selector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code union} and {@code choose} with a barrier in an option: each option takes all its rows of an invocation together. */
final class CollectingBranchOperator extends BarrierOperator {
    /** The input of one option. */
    private static final class OptionInput {
        final ArrayDeque<TraverserBatch> batches = new ArrayDeque<>(1);
        final BitSet invocations = new BitSet();

        void addRow(TraverserBatch rows, int index) {
            rows.appendTo(batches, index);
            invocations.set(rows.getInvocation(index));
        }
    }

    private final Branch node;
    private final List<OptionInput> inputs = new ArrayList<>();

    CollectingBranchOperator(Scope scope, Branch node, Operator input) {
        super(scope, BranchStep.getOperands(node), input);
        this.node = node;
        node.options().forEach(_ -> inputs.add(new OptionInput()));
    }

    @Override
    void addRow(TraverserBatch rows, int index, @Nullable Object[] operands) {
        scope.retainValue(rows.getValue(index), Row.OVERHEAD_BYTES + (long) Long.BYTES * inputs.size());
        Selector selector = node.selector();
        if (selector == null) {
            inputs.forEach(input -> input.addRow(rows, index));
        } else {
            inputs.get(selector.router().applyAsInt(operands[0])).addRow(rows, index);
        }
    }

    @Override
    Operator finishInput() {
        List<Operator> outputs = new ArrayList<>(inputs.size());
        for (int index = 0; index < inputs.size(); index++) {
            OptionInput input = inputs.get(index);
            if (!input.batches.isEmpty()) {
                outputs.add(Operators.createPipeline(
                        scope.openSubset(input.invocations),
                        node.options().get(index),
                        Operator.emitBatches(input.batches)));
            }
        }
        return new UnionOperator(outputs, false, !BranchStep.isSequential(scope, node));
    }
}
