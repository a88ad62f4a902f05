package io.stratagraph.query.plan;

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

    /** Returns the use of the plan of each {@link PlanNode.Expand} in {@code statements}, by identity. */
    public static Map<PlanNode, ResultUse> findUses(List<List<PlanNode>> statements) {
        IdentityHashMap<PlanNode, ResultUse> uses = new IdentityHashMap<>();
        statements.forEach(statement -> collectUses(statement, CLIENT, uses));
        return uses;
    }

    /** Returns whether {@code node} discards rows, or chooses their next steps, by their content. */
    public static boolean isCondition(PlanNode node) {
        return switch (node) {
            case PlanNode.Load _ -> false;
            case PlanNode.Has has -> !has.filter().isEmpty();
            // A side effect is the negation of a plan that discards its results.
            case PlanNode.Exists exists ->
                exists.children().isEmpty() || !exists.children().stream().allMatch(ResultUse::discardsResults);
            case PlanNode.Filter _, PlanNode.ShortestPath _ -> true;
            case PlanNode.Expand expand ->
                expand.getQuery().neighbor() != null
                        || !expand.getQuery().filters().isEmpty();
            case PlanNode.Apply apply -> apply.children().size() > 1;
            case PlanNode.Branch branch -> branch.selector() != null;
            case PlanNode.Repeat loop -> loop.children().size() > 1;
            default -> false;
        };
    }

    private static boolean discardsResults(List<PlanNode> plan) {
        return !plan.isEmpty() && plan.getLast() instanceof PlanNode.Discard;
    }

    private static void collectUses(List<PlanNode> plan, ResultUse use, Map<PlanNode, ResultUse> uses) {
        boolean precedesCondition = use != CLIENT;
        for (PlanNode node : plan.reversed()) {
            if (node instanceof PlanNode.Expand) {
                uses.merge(node, use, (first, second) -> first == second ? first : CONDITION);
            }
            ResultUse childUse = switch (node) {
                case PlanNode.Exists exists when !exists.isNegated() -> EXISTENCE;
                // Their reads were nodes of this plan.
                case PlanNode.ExpandDistinct _, PlanNode.ChooseByEdgeOrder _ -> use;
                case PlanNode.OrderedRead _ -> precedesCondition ? CONDITION : CLIENT;
                default -> precedesCondition || isCondition(node) ? CONDITION : CLIENT;
            };
            // A prefetch repeats nodes that follow it.
            if (!(node instanceof PlanNode.Unbatch)) {
                node.children().forEach(child -> collectUses(child, childUse, uses));
            }
            precedesCondition |= Plans.containsNode(
                    node instanceof PlanNode.ChooseByEdgeOrder choice ? choice.unordered() : List.of(node),
                    ResultUse::isCondition);
        }
    }
}
