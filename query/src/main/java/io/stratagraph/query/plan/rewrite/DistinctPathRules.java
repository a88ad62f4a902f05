package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.query.plan.HistoryUse;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Bound;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.DropDominated;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.ExpandDistinct;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Scalar;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.Where;
import io.stratagraph.query.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the hops before a {@code dedup} from enumerating paths although they read step labels, as a comparison with the
 * previous edge does.
 *
 * <p>A backward pass finds the {@link HistoryUse} at each hop. It is null if the later steps observe how often a row
 * occurs, its whole path or its sack. The rules drop only rows whose results repeat those of an earlier row, so the
 * {@code dedup} passes the same rows.
 */
final class DistinctPathRules {
    private DistinctPathRules() {}

    /** Rewrites {@code plan}, which must not write, in place. */
    static void pruneRows(List<PlanNode> plan, PlanUsage usage) {
        for (PlanNode node : plan) {
            if (node instanceof Dedup) {
                pruneRows(
                        plan,
                        null,
                        usage.hasSingleInput() ? FrontierRules.findRepeatingFrontier(plan) : 0,
                        mayReorderRows(plan, usage));
                return;
            }
        }
    }

    /** Returns whether the rows of {@code plan} have no defined order up to its last {@code dedup}, which may thus pass any of them. */
    private static boolean mayReorderRows(List<PlanNode> plan, PlanUsage usage) {
        boolean isSequence = usage.isInputSequence();
        boolean hasOrderedStarts = !usage.hasSingleInput();
        boolean followsDedup = false;
        for (PlanNode node : plan) {
            // With a list of ids, the step labels and sack of a result are those of the first start that reaches it.
            if ((node instanceof Dedup && isSequence)
                    || (hasOrderedStarts && followsDedup && Plans.containsNode(node, Plans::usesMoreThanValue))) {
                return false;
            }
            followsDedup |= node instanceof Dedup;
            isSequence |= Plans.definesSequence(node) || node instanceof PlanNode.Unfold;
            hasOrderedStarts |=
                    node instanceof PlanNode.Lookup lookup && lookup.ids().size() > 1;
        }
        return true;
    }

    /** Returns whether {@code node} is a result of these rules. */
    static boolean prunesRows(PlanNode node) {
        return node instanceof ExpandDistinct || node instanceof DropDominated;
    }

    /** Rewrites the loops, and the hops from {@code firstHopIndex} on. */
    private static void pruneRows(
            List<PlanNode> plan, @Nullable HistoryUse useAtEnd, int firstHopIndex, boolean mayReorder) {
        @Nullable HistoryUse[] usesAfter = new HistoryUse[plan.size()];
        HistoryUse use = useAtEnd;
        for (int index = plan.size() - 1; index >= 0; index--) {
            usesAfter[index] = use;
            use = findUseBefore(plan, index, use);
        }
        for (int index = 0, insertedCount = 0; index < usesAfter.length; index++) {
            int position = index + insertedCount;
            if (usesAfter[index] == null) {
                continue;
            }
            if (plan.get(position) instanceof Repeat loop && !Plans.isStateful(loop)) {
                List<PlanNode> body = new ArrayList<>(loop.body());
                pruneRows(body, addUses(usesAfter[index], loop.children()), 0, mayReorder);
                plan.set(position, new Repeat(loop.name(), body, loop.before(), loop.after(), loop.inputLimit()));
            } else if (index >= firstHopIndex) {
                List<PlanNode> conditions = findConditions(plan, position);
                HistoryUse rowUse = overwriteLabels(usesAfter[index + conditions.size()], conditions);
                insertedCount += rowUse != null && rewriteHop(plan, position, conditions, rowUse, mayReorder) ? 1 : 0;
            }
        }
    }

