package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Disjunction;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.AddEdge;
import io.stratagraph.query.plan.PlanNode.AddToSet;
import io.stratagraph.query.plan.PlanNode.AddVertex;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Barrier;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.ChooseByEdgeOrder;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.ComputedMerge;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.Drop;
import io.stratagraph.query.plan.PlanNode.DropDominated;
import io.stratagraph.query.plan.PlanNode.DropProperties;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.ExpandDistinct;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Interleave;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Load;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.MapPath;
import io.stratagraph.query.plan.PlanNode.MergeEdge;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.PlanNode.MergeVertex;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Prefetch;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Scalar;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.SetProperties;
import io.stratagraph.query.plan.PlanNode.SetProperty;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.PlanNode.SortItems;
import io.stratagraph.query.plan.PlanNode.TermSearch;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.TestPath;
import io.stratagraph.query.plan.PlanNode.Unbatch;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.PlanNode.UpdateSack;
import io.stratagraph.query.plan.PlanNode.Where;
import io.stratagraph.query.plan.PlanNode.Write;
import io.stratagraph.query.plan.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives the writes of a plan the meaning that they have under lazy evaluation, in which one traverser passes all steps
 * up to the next barrier before the next traverser starts.
 *
 * <p>Between two barriers, the steps from the first that writes, or reads what a write changes, to the last that writes
 * take one traverser at a time. The steps before them are unaffected by the writes. Those after them finish with one
 * traverser's rows before they ask for the next.
 */
final class WriteScheduler {
    /** Stand for the existence of elements among the changed property keys, which never begin with a tilde. */
    private static final String VERTICES = "~vertices";

    private static final String EDGES = "~edges";
    private static final String EVERYTHING = "~everything";

    private WriteScheduler() {}

    /** Returns the number of leading nodes of {@code plan} that finish before any write, its parent's too, runs. */
    static int findIndependentPrefix(List<PlanNode> plan) {
        int count = 0;
        for (int index = 0; index < plan.size() && !Plans.containsWrite(plan.get(index)); index++) {
            count = Plans.consumesAllInput(plan.get(index)) ? index : count;
        }
        return count;
    }

    /**
     * Returns whether the nodes from {@code start} on, or the parent of {@code plan}, may update or drop an input of that node while
     * they process an earlier one.
     *
     * @param hasDistinctInputs whether a write to the current element cannot affect a later input
     */
    static boolean mayChangeLaterInputs(List<PlanNode> plan, int start, PlanUsage usage, boolean hasDistinctInputs) {
        boolean isAtInput = hasDistinctInputs;
        for (PlanNode node : plan.subList(start, plan.size())) {
            if (Plans.consumesAllInput(node)) {
                return false;
            }
            if (isAtInput && changesInput(node)) {
                continue;
            }
            if (Plans.containsNode(node, WriteScheduler::mayUpdateElement)) {
                return true;
            }
            isAtInput &=
                    node instanceof PlanNode.Filter || node instanceof PlanNode.Label || node instanceof PlanNode.Range;
        }
        return !usage.isRoot() && usage.resultLimit() > 1;
    }

    private static boolean mayUpdateElement(PlanNode node) {
        return node instanceof Write && !(node instanceof AddVertex || node instanceof AddEdge);
    }

    private static boolean changesInput(PlanNode node) {
        return node instanceof Write write
                && switch (write) {
                    case SetProperty _, AddToSet _, SetProperties _, DropProperties _, Drop _ -> true;
                    case AddVertex _, AddEdge _, MergeVertex _, MergeEdge _, ComputedMerge _ -> false;
                };
    }

    static void scheduleWrites(List<PlanNode> plan, boolean hasSingleInput) {
        if (!Plans.containsNode(plan, node -> node instanceof Write)) {
            return;
        }
        List<PlanNode> nodes = List.copyOf(plan);
        plan.clear();
        boolean isSingle = hasSingleInput;
        for (int start = 0, end = 1; start < nodes.size(); start = end++) {
            while (end < nodes.size() && !Plans.consumesAllInput(nodes.get(end))) {
                end++;
            }
            isSingle = addSegment(insertRetests(nodes.subList(start, end)), isSingle, plan);
        }
    }

    private static List<PlanNode> insertRetests(List<PlanNode> segment) {
        List<PlanNode> nodes = new ArrayList<>(segment.size());
        for (int index = 0; index < segment.size(); index++) {
            nodes.add(segment.get(index));
            if (Plans.createRetest(segment.get(index)) instanceof Has retest) {
                Set<String> changes = new HashSet<>();
                addChanges(segment.subList(index + 1, segment.size()), changes);
                if (overlaps(retest.filter().getTestedKeys(), changes)) {
                    nodes.add(retest);
                }
            }
        }
        return nodes;
    }

