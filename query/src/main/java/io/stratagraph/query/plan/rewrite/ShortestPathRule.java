package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.LoopTest;
import io.stratagraph.query.plan.PlanNode.ReadLoops;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.PlanNode.TestPath;
import io.stratagraph.query.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@code repeat(hop).until(hasId(target))} by a search from both ends, if only its first result exists or is
 * used. A loop is breadth first, so that result is a shortest path, and Gremlin does not define which one.
 */
final class ShortestPathRule {
    /** The filters on the source, on the edge and on the target of a hop. */
    private final List<List<PlanNode>> filters = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

    private int filterIndex;
    private @Nullable Expand expand;
    private boolean isDistinct;
    private boolean isSimple;

    private ShortestPathRule() {}

    static void replaceLoops(List<PlanNode> plan, PlanUsage usage) {
        for (int index = 0; index < plan.size(); index++) {
            if (plan.get(index) instanceof Repeat loop) {
                ElementId target = findTarget(loop);
                ShortestPathRule rule = new ShortestPathRule();
                if (target != null && rule.parseHop(loop.body()) && rule.keepsResult(plan, index, usage)) {
                    plan.set(
                            index,
                            new ShortestPath(
                                    rule.createHop(false),
                                    rule.createHop(true),
                                    target,
                                    !rule.isSimple,
                                    PlanNode.UNBOUNDED,
                                    false));
                }
            }
        }
    }

    private static @Nullable ElementId findTarget(Repeat loop) {
        List<PlanNode> until = loop.after().until();
        return until != null
                        && until.size() == 1
                        && loop.after().emit() == null
                        && loop.before().equals(LoopTest.NONE)
                ? PushdownRules.findOnlyId(until.getFirst())
                : null;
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

    private boolean keepsResult(List<PlanNode> plan, int loopIndex, PlanUsage usage) {
        boolean hasSingleInput = usage.hasSingleInput();
        // Only the paths of the root plan start empty.
        boolean startsPath = usage.isRoot();
        for (int index = 0; index < loopIndex; index++) {
            PlanNode node = plan.get(index);
            hasSingleInput = Plans.hasSingleOutput(node, hasSingleInput);
            startsPath &= index == 0 || node instanceof Filter || node instanceof Label;
        }
        return (startsPath || !isSimple) && (isDistinct ? hasSingleInput : usage.findLimit(plan, loopIndex + 1) == 1);
    }

    private List<PlanNode> createHop(boolean isBackward) {
        ExpansionDraft draft = new ExpansionDraft(Objects.requireNonNull(expand));
        if (isBackward) {
            draft.directions =
                    draft.directions.stream().map(Direction::getOpposite).toList();
        }
        List<PlanNode> hop = new ArrayList<>(filters.get(isBackward ? 2 : 0));
        hop.add(draft.toNode());
        if (draft.output == AdjacencyQuery.Output.EDGES) {
            hop.addAll(filters.get(1));
            hop.add(new Endpoint(null));
        }
        hop.addAll(filters.get(isBackward ? 0 : 2));
        return hop;
    }
}