    /** Returns whether it has inserted a node. {@code use} is that of the steps after {@code conditions}. */
    private static boolean rewriteHop(
            List<PlanNode> plan, int index, List<PlanNode> conditions, HistoryUse use, boolean mayReorder) {
        if (plan.get(index) instanceof Expand expand && expand.bound() != null) {
            Bound bound = expand.bound();
            boolean isMonotonic =
                    conditions.stream().filter(Filter.class::isInstance).count() == 1
                            && expand.getQuery().limit() == AdjacencyQuery.NO_LIMIT
                            && bound.comparison() != Compare.eq
                            && bound.comparison() != Compare.neq;
            if (isMonotonic) {
                plan.add(index, new DropDominated(bound, use, mayReorder));
            }
            return isMonotonic;
        }
        List<PlanNode> source = findSource(plan.get(index));
        if (source != null && (!use.isEmpty() || Plans.containsNode(conditions, Select.class::isInstance))) {
            plan.set(index, new ExpandDistinct(source, conditions, use));
        }
        return false;
    }

    /** Returns the steps of {@code node} if it makes one move that depends only on the vertex. */
    private static @Nullable List<PlanNode> findSource(PlanNode node) {
        List<PlanNode> steps = node instanceof Apply apply && apply.children().size() == 1
                ? apply.children().getFirst()
                : List.of(node);
        if (steps.isEmpty()
                || !(steps.getFirst() instanceof Expand expand)
                || expand.getQuery().output() == AdjacencyQuery.Output.COUNT
                || !Plans.dependsOnlyOnValue(node)
                || Plans.containsNode(node, Label.class::isInstance)) {
            return null;
        }
        return steps.stream()
                        .skip(1)
                        .allMatch(step -> step instanceof Filter || step instanceof Sort || step instanceof Range)
                ? steps
                : null;
    }

    /** Returns the step labels and the filters without reads that follow {@code index}, up to the last such filter. */
    private static List<PlanNode> findConditions(List<PlanNode> plan, int index) {
        int end = index + 1;
        for (int next = index + 1; next < plan.size(); next++) {
            PlanNode node = plan.get(next);
            if (node instanceof Filter && !Plans.containsNode(node, nested -> !isExpression(nested))) {
                end = next + 1;
            } else if (!(node instanceof Label)) {
                break;
            }
        }
        return List.copyOf(plan.subList(index + 1, end));
    }

    private static boolean isExpression(PlanNode node) {
        return node instanceof Scalar
                || node instanceof Test
                || node instanceof ReadProperties
                || node instanceof Combine
                || node instanceof Where
                || node instanceof Exists
                || node instanceof Detach;
    }

    private static @Nullable HistoryUse overwriteLabels(@Nullable HistoryUse useAfter, List<PlanNode> steps) {
        HistoryUse use = useAfter;
        for (PlanNode node : steps) {
            use = use != null && node instanceof Label label ? use.overwriteLabels(label.labels()) : use;
        }
        return use;
    }

    private static @Nullable HistoryUse findUseBefore(List<PlanNode> plan, int index, @Nullable HistoryUse useAfter) {
        PlanNode node = plan.get(index);
        if (node instanceof Dedup) {
            return addUses(HistoryUse.NONE, node.children());
        }
        if (useAfter == null || Plans.isStateful(node)) {
            return null;
        }
        return node instanceof Label label ? useAfter.overwriteLabels(label.labels()) : addUse(useAfter, plan, index);
    }

    /** Adds the reads of {@code children}, also those of a step label that they set themselves. */
    private static @Nullable HistoryUse addUses(@Nullable HistoryUse initial, List<List<PlanNode>> children) {
        HistoryUse use = initial;
        for (List<PlanNode> child : children) {
            for (int index = 0; index < child.size() && use != null; index++) {
                use = addUse(use, child, index);
            }
        }
        return use;
    }

    private static @Nullable HistoryUse addUse(HistoryUse use, List<PlanNode> plan, int index) {
        PlanNode node = plan.get(index);
        if (node instanceof Select select) {
            if (select.pop() == Pop.last) {
                return use.addSelectedLabel(select.key());
            }
            return Plans.isLabelCount(plan, index) ? use.addCountedLabel(select.key()) : null;
        }
        return Plans.usesMoreThanValue(node) ? null : addUses(use, node.children());
    }
}
