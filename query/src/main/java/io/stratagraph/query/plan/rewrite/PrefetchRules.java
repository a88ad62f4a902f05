package io.stratagraph.query.plan.rewrite;

import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.AddToSet;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.ComputedMerge;
import io.stratagraph.query.plan.PlanNode.Drop;
import io.stratagraph.query.plan.PlanNode.DropProperties;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Load;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Prefetch;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.SetProperty;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.PlanNode.TermSearch;
import io.stratagraph.query.plan.PlanNode.Unbatch;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.ConstantFunction;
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
            if (isBatchedLookup(node)) {
                prefetch.add(Plans.concatenate(reads, List.of(new Prefetch(node))).stream()
                        .toList());
            }
            if (isCostlyToRepeat(node) || Plans.isStateful(node)) {
                break;
            }
            if (node instanceof Unbatch) {
                continue;
            }
            if (!Plans.containsWrite(node) && !Plans.containsNode(node, PrefetchRules::isCostlyToRepeat)) {
                reads.add(node);
                continue;
            }
            if (node instanceof ComputedMerge) {
                // Its result is not known, but later steps may select the step labels before it.
                reads.add(new Compute("constant", new ConstantFunction(false), true));
                continue;
            }
            node.children().forEach(child -> addPlans(reads, child, prefetch));
            if (node instanceof Drop || node instanceof DropProperties || node instanceof AddToSet) {
                reads.add(new Load(node instanceof Drop ? KeyDemand.LABEL : KeyDemand.ALL));
            }
            if (!(node instanceof SetProperty
                    || node instanceof AddToSet
                    || (node instanceof Filter && !Plans.containsNode(node, PrefetchRules::isCostlyToRepeat)))) {
                break;
            }
        }
        if (reads.size() > prefix.size()) {
            prefetch.add(reads);
        }
    }

    private static boolean isBatchedLookup(PlanNode node) {
        return (node instanceof ComputedMerge merge
                        && !Plans.containsNode(merge.search(), PrefetchRules::isCostlyToRepeat))
                || (node instanceof Search search && !search.correlations().isEmpty())
                || (node instanceof PlanNode.EdgeScan scan
                        && !scan.correlations().isEmpty());
    }

    /** No cache holds the result of a search, and a loop may end only because of a write. */
    private static boolean isCostlyToRepeat(PlanNode node) {
        return node instanceof Search
                || node instanceof PlanNode.EdgeScan
                || node instanceof OrderedRead
                || node instanceof TermSearch
                || node instanceof EdgeLookup
                || node instanceof Repeat
                || node instanceof ShortestPath;
    }

    private static boolean isCachedRead(PlanNode node) {
        return node instanceof Has
                || node instanceof Load
                || node instanceof ReadProperties
                || node instanceof Expand
                || node instanceof Prefetch;
    }
}
