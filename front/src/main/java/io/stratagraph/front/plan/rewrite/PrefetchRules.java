package io.stratagraph.front.plan.rewrite;

import io.stratagraph.front.plan.KeyDemand;
import io.stratagraph.front.plan.PlanNode;
import io.stratagraph.front.plan.PlanNode.Drop;
import io.stratagraph.front.plan.PlanNode.DropProperties;
import io.stratagraph.front.plan.PlanNode.EdgeLookup;
import io.stratagraph.front.plan.PlanNode.Expand;
import io.stratagraph.front.plan.PlanNode.Filter;
import io.stratagraph.front.plan.PlanNode.Has;
import io.stratagraph.front.plan.PlanNode.Load;
import io.stratagraph.front.plan.PlanNode.ReadProperties;
import io.stratagraph.front.plan.PlanNode.Repeat;
import io.stratagraph.front.plan.PlanNode.Search;
import io.stratagraph.front.plan.PlanNode.SetProperty;
import io.stratagraph.front.plan.PlanNode.ShortestPath;
import io.stratagraph.front.plan.PlanNode.Unbatch;
import io.stratagraph.front.plan.Plans;
import java.util.ArrayList;
import java.util.List;

/** Derives, from steps that take one traverser at a time, plans that make the same reads for a whole batch. */
final class PrefetchRules {
    private PrefetchRules() {}

    /** Returns plans without writes that take the input of {@code plan}. They may miss reads, or make unneeded ones. */
    static List<List<PlanNode>> planPrefetch(List<PlanNode> plan) {
        List<List<PlanNode>> prefetch = new ArrayList<>();
        addPlans(List.of(), plan, prefetch);
        prefetch.removeIf(reads -> !Plans.containsNode(reads, PrefetchRules::isCachedRead));
        return prefetch;
    }

    private static void addPlans(List<PlanNode> prefix, List<PlanNode> plan, List<List<PlanNode>> prefetch) {
        List<PlanNode> reads = new ArrayList<>(prefix);
        for (PlanNode node : plan) {
            if (Plans.containsNode(node, PrefetchRules::isCostlyToRepeat) || Plans.isStateful(node)) {
                break;
            }
            if (node instanceof Unbatch) {
                continue;
            }
            if (!Plans.containsWrite(node)) {
                reads.add(node);
                continue;
            }
            node.children().forEach(child -> addPlans(reads, child, prefetch));
            if (node instanceof Drop || node instanceof DropProperties) {
                reads.add(new Load(node instanceof Drop ? KeyDemand.LABEL : KeyDemand.ALL));
            }
            if (!(node instanceof SetProperty || node instanceof Filter)) {
                break;
            }
        }
        if (reads.size() > prefix.size()) {
            prefetch.add(reads);
        }
    }

    /** No cache holds the result of a search, and a loop may end only because of a write. */
    private static boolean isCostlyToRepeat(PlanNode node) {
        return node instanceof Search
                || node instanceof EdgeLookup
                || node instanceof Repeat
                || node instanceof ShortestPath;
    }

    private static boolean isCachedRead(PlanNode node) {
        return node instanceof Has || node instanceof Load || node instanceof ReadProperties || node instanceof Expand;
    }
}
