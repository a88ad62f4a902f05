package io.stratagraph.query.plan;

import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Barrier;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.ChooseByEdgeOrder;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.Discard;
import io.stratagraph.query.plan.PlanNode.DropDominated;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.ExpandDistinct;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Interleave;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Load;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.MapPath;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Prefetch;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Scalar;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.PlanNode.SortItems;
import io.stratagraph.query.plan.PlanNode.TermSearch;
import io.stratagraph.query.plan.PlanNode.Unbatch;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.PlanNode.UpdateSack;
import io.stratagraph.query.plan.PlanNode.Write;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** What the enclosing steps of a request do with the results of a plan. Under snapshot isolation, it tells a look-up from a check. */
public enum ResultUse {
    /** No condition of the request depends on them. */
    CLIENT,
    /** The parent passes its row if there is one. */
    EXISTENCE,
    /** Any other condition may depend on them. So does a negation, since a write after it implies that there was none. */
    CONDITION;

    /** Returns the use of the plan of each {@link Expand} in {@code statements}, by identity. */
    public static Map<PlanNode, ResultUse> findUses(List<List<PlanNode>> statements) {
        IdentityHashMap<PlanNode, ResultUse> uses = new IdentityHashMap<>();
        statements.forEach(statement -> collectUses(statement, CLIENT, uses));
        return uses;
    }

    /** Returns whether {@code node} discards rows, or chooses their next steps, by their content. */
    public static boolean isCondition(PlanNode node) {
        return switch (node) {
            case Load _ -> false;
            case Has has -> !has.filter().isEmpty();
            // A side effect is the negation of a plan that discards its results.
            case Exists exists ->
                exists.children().isEmpty() || !exists.children().stream().allMatch(ResultUse::discardsResults);
            case Filter _, ShortestPath _ -> true;
            case Expand expand ->
                expand.getQuery().neighbor() != null
                        || !expand.getQuery().filters().isEmpty();
            case Apply apply -> apply.children().size() > 1;
            case Branch branch -> branch.selector() != null;
            case Repeat loop -> loop.children().size() > 1;
            // Their conditions are in their children, or follow them.
            case OrderedRead _,
                    ChooseByEdgeOrder _,
                    ExpandDistinct _,
                    DropDominated _,
                    Interleave _,
                    Combine _,
                    UpdateSack _,
                    MapPath _,
                    SortItems _,
                    Write _ -> false;
            // They start anew at elements that do not depend on the row.
            case Lookup _, EdgeLookup _, Search _, EdgeScan _, TermSearch _ -> false;
            // They compute values, or select rows by position.
            case Scalar _,
                    ReadProperties _,
                    Unfold _,
                    Label _,
                    Detach _,
                    Range _,
                    Dedup _,
                    MergeRows _,
                    Barrier _,
                    Unbatch _,
                    Prefetch _ -> false;
        };
    }

    private static boolean discardsResults(List<PlanNode> plan) {
        return !plan.isEmpty() && plan.getLast() instanceof Discard;
    }

    private static void collectUses(List<PlanNode> plan, ResultUse use, Map<PlanNode, ResultUse> uses) {
        boolean precedesCondition = use != CLIENT;
        for (PlanNode node : plan.reversed()) {
            if (node instanceof Expand) {
                uses.merge(node, use, (first, second) -> first == second ? first : CONDITION);
            }
            ResultUse childUse = switch (node) {
                case Exists exists when !exists.isNegated() -> EXISTENCE;
                // Their reads were nodes of this plan.
                case ExpandDistinct _, ChooseByEdgeOrder _ -> use;
                case OrderedRead _ -> precedesCondition ? CONDITION : CLIENT;
                default -> precedesCondition || isCondition(node) ? CONDITION : CLIENT;
            };
            // A prefetch repeats nodes that follow it.
            if (!(node instanceof Unbatch)) {
                node.children().forEach(child -> collectUses(child, childUse, uses));
            }
            precedesCondition |= Plans.containsNode(
                    node instanceof ChooseByEdgeOrder choice ? choice.unordered() : List.of(node),
                    ResultUse::isCondition);
        }
    }
}
