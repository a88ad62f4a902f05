package io.stratagraph.query.execution;

import static io.stratagraph.query.execution.Expression.NEEDS_OPERATORS;
import static io.stratagraph.query.execution.Expression.needsOperators;

import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.ReadPath;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Scalar;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Selector;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.PlanNode.Where;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.Values;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a child plan that has at most one result and needs no read into an {@link Expression}.
 * Such a plan has {@link ScalarSteps}, steps whose children are such plans, and reductions of the items of a short list.
 */
final class ScalarPlans {
    private ScalarPlans() {}

    /** Returns null if {@code plan} needs operators for any row. */
    static @Nullable Expression tryCompile(Scope scope, List<PlanNode> plan) {
        return mayEvaluate(plan, true) ? compileSteps(scope, plan) : null;
    }

    static @Nullable Object evaluateRow(Expression expression, TraverserBatch rows, int index) {
        try {
            return expression.evaluate(rows.getValue(index), rows.getPath(index), rows.getSack(index));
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
            } else if (!(hasItems && node instanceof Dedup && node.children().isEmpty())
                    && !isScalarStep(node, isPathCurrent && step == 0)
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
            return read.readsOneValue();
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

    private static Expression compileSteps(Scope scope, List<PlanNode> plan) {
        return plan.isEmpty() ? (value, _, _) -> value : compileSteps(scope, plan, 0);
    }

    /** Compiles the steps from {@code start} on, of which there is at least one. */
    private static Expression compileSteps(Scope scope, List<PlanNode> plan, int start) {
        PlanNode node = plan.get(start);
        int end = start + 1;
        Expression first;
        if (node instanceof Unfold || node instanceof Reduce) {
            end = findReduction(plan, start) + 1;
            first = new ItemReduction(scope, plan.subList(start, end));
        } else if (node instanceof Select select && Plans.isLabelCount(plan, start)) {
            first = ScalarSteps.compileLabelCount(scope, select, (Compute) plan.get(end++));
        } else {
            first = compileNode(scope, node);
        }
        if (end == plan.size()) {
            return first;
        }
        Expression rest = compileSteps(scope, plan, end);
        boolean isReduction = first instanceof ItemReduction;
        boolean startsTraverser = isReduction || node instanceof Detach;
        // A reduction may have a result for an absent value, which the steps before it pass on.
        boolean precedesReduction = findReduction(plan, end) < plan.size();
        QueryContext context = scope.context;
        return (value, path, sack) -> {
            Object result = Values.isAbsent(value) && !isReduction ? value : first.evaluate(value, path, sack);
            if (needsOperators(result) || (Values.isAbsent(result) && !precedesReduction)) {
                return result;
            }
            return startsTraverser
                    ? rest.evaluate(result, context.createPath(result), context.getInitialSack())
                    : rest.evaluate(result, path, sack);
        };
    }

    /** Returns the index of the first reduction from {@code start} on, or the size of {@code plan}. */
    private static int findReduction(List<PlanNode> plan, int start) {
        int index = start;
        while (index < plan.size() && !(plan.get(index) instanceof Reduce)) {
            index++;
        }
        return index;
    }

    private static Expression compileNode(Scope scope, PlanNode node) {
        QueryContext context = scope.context;
        if (node instanceof Combine || node instanceof Where) {
            Expression[] children = compileAll(scope, node.children());
            @Nullable Object[] operands = new Object[children.length];
            return (value, path, sack) -> {
                context.recordWork(1);
                if (!tryEvaluateAll(children, operands, value, path, sack)) {
                    return NEEDS_OPERATORS;
                }
                if (node instanceof Where where) {
                    return RowActions.testOperands(context, where, operands) ? value : Values.ABSENT;
                }
                return RowActions.combineOperands(context, (Combine) node, operands);
            };
        }
        if (node instanceof Apply apply) {
            return compileAlternatives(scope, apply.children());
        }
        if (node instanceof Exists exists) {
            Expression alternatives = compileAlternatives(scope, exists.children());
            return (value, path, sack) -> {
                Object result = alternatives.evaluate(value, path, sack);
                return needsOperators(result)
                        ? result
                        : Values.isAbsent(result) == exists.isNegated() ? value : Values.ABSENT;
            };
        }
        if (node instanceof Branch branch) {
            Selector selector = Objects.requireNonNull(branch.selector());
            Expression operand = compileSteps(scope, selector.operand());
            Expression[] options = compileAll(scope, branch.options());
            return (value, path, sack) -> {
                Object choice = operand.evaluate(value, path, sack);
                return needsOperators(choice)
                        ? choice
                        : options[BranchStep.chooseOption(selector, choice)].evaluate(value, path, sack);
            };
        }
        return node instanceof Detach ? (value, _, _) -> value : ScalarSteps.compileStep(scope, node);
    }

    /** Fills {@code results}, and returns false if one of {@code expressions} needs operators. */
    static boolean tryEvaluateAll(
            Expression[] expressions,
            @Nullable Object[] results,
            @Nullable Object value,
            @Nullable PathNode path,
            @Nullable Object sack) {
        for (int index = 0; index < expressions.length; index++) {
            results[index] = expressions[index].evaluate(value, path, sack);
            if (needsOperators(results[index])) {
                return false;
            }
        }
        return true;
    }

    private static Expression[] compileAll(Scope scope, List<List<PlanNode>> plans) {
        Expression[] expressions = new Expression[plans.size()];
        for (int index = 0; index < expressions.length; index++) {
            expressions[index] = compileSteps(scope, plans.get(index));
        }
        return expressions;
    }

    /** Compiles the first result among {@code children}. */
    private static Expression compileAlternatives(Scope scope, List<List<PlanNode>> children) {
        Expression[] alternatives = compileAll(scope, children);
        return (value, path, sack) -> {
            Object result = Values.ABSENT;
            for (int index = 0; index < alternatives.length && Values.isAbsent(result); index++) {
                scope.context.recordWork(1);
                result = alternatives[index].evaluate(value, path, sack);
            }
            return result;
        };
    }
}
