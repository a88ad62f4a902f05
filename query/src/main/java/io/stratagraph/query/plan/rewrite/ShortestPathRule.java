package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.MapPath;
import io.stratagraph.query.plan.PlanNode.ReadLoops;
import io.stratagraph.query.plan.PlanNode.ReadPath;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.TestPath;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.Reduction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a loop that ends at a {@linkplain LoopExit target} by a search that visits each vertex once, if only its first result exists
 * or is used. A loop is breadth first, so that result is a shortest path, and Gremlin does not define which one.
 */
final class ShortestPathRule {
    /** The filters on the source, on the edge and on the target of a hop. */
    private final List<List<PlanNode>> filters = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

    private int filterIndex;
    private @Nullable Expand expand;
    private boolean isDistinct;
    private boolean isSimple;

    private long maxHopCount;
    private final Repeat loop;
    private final LoopExit exit;

    private ShortestPathRule(Repeat loop, LoopExit exit) {
        this.loop = loop;
        this.exit = exit;
        this.maxHopCount = exit.maxHopCount();
    }

    static void replaceLoops(List<PlanNode> plan, PlanUsage usage, PlanRewriter query) {
        for (int index = 0; index < plan.size(); index++) {
            if (plan.get(index) instanceof Repeat loop) {
                int next = index + 1;
                while (next < plan.size() && plan.get(next) instanceof Label) {
                    next++;
                }
                LoopExit exit = LoopExit.tryParse(loop, next < plan.size() ? plan.get(next) : null);
                ShortestPathRule rule = exit == null ? null : new ShortestPathRule(loop, exit);
                if (rule != null && rule.parseHop(loop.body())) {
                    rule.replaceLoop(plan, index, rule.exit.needsFilter() ? next + 1 : next, usage, query);
                }
            }
        }
    }

    private PlanNode createSearch() {
        // In a backward hop, otherV() would be the end at which the forward hop starts.
        boolean testsOtherEnd = Plans.containsNode(filters.get(1), new Endpoint(null)::equals);
        PlanNode search = new ShortestPath(
                createHop(false),
                testsOtherEnd ? List.of() : createHop(true),
                exit.target(),
                !isSimple,
                maxHopCount,
                false);
        return exit.includesStart()
                ? new Apply(List.of(List.of(new Has(exit.target())), List.of(search)), true)
                : search;
    }

    private boolean parseHop(List<PlanNode> body) {
        for (PlanNode node : body) {
            if (!addNode(node)) {
                return false;
            }
        }
        return filterIndex == 2;
    }

    private boolean addNode(PlanNode node) {
        switch (node) {
            case Expand hop
            when expand == null && isReversible(hop) -> {
                expand = hop;
                filterIndex = hop.getQuery().output() == AdjacencyQuery.Output.EDGES ? 1 : 2;
            }
            case Endpoint _
            when filterIndex == 1 && expand != null && new ExpansionDraft(expand).movesToNeighbor(node) ->
                filterIndex = 2;
            case Dedup dedup
            when filterIndex == 2 && dedup.children().isEmpty() -> isDistinct |= dedup.spansIterations();
            case TestPath test when filterIndex == 2 && test.isSimple() -> isSimple = true;
            case Filter _
            when LoopExit.findIterationCount(node, loop) != PlanNode.UNBOUNDED ->
                maxHopCount = Math.min(maxHopCount, LoopExit.findIterationCount(node, loop));
            case Filter _
            when Plans.dependsOnlyOnValue(node) && !Plans.containsNode(node, nested -> nested instanceof ReadLoops) ->
                filters.get(filterIndex).add(node);
            default -> {
                return false;
            }
        }
        return true;
    }

    private static boolean isReversible(Expand hop) {
        AdjacencyQuery query = hop.getQuery();
        return hop.bound() == null && query.neighbor() == null && query.limit() == AdjacencyQuery.NO_LIMIT;
    }

    /** {@code consumerIndex} is that of the first step after the loop and its filter. */
    private void replaceLoop(
            List<PlanNode> plan, int loopIndex, int consumerIndex, PlanUsage usage, PlanRewriter query) {
        boolean hasSingleInput = usage.hasSingleInput();

        for (int index = 0; index < loopIndex; index++) {
            hasSingleInput = Plans.hasSingleOutput(plan.get(index), hasSingleInput);
        }
        Set<Object> ids = exit.target().ids();
        boolean hasOneResult = isDistinct && ids != null && ids.size() == 1 && !exit.mayRepeatWalks();
        boolean usesFirstResult = usage.findLimit(plan, consumerIndex) == 1
                || (hasSingleInput && takesLeastLength(plan.subList(consumerIndex, plan.size())));
        // In the body of another loop, the dedup also has the state of the earlier iterations.
        if (isDistinct && !(hasSingleInput && usage.hasSingleInput())) {
            return;
        }
        if (!exit.endsOtherWalks() && (hasOneResult || usesFirstResult)) {
            plan.set(loopIndex, createSearch());
            return;
        }
        int end = consumerIndex;
        while (!usesFirstResult
                && end < plan.size()
                && (ValueTracker.canFollow(plan.get(end)) || plan.get(end) instanceof MapPath)) {
            end++;
        }
        if (hasSingleInput && !query.isMutating() && (usesFirstResult || usage.findLimit(plan, end) == 1)) {
            // A shortest path that passes the later steps is a first result. Without one, the loop runs as it is
            // written.
            List<PlanNode> written = new ArrayList<>(plan.subList(loopIndex, end));
            List<PlanNode> searched = new ArrayList<>(written);
            searched.set(0, createSearch());
            FrontierRules.reduceFrontiers(written, written.size(), PlanUsage.OPERAND, query.mayMergeRows());
            plan.subList(loopIndex, end).clear();
            plan.add(loopIndex, new Apply(List.of(searched, written), true));
        }
    }

    /** Returns whether {@code plan} starts with {@code path().count(local).min()} or {@code path().order().by(count(local)).limit(1)}. */
    private static boolean takesLeastLength(List<PlanNode> plan) {
        if (plan.size() < 3 || !plan.getFirst().equals(new ReadPath(null, null))) {
            return false;
        }
        return plan.get(1) instanceof Sort sort
                ? sort.limit() == 1
                        && sort.orders().equals(List.of(Order.asc))
                        && isItemCount(sort.children().getFirst())
                : isItemCount(plan.subList(1, 2)) && plan.get(2).equals(new Reduce(Reduction.MIN));
    }

    private static boolean isItemCount(List<PlanNode> steps) {
        return steps.size() == 1
                && steps.getFirst() instanceof Compute compute
                && compute.name().equals("count");
    }

    private List<PlanNode> createHop(boolean isBackward) {
        ExpansionDraft draft = new ExpansionDraft(Objects.requireNonNull(expand));
        draft.endConditions = List.of();
        if (isBackward) {
            draft.directions =
                    draft.directions.stream().map(Direction::getOpposite).toList();
        }
        List<PlanNode> hop = new ArrayList<>(filters.get(isBackward ? 2 : 0));
        int expansionIndex = hop.size();
        if (draft.output == AdjacencyQuery.Output.EDGES) {
            hop.addAll(filters.get(1));
            hop.add(new Endpoint(null));
        }
        hop.addAll(filters.get(isBackward ? 0 : 2));
        if (isBackward) {
            draft.setLaterSteps(List.copyOf(hop.subList(expansionIndex, hop.size())), false);
        }
        hop.add(expansionIndex, draft.toNode());
        return hop;
    }
}
