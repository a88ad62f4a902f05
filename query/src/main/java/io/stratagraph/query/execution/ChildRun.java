package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.Bulks;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of a child plan in a scope of its own, which is closed at the end of the output. */
final class ChildRun implements Operator {
    static final Sort SORT_BY_INVOCATION = new Sort(List.of(), List.of(), null, PlanNode.UNBOUNDED);

    private final Scope scope;
    private final Operator results;

    /** The invocations of {@code inputs} must be distinct and below {@code invocationCount}. The plan does not run for the others. */
    ChildRun(Scope parent, List<PlanNode> plan, TraverserBatch inputs, int invocationCount) {
        this.scope = parent.openChild(invocationCount);
        Scope planScope = scope;
        if (inputs.size() < invocationCount) {
            BitSet invocations = new BitSet(invocationCount);
            for (int index = 0; index < inputs.size(); index++) {
                invocations.set(inputs.getInvocation(index));
            }
            planScope = scope.openSubset(invocations);
        }
        this.results = Operators.createPipeline(planScope, plan, Operator.emitBatch(inputs));
    }

    /** Starts a run whose results are sorted by invocation, as its inputs must be. */
    static ChildRun startOrdered(Scope parent, List<PlanNode> plan, TraverserBatch inputs, int invocationCount) {
        boolean needsSort = inputs.size() > 1 && Plans.interleavesInvocations(plan);
        return new ChildRun(
                parent,
                needsSort ? Plans.concatenate(plan, List.of(SORT_BY_INVOCATION)) : plan,
                inputs,
                invocationCount);
    }

    /**
     * Returns the largest window for ordered runs of {@code children}. Sorting by invocation takes all results, of which a
     * loop may have infinitely many, so before a limit such a child runs for one input at a time.
     */
    static int getMaxWindowSize(List<List<PlanNode>> children, boolean isDemandBounded) {
        return isDemandBounded
                        && children.stream()
                                .anyMatch(child -> Plans.containsNode(child, node -> node instanceof Repeat))
                ? 1
                : TraverserBatch.MAX_SIZE;
    }

    /**
     * Returns the {@code results} of a child as rows of its parent, whose input was {@code window}.
     *
     * @param keepsHistory whether a result keeps its own path and sack
     */
    static TraverserBatch restoreInvocations(TraverserBatch results, TraverserBatch window, boolean keepsHistory) {
        TraverserBatch output = new TraverserBatch(results.size());
        for (int index = 0; index < results.size(); index++) {
            int inputIndex = results.getInvocation(index);
            long bulk = Bulks.multiplyBulks(window.getBulk(inputIndex), results.getBulk(index));
            if (keepsHistory) {
                output.addCopy(results, index, window.getInvocation(inputIndex), bulk);
            } else {
                output.addMove(window, inputIndex, results.getValue(index), bulk);
            }
        }
        return output;
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        TraverserBatch rows = results.poll(demand);
        if (rows != null && rows.isEmpty()) {
            close();
        }
        return rows;
    }

    /** Abandons the run. */
    void close() {
        scope.close();
    }
}
