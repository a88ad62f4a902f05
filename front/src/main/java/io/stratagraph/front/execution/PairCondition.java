package io.stratagraph.front.execution;

import io.stratagraph.front.execution.batch.PathNode;
import io.stratagraph.front.plan.PlanNode;
import io.stratagraph.front.plan.PlanNode.Combine;
import io.stratagraph.front.plan.PlanNode.Exists;
import io.stratagraph.front.plan.PlanNode.Select;
import io.stratagraph.front.plan.PlanNode.Test;
import io.stratagraph.front.plan.PlanNode.Where;
import io.stratagraph.front.plan.Plans;
import io.stratagraph.front.plan.value.Combiner;
import io.stratagraph.front.plan.value.EvaluationException;
import io.stratagraph.front.plan.value.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when {@link DistinctExpandStep} may skip a condition on a pair of a row and an item without skipping an error.
 *
 * <p>A <i>term</i> is a part of the condition in which each error is due to the row alone or to the item alone. If no term fails for
 * the pairs (r', i) and (r, i'), and the items have all operands, the condition cannot fail for (r, i).
 */
final class PairCondition {
    private final List<Expression> terms = new ArrayList<>();
    private final List<Expression> operands = new ArrayList<>();
    private final Scope scope;

    /** False if the condition can fail for one pair alone, as a division by the difference of two amounts can. */
    private final boolean isSeparable;

    PairCondition(Scope scope, PlanNode condition) {
        this.scope = scope;
        this.isSeparable = addTerms(List.of(condition));
    }

    /** Returns whether no row can fail because of {@code item}. {@code path} and {@code sack} are those of any row. */
    boolean isSafeItem(Object item, @Nullable PathNode path, @Nullable Object sack) {
        return isSeparable
                && isSafeRow(item, path, sack)
                && operands.stream()
                        .map(operand -> operand.evaluate(item, path, sack))
                        .noneMatch(value -> Values.isAbsent(value) || Expression.needsOperators(value));
    }

    /** Returns whether the row with {@code path} and {@code sack} fails with no safe item, given one of them. */
    boolean isSafeRow(Object safeItem, @Nullable PathNode path, @Nullable Object sack) {
        try {
            for (Expression term : terms) {
                term.evaluate(safeItem, path, sack);
            }
            return true;
        } catch (EvaluationException | ArithmeticException | ClassCastException | IllegalArgumentException e) {
            return false;
        }
    }

    /** Each leading filter has terms of its own, because it decides per pair whether the later steps run. */
    private boolean addTerms(List<PlanNode> plan) {
        if (plan.isEmpty()) {
            return true;
        }
        PlanNode first = plan.getFirst();
        List<PlanNode> rest = plan.subList(1, plan.size());
        return switch (first) {
            case Exists exists -> exists.children().stream().allMatch(this::addTerms) && addTerms(rest);
            case Where where -> addCombination(where, where.test()) && addTerms(rest);
            case Combine combine ->
                addCombination(combine, combine.combiner()) && rest.stream().allMatch(Test.class::isInstance);
            case Test _ -> addTerms(rest);
            default -> readsOneValue(plan) && addExpression(plan, terms);
        };
    }

    private boolean addCombination(PlanNode node, Combiner combiner) {
        return !combiner.mayFailForCombination()
                && node.children().stream().allMatch(child -> readsOneValue(child) && addExpression(child, operands))
                && addExpression(List.of(node), terms);
    }

    private boolean addExpression(List<PlanNode> plan, List<Expression> target) {
        Expression expression = ScalarPlans.tryCompile(scope, plan);
        return expression != null && target.add(expression);
    }

    /** Returns whether {@code plan} depends only on its input, or only on one step label. */
    private static boolean readsOneValue(List<PlanNode> plan) {
        int start = !plan.isEmpty() && plan.getFirst() instanceof Select ? 1 : 0;
        return !Plans.containsNode(plan.subList(start, plan.size()), Plans::usesMoreThanValue);
    }
}
