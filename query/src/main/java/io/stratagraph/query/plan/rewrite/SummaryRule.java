package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.ChooseByEdgeOrder;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Selector;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.value.Extremum;
import io.stratagraph.query.plan.value.PropertyView;
import io.stratagraph.query.plan.value.Reduction;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Lets storage reduce {@code outE().values(key)} where only the sum, mean, minimum or maximum of the values is used. If
 * the edges are sorted by that key, a minimum or a maximum takes only the edge at that end of the list, and its ties if one of them may have precedence.
 */
final class SummaryRule {
    private static final Set<String> NUMERIC_REDUCTIONS = Set.of("sum", "mean", "min", "max");

    private SummaryRule() {}

    static void summarizeEdges(List<PlanNode> plan) {
        for (int index = 0; index + 2 < plan.size(); index++) {
            Set<Reduction> reductions = EnumSet.noneOf(Reduction.class);
            if (plan.get(index) instanceof Expand expand
                    && expand.getQuery().output() == AdjacencyQuery.Output.EDGES
                    && plan.get(index + 1) instanceof ReadProperties read
                    && read.view() == PropertyView.VALUES
                    && read.keys().size() == 1
                    && reducesNumbers(plan.subList(index + 2, plan.size()), reductions)) {
                ExpansionDraft draft = new ExpansionDraft(expand);
                draft.output = AdjacencyQuery.Output.COUNT;
                draft.keys = read.keys();
                boolean usesOnlyExtremes = !reductions.isEmpty()
                        && Set.of(Reduction.MIN, Reduction.MAX).containsAll(reductions);
                plan.set(
                        index,
                        usesOnlyExtremes && LookupRules.readsWholeLists(expand)
                                ? planExtremes(draft.toNode(), read, reductions)
                                : draft.toNode());
                plan.remove(index + 1);
            }
        }
    }

    private static PlanNode planExtremes(Expand summary, ReadProperties read, Set<Reduction> reductions) {
        List<List<PlanNode>> ends = new ArrayList<>();
        for (AdjacencyQuery list : summary.queries()) {
            for (Reduction reduction : reductions) {
                PropertyOrder order = new PropertyOrder(read.keys().getFirst(), reduction == Reduction.MAX);
                Endpoint vertex = new Endpoint(list.direction());
                List<PlanNode> ties = List.of(vertex, createEndRead(list, order, true), read);
                List<PlanNode> wholeList = List.of(vertex, new Expand(List.of(list), false, null));
                // NaN sorts after every number, and is the maximum only without one.
                Selector selector = new Selector(
                        List.of(read),
                        value -> Extremum.isNaN(value) ? 2 : Extremum.hasHighestPrecedence(value) ? 0 : 1);
                ends.add(List.of(
                        createEndRead(list, order, false),
                        new Branch(selector, List.of(List.of(read), ties, wholeList), false)));
            }
        }
        return new ChooseByEdgeOrder(
                summary.getQuery().labels(),
                read.keys().getFirst(),
                ends.size() == 1 ? ends.getFirst() : List.of(new Branch(null, ends, false)),
                List.of(summary));
    }

    /** Returns the read of the first edge of {@code list} in {@code order}. */
    private static Expand createEndRead(AdjacencyQuery list, PropertyOrder order, boolean includesTies) {
        AdjacencyQuery query = new AdjacencyQuery(
                list.direction(),
                list.labels(),
                null,
                list.filters(),
                order,
                includesTies ? 2 : 1,
                AdjacencyQuery.Output.EDGES,
                List.of(order.key()));
        return new Expand(List.of(query), includesTies, null);
    }

    /** Returns whether the inputs of the non-empty {@code plan} reach nothing but numeric reductions, and adds those to {@code reductions}. */
    private static boolean reducesNumbers(List<PlanNode> plan, Set<Reduction> reductions) {
        if (!(plan.getFirst() instanceof Reduce reduce) || reduce.reduction() == Reduction.COUNT) {
            return false;
        }
        if (reduce.reduction() == Reduction.FOLD) {
            return reducesList(plan.subList(1, plan.size()), reductions);
        }
        reductions.add(reduce.reduction());
        return true;
    }

    /** Returns whether {@code plan} takes a list, and ignores it or reduces its items numerically. */
    private static boolean reducesList(List<PlanNode> plan, Set<Reduction> reductions) {
        return !plan.isEmpty()
                && switch (plan.getFirst()) {
                    case Compute compute
                    when NUMERIC_REDUCTIONS.contains(compute.name()) -> {
                        // The type of its result depends on all items, also for a minimum or a maximum.
                        reductions.add(Reduction.FOLD);
                        yield true;
                    }
                    case Compute compute -> compute.name().equals("constant");
                    case Unfold _ -> plan.size() > 1 && reducesNumbers(plan.subList(1, plan.size()), reductions);
                    case Apply apply -> apply.children().stream().allMatch(child -> reducesList(child, reductions));
                    default -> false;
                };
    }
}
