package io.stratagraph.front.execution;

import static io.stratagraph.front.execution.ScalarSteps.NEEDS_OPERATORS;
import static io.stratagraph.front.execution.ScalarSteps.needsOperators;

import io.stratagraph.front.execution.batch.PathNode;
import io.stratagraph.front.execution.batch.Row;
import io.stratagraph.front.execution.batch.TraverserBatch;
import io.stratagraph.front.plan.PlanNode;
import io.stratagraph.front.plan.PlanNode.Apply;
import io.stratagraph.front.plan.PlanNode.Branch;
import io.stratagraph.front.plan.PlanNode.Combine;
import io.stratagraph.front.plan.PlanNode.Detach;
import io.stratagraph.front.plan.PlanNode.Exists;
import io.stratagraph.front.plan.PlanNode.ReadPath;
import io.stratagraph.front.plan.PlanNode.ReadProperties;
import io.stratagraph.front.plan.PlanNode.Reduce;
import io.stratagraph.front.plan.PlanNode.Scalar;
import io.stratagraph.front.plan.PlanNode.Selector;
import io.stratagraph.front.plan.PlanNode.Test;
import io.stratagraph.front.plan.PlanNode.Unfold;
import io.stratagraph.front.plan.PlanNode.Where;
import io.stratagraph.front.plan.Plans;
import io.stratagraph.front.plan.value.EvaluationException;
import io.stratagraph.front.plan.value.PropertyView;
import io.stratagraph.front.plan.value.Reduction;
import io.stratagraph.front.plan.value.Values;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a child plan that has at most one result and needs no read as an expression, without operators or batches.
 * Such a plan has {@link ScalarSteps}, steps whose children are such plans, and reductions of the items of a short list.
 */
final class ScalarPlans {
    private ScalarPlans() {}

    /** Returns whether {@link #evaluatePlan} accepts {@code plan}. */
    static boolean mayEvaluate(List<PlanNode> plan) {
        return mayEvaluate(plan, true);
    }

    /**
     * Returns the result of {@code plan} for row {@code index} of {@code rows}. It may be absent, or say that the row
     * {@linkplain ScalarSteps#needsOperators needs operators}.
     */
    static @Nullable Object evaluatePlan(Scope scope, List<PlanNode> plan, TraverserBatch rows, int index) {
        try {
            return evaluateSteps(scope, plan, rows.getValue(index), rows.getPath(index), rows.getSack(index));
        } catch (ArithmeticException | ClassCastException | IllegalArgumentException e) {
            throw EvaluationException.convert(e);
        }
    }

    /** Evaluation does not extend the path, so only a first step may read it, and only if {@code isPathCurrent}. */
    private static boolean mayEvaluate(List<PlanNode> plan, boolean isPathCurrent) {
        boolean hasItems = false;
        for (int step = 0; step < plan.size(); step++) {
            PlanNode node = plan.get(step);
            if (step + 1 < plan.size() && mayDiscardHistory(node)) {
                return false;
            }
            if (node instanceof Reduce) {
                hasItems = false;
            } else if (node instanceof Unfold && !hasItems) {
                hasItems = true;
            } else if (!isScalarStep(node, isPathCurrent && step == 0)
                    && (hasItems || !hasScalarChildren(node, isPathCurrent && step == 0))) {
                return false;
            }
        }
        return !hasItems;
    }

    /** Returns whether a child of {@code node} may pass a new traverser on. Evaluation returns only its value. */
    private static boolean mayDiscardHistory(PlanNode node) {
        return (node instanceof Branch || (node instanceof Apply apply && apply.keepsHistory()))
                && Plans.containsNode(node, nested -> nested instanceof Reduce);
    }

    private static boolean isScalarStep(PlanNode node, boolean isPathCurrent) {
        if (node instanceof ReadProperties read) {
            return (read.view() == PropertyView.VALUE || read.view() == PropertyView.VALUES)
                    && read.keys().size() == 1;
        }
        return node instanceof ReadPath ? isPathCurrent : (node instanceof Test || node instanceof Scalar);
    }

