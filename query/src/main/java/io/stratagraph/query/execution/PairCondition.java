package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.Where;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.Combiner;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when {@link DistinctExpandStep} may skip a condition on a pair of a row and an item without skipping an error.
 *
 * <p>A <i>term</i> is a part of the condition in which each error is due to the row alone or to the item alone. If no term fails for
 * the pairs (r', i) and (r, i'), and the items have all {@link #operands}, the condition cannot fail for (r, i).
 */
final class PairCondition {
    /** The results of these steps have the same types and keys for all operands that are present. */
    private static final Set<String> CHAINABLE_STEPS = Set.of("select", "project", "math");

    private final List<Expression> terms = new ArrayList<>();

    /** The values whose absence would hide an error of a term. */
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
            return terms.stream().noneMatch(term -> Expression.needsOperators(term.evaluate(safeItem, path, sack)));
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
            case Combine combine when hasOnlyTests(rest) -> addCombination(combine, combine.combiner());
            case Test _ -> addTerms(rest);
            default -> readsOneValue(plan) ? addExpression(plan, terms) : addChain(plan);
        };
    }

    /** An absent operand would hide the errors of the others, so a second term replaces it by NaN. */
    private boolean addCombination(PlanNode node, Combiner combiner) {
        List<Expression> children = new ArrayList<>();
        terms.add((value, path, sack) -> {
            @Nullable Object[] values = new Object[children.size()];
            Arrays.setAll(values, index -> children.get(index).evaluate(value, path, sack));
            if (Values.areAllPresent(values) || Arrays.stream(values).anyMatch(Expression::needsOperators)) {
                return null;
            }
            Arrays.setAll(values, index -> Values.isAbsent(values[index]) ? Double.NaN : values[index]);
            return combiner.combine(values);
        });
        return !combiner.mayFailForCombination()
                && node.children().stream().allMatch(child -> readsOneValue(child) && addExpression(child, children))
                && addExpression(List.of(node), terms);
    }

    /** Adds steps as terms, unless one of them divides by a number that depends on two values. */
    private boolean addChain(List<PlanNode> plan) {
        for (int index = 0; index < plan.size(); index++) {
            List<PlanNode> rest = plan.subList(index + 1, plan.size());
            if ((plan.get(index) instanceof Test || plan.get(index) instanceof Where) && !hasOnlyTests(rest)) {
                // The filter would hide the errors of the later steps, so their term omits it.
                return addChain(plan.subList(0, index + 1))
                        && addChain(Plans.concatenate(plan.subList(0, index), rest));
            }
        }
        boolean hasCombined = false;
        boolean hasComputed = false;
        for (int index = 0; !hasOnlyTests(plan.subList(index, plan.size())); index++) {
            PlanNode node = plan.get(index);
            if (isSelection(node) && addExpression(plan.subList(0, index + 1), operands)) {
                continue;
            }
            boolean isLast = hasOnlyTests(plan.subList(index + 1, plan.size()));
            Combiner combiner = switch (node) {
                case Combine combine when CHAINABLE_STEPS.contains(combine.name()) -> combine.combiner();
                case Where where when isLast -> where.test();
                default -> null;
            };
            hasComputed |= !hasCombined && !node.children().stream().allMatch(PairCondition::readsOneValue);
            if (combiner == null || combiner.mayFailForCombination() || (hasComputed && combiner.mayFailForNumbers())) {
                return false;
            }
            for (List<PlanNode> child : node.children()) {
                List<PlanNode> operand = Plans.concatenate(plan.subList(0, index), child);
                boolean isSeparableChild = hasCombined
                        ? child.stream().allMatch(PairCondition::isSelection)
                        : readsOneValue(child)
                                || (!Plans.containsNode(child, Filter.class::isInstance) && addChain(operand));
                if (!isSeparableChild || !addExpression(operand, operands)) {
                    return false;
                }
            }
            hasCombined = true;
            hasComputed |= node instanceof Combine combine && combine.name().equals("math");
        }
        return addExpression(plan, terms);
    }

    private static boolean isSelection(PlanNode node) {
        return node instanceof Select || node instanceof Detach || node instanceof ReadProperties;
    }

    private static boolean hasOnlyTests(List<PlanNode> plan) {
        return plan.stream().allMatch(Test.class::isInstance);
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
