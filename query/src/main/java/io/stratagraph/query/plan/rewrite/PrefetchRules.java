package io.stratagraph.query.plan.rewrite;

import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Drop;
import io.stratagraph.query.plan.PlanNode.DropProperties;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Load;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.SetProperty;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.PlanNode.Unbatch;
import io.stratagraph.query.plan.Plans;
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