    private static boolean hasScalarChildren(PlanNode node, boolean isPathCurrent) {
        if (!(node instanceof Combine
                || node instanceof Where
                || node instanceof Exists
                || node instanceof Apply
                || node instanceof Detach
                || (node instanceof Branch branch && branch.selector() != null))) {
            return false;
        }
        for (List<PlanNode> child : node.children()) {
            if (!mayEvaluate(child, isPathCurrent)) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable Object evaluateSteps(
            Scope scope,
            List<PlanNode> plan,
            @Nullable Object input,
            @Nullable PathNode inputPath,
            @Nullable Object inputSack) {
        Object value = input;
        PathNode path = inputPath;
        Object sack = inputSack;
        for (int step = 0, stepCount = plan.size(); step < stepCount && !needsOperators(value); step++) {
            PlanNode node = plan.get(step);
            if (node instanceof Unfold || node instanceof Reduce) {
                int start = step;
                while (!(plan.get(step) instanceof Reduce)) {
                    step++;
                }
                value = reduceItems(scope, plan.subList(start, step + 1), value, path, sack);
            } else if (!(node instanceof Detach)) {
                value = Values.isAbsent(value) ? value : evaluateNode(scope, node, value, path, sack);
                continue;
            }
            if (step + 1 < stepCount) {
                // The later steps see a new traverser.
                Row row = scope.context.createRow(value, 0);
                path = row.path();
                sack = row.sack();
            }
        }
        return value;
    }

    /** Applies one step of a plan that {@link #mayEvaluate} accepts, other than an {@link Unfold} or a reduction. */
    static @Nullable Object evaluateNode(
            Scope scope, PlanNode node, @Nullable Object value, @Nullable PathNode path, @Nullable Object sack) {
        if (node instanceof Combine || node instanceof Where) {
            return combineOperands(scope, node, value, path, sack);
        }
        if (node instanceof Apply apply) {
            return findFirstResult(scope, apply.children(), value, path, sack);
        }
        if (node instanceof Exists exists) {
            Object result = findFirstResult(scope, exists.children(), value, path, sack);
            return needsOperators(result)
                    ? result
                    : Values.isAbsent(result) == exists.isNegated() ? value : Values.ABSENT;
        }
        if (node instanceof Branch branch) {
            Selector selector = Objects.requireNonNull(branch.selector());
            Object choice = evaluateSteps(scope, selector.operand(), value, path, sack);
            return needsOperators(choice)
                    ? choice
                    : evaluateSteps(
                            scope, branch.options().get(BranchStep.chooseOption(selector, choice)), value, path, sack);
        }
        return ScalarSteps.evaluateNode(scope, node, value, path, sack);
    }

    private static @Nullable Object combineOperands(
            Scope scope, PlanNode node, @Nullable Object value, @Nullable PathNode path, @Nullable Object sack) {
        List<List<PlanNode>> children = node.children();
        @Nullable Object[] operands = new Object[children.size()];
        scope.context.recordWork(1);
        for (int child = 0; child < operands.length; child++) {
            operands[child] = evaluateSteps(scope, children.get(child), value, path, sack);
            if (needsOperators(operands[child])) {
                return NEEDS_OPERATORS;
            }
        }
        if (node instanceof Where where) {
            return RowActions.testOperands(scope.context, where, operands) ? value : Values.ABSENT;
        }
        return RowActions.combineOperands(scope.context, (Combine) node, operands);
    }

    private static @Nullable Object findFirstResult(
            Scope scope,
            List<List<PlanNode>> children,
            @Nullable Object value,
            @Nullable PathNode path,
            @Nullable Object sack) {
        Object result = Values.ABSENT;
        for (int child = 0; child < children.size() && Values.isAbsent(result); child++) {
            scope.context.recordWork(1);
            result = evaluateSteps(scope, children.get(child), value, path, sack);
        }
        return result;
    }

    /** Applies {@code steps} to {@code value}, which may be absent. They are a reduction, or lead from an {@link Unfold} to one. */
    private static @Nullable Object reduceItems(
            Scope scope, List<PlanNode> steps, @Nullable Object value, @Nullable PathNode path, @Nullable Object sack) {
        Collection<?> items = Values.isAbsent(value)
                ? List.of()
                : steps.getFirst() instanceof Unfold unfold
                        ? unfold.function().apply(value)
                        : Collections.singletonList(value);
        // An evaluation cannot yield, so its work is limited.
        if (items.size() > TraverserBatch.MAX_SIZE || (items.size() > 1 && scope.context.isFarPastSlice())) {
            return NEEDS_OPERATORS;
        }
        scope.context.recordWork(items.size());
        Reduction reduction = ((Reduce) steps.getLast()).reduction();
        Reduction.Accumulator accumulator = null;
        for (Object item : items) {
            Object result = item;
            for (int step = 1; step < steps.size() - 1 && !Values.isAbsent(result); step++) {
                result = ScalarSteps.evaluateNode(scope, steps.get(step), result, path, sack);
                if (needsOperators(result) || scope.context.isFarPastSlice()) {
                    return NEEDS_OPERATORS;
                }
            }
            if (!Values.isAbsent(result)) {
                accumulator = accumulator == null ? reduction.createAccumulator() : accumulator;
                accumulator.addValue(result, 1);
            }
        }
        Object result = ReduceOperator.getResult(reduction, accumulator);
        // A folded list must stay within the limits of a value.
        scope.context.measureValue(result);
        return result;
    }
}