    /** Appends {@code segment} to {@code output}, and returns whether its whole output is at most one traverser. */
    private static boolean addSegment(List<PlanNode> segment, boolean hasSingleInput, List<PlanNode> output) {
        int lastWrite = segment.size() - 1;
        while (lastWrite >= 0 && !Plans.containsWrite(segment.get(lastWrite))) {
            lastWrite--;
        }
        boolean isSingle = hasSingleInput;
        boolean isBatchSingle = hasSingleInput;
        for (int index = 0; index < segment.size(); index++) {
            PlanNode node = segment.get(index);
            boolean streamsChildren = node instanceof Apply || node instanceof Branch || node instanceof Repeat;
            boolean isAffected = index < lastWrite
                    && (streamsChildren || !isBatchSingle)
                    && readsChanges(node, segment.subList(index + 1, lastWrite + 1));
            if (!isBatchSingle && !Plans.consumesAllInput(node) && (isAffected || Plans.containsWrite(node))) {
                output.add(new Unbatch(PrefetchRules.planPrefetch(segment.subList(index, segment.size()))));
                isBatchSingle = true;
            }
            output.add(isAffected && streamsChildren ? new Interleave(node) : node);
            isSingle = Plans.hasSingleOutput(node, isSingle);
            isBatchSingle = Plans.consumesAllInput(node) ? isSingle : Plans.hasSingleOutput(node, isBatchSingle);
        }
        return isSingle;
    }

    private static boolean readsChanges(PlanNode reader, List<PlanNode> writers) {
        Set<String> changes = new HashSet<>();
        addChanges(writers, changes);
        return Plans.containsNode(reader, node -> readsAny(node, changes));
    }

    private static void addChanges(List<PlanNode> plan, Set<String> changes) {
        for (PlanNode node : plan) {
            if (!(node instanceof Write change)) {
                node.children().forEach(child -> addChanges(child, changes));
                continue;
            }
            switch (change) {
                case AddVertex _ -> changes.add(VERTICES);
                case AddEdge _ -> changes.add(EDGES);
                case SetProperties write -> changes.addAll(write.properties().keySet());
                case SetProperty write -> changes.add(write.key());
                case MergeVertex merge -> {
                    changes.add(VERTICES);
                    changes.addAll(merge.onMatch().keySet());
                }
                case MergeEdge merge -> {
                    changes.add(EDGES);
                    changes.addAll(merge.onMatch().keySet());
                }
                case AddToSet write -> changes.add(write.key());
                case ComputedMerge merge ->
                    changes.addAll(
                            merge.onMatch() == null
                                    ? List.of(merge.isEdge() ? EDGES : VERTICES)
                                    : List.of(merge.isEdge() ? EDGES : VERTICES, EVERYTHING));
                case Drop _, DropProperties _ -> changes.add(EVERYTHING);
            }
        }
    }

    private static boolean readsAny(PlanNode node, Set<String> changes) {
        return switch (node) {
            case Has has ->
                (has.testsExistence() && changes.contains(VERTICES))
                        || overlaps(has.filter().getTestedKeys(), changes);
            case Search search ->
                changes.contains(VERTICES)
                        || testsAny(search.filter(), search.correlations(), search.disjunctions(), changes);
            case PlanNode.EdgeScan scan ->
                changes.contains(EDGES) || testsAny(scan.filter(), scan.correlations(), scan.disjunctions(), changes);
            case ReadProperties read -> overlaps(read.getDemand(), changes);
            case Expand expand -> {
                AdjacencyQuery query = expand.getQuery();
                yield changes.contains(EDGES)
                        || changes.contains(query.getSummarizedKey())
                        || overlaps(new ExpansionDraft(expand).filter.getTestedKeys(), changes)
                        || (query.order() != null
                                && changes.contains(query.order().key()))
                        || expand.endConditions().stream()
                                .anyMatch(condition -> condition.filter().needsRecord()
                                        && (changes.contains(VERTICES)
                                                || overlaps(condition.filter().getTestedKeys(), changes)))
                        || (expand.bound() != null
                                && changes.contains(expand.bound().key()));
            }
            case EdgeLookup _, TermSearch _ -> true;
            // The search lists its targets, and tests its hops by its children.
            case ShortestPath _ -> changes.contains(VERTICES);
            // They take one traverser at a time in any case.
            case Write _ -> false;
            // They fill caches, which writes keep current.
            case Load _, Unbatch _, Prefetch _ -> false;
            // Only their children read.
            case OrderedRead _,
                    ChooseByEdgeOrder _,
                    ExpandDistinct _,
                    DropDominated _,
                    Exists _,
                    Where _,
                    Combine _,
                    UpdateSack _,
                    MapPath _,
                    SortItems _,
                    Apply _,
                    Branch _,
                    Repeat _,
                    Interleave _,
                    Dedup _,
                    Barrier _ -> false;
            case Lookup _, Scalar _, Unfold _, Label _, Detach _, Test _, TestPath _, Range _, MergeRows _ -> false;
        };
    }

    private static boolean testsAny(
            ElementFilter filter,
            List<PlanNode.Correlation> correlations,
            List<Disjunction> disjunctions,
            Set<String> changes) {
        return overlaps(filter.getTestedKeys(), changes)
                || correlations.stream().anyMatch(correlation -> changes.contains(correlation.key()))
                || (!disjunctions.isEmpty() && !changes.isEmpty());
    }

    private static boolean overlaps(KeyDemand demand, Set<String> changes) {
        return demand.keys() == null || changes.contains(EVERYTHING) || !Collections.disjoint(changes, demand.keys());
    }
}
