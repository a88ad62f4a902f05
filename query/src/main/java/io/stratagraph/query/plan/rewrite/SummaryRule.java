package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.value.PropertyView;
import io.stratagraph.query.plan.value.Reduction;
import java.util.List;
import java.util.Set;

/** Lets storage reduce {@code outE().values(key)} where only the sum, mean, minimum or maximum of the values is used. */
final class SummaryRule {
    private static final Set<String> NUMERIC_REDUCTIONS = Set.of("sum", "mean", "min", "max");

    private SummaryRule() {}

    static void summarizeEdges(List<PlanNode> plan) {
        for (int index = 0; index + 2 < plan.size(); index++) {
            if (plan.get(index) instanceof Expand expand
                    && expand.getQuery().output() == AdjacencyQuery.Output.EDGES
                    && plan.get(index + 1) instanceof ReadProperties read
                    && read.view() == PropertyView.VALUES
                    && read.keys().size() == 1
                    && reducesNumbers(plan.subList(index + 2, plan.size()))) {
                ExpansionDraft draft = new ExpansionDraft(expand);
                draft.output = AdjacencyQuery.Output.COUNT;
                draft.keys = read.keys();
                plan.set(index, draft.toNode());
                plan.remove(index + 1);
            }
        }
    }

    /** Returns whether the inputs of the non-empty {@code plan} reach nothing but numeric reductions. */
    private static boolean reducesNumbers(List<PlanNode> plan) {
        if (!(plan.getFirst() instanceof Reduce reduce)) {
            return false;
        }
        return reduce.reduction() == Reduction.FOLD
                ? reducesList(plan.subList(1, plan.size()))
                : reduce.reduction() != Reduction.COUNT;
    }

    /** Returns whether {@code plan} takes a list, and ignores it or reduces its items numerically. */
    private static boolean reducesList(List<PlanNode> plan) {
        return !plan.isEmpty()
                && switch (plan.getFirst()) {
                    case Compute compute ->
                        compute.name().equals("constant") || NUMERIC_REDUCTIONS.contains(compute.name());
                    case Unfold _ -> plan.size() > 1 && reducesNumbers(plan.subList(1, plan.size()));
                    case Apply apply -> apply.children().stream().allMatch(SummaryRule::reducesList);
                    default -> false;
                };
    }
}
