package io.stratagraph.query.plan.rewrite;

import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Scalar;
import io.stratagraph.query.plan.PlanNode.Test;
import java.util.List;
import java.util.Set;

/**
 * Applies all rules to one plan, whose children have already been rewritten.
 *
 * @param distinguishesRows whether traversers have sacks or the query draws random numbers, so that equal rows differ
 * @param isMutating whether any step of the query writes
 * @param hasDrop whether any step of the query is {@code drop()}
 * @param stepLabels the arguments of all {@code as()} and {@code aggregate()} steps of the query
 */
public record PlanRewriter(
        PathMode pathMode, boolean distinguishesRows, boolean isMutating, boolean hasDrop, Set<Object> stepLabels) {
    /** Rewrites {@code plan} in place. */
    public void rewritePlan(List<PlanNode> plan, PlanUsage usage) {
        if (isScalar(plan)) {
            return;
        }
        OrderRules.reverseTails(plan, usage, this);
        PushdownRules.pushDown(plan, usage, this);
        ShortestPathRule.replaceLoops(plan, usage, this);
        ProjectionRules.restrictKeys(plan, usage, pathMode);
        if (pathMode != PathMode.FULL) {
            // A path would show a folded list of summaries.
            SummaryRule.summarizeEdges(plan);
        }
        if (!isMutating && pathMode != PathMode.NONE) {
            DistinctPathRules.pruneRows(plan, usage);
        }
        int endIndex = isMutating ? WriteScheduler.findIndependentPrefix(plan) : plan.size();
        FrontierRules.reduceFrontiers(plan, endIndex, usage, mayMergeRows());
        LookupRules.planLookups(plan, this);
        OrderRules.planOrderedReads(plan, usage, this);
        if (isMutating) {
            WriteScheduler.scheduleWrites(plan, usage.hasSingleInput());
        }
    }

    /** Returns whether rows at one vertex can be equal in all their columns. */
    boolean mayMergeRows() {
        return !pathMode.growsInLoops() && !distinguishesRows;
    }

    private static boolean isScalar(List<PlanNode> plan) {
        for (PlanNode node : plan) {
            if (!(node instanceof Scalar || node instanceof Test)) {
                return false;
            }
        }
        return true;
    }
}
