package io.stratagraph.query.plan.rewrite;

import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.ChooseByEdgeOrder;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.ExpandDistinct;
import io.stratagraph.query.plan.PlanNode.GroupBy;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.TermSearch;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.Reduction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the work of a hop grow with the distinct vertices of its frontier, and not with the paths to them. */
final class FrontierRules {
    /** The neighbors of the start vertices rarely repeat, so testing them costs more than it saves. */
    private static final int MIN_EARLIER_HOP_COUNT = 2;

    /** What the steps after a point observe of the rows at that point. */
    private enum Observation {
        /** Only the first row of each value. */
        FIRST_OCCURRENCES,
        /** Only the first of the rows that are equal in all columns. */
        DISTINCT_ROWS,
        /** How often each row occurs, but not the order. */
        MULTISET,
        SEQUENCE
    }

    private FrontierRules() {}

    /**
     * Inserts steps that remove or merge equal rows among the nodes before {@code endIndex}.
     *
     * @param mayMerge whether rows at one vertex can be equal in all their columns
     */
    static void reduceFrontiers(List<PlanNode> plan, int endIndex, PlanUsage usage, boolean mayMerge) {
        int hopCount = 0;
        boolean isSequence = usage.isInputSequence();
        for (int remainingCount = endIndex, index = 0; remainingCount > 0; remainingCount--, index++) {
            PlanNode node = plan.get(index);
            if ((node instanceof Expand || node instanceof ChooseByEdgeOrder)
                    && hopCount >= MIN_EARLIER_HOP_COUNT
                    && !removesDuplicates(plan.get(index - 1))) {
                PlanNode reducer = chooseReducer(findObservation(plan, index, usage), isSequence, mayMerge);
                if (reducer != null) {
                    plan.add(index++, reducer);
                }
            } else if (node instanceof Repeat loop
                    && !loop.body().isEmpty()
                    && loop.body().stream().noneMatch(DistinctPathRules::prunesRows)
                    && !removesDuplicates(loop.body().getLast())) {
                PlanNode reducer = chooseReducer(
                        findObservation(plan, index, usage),
                        (isSequence && loop.inputLimit() > 1) || Plans.definesSequence(loop),
                        mayMerge);
                if (reducer != null) {
                    List<PlanNode> body = Plans.concatenate(loop.body(), List.of(reducer));
                    plan.set(index, new Repeat(loop.name(), body, loop.before(), loop.after(), loop.inputLimit()));
                }
            }
            hopCount += countHops(node);
            isSequence = isSequence || (countHops(node) > 0 && Plans.definesSequence(node));
            isSequence |= node instanceof Sort
                    || (node instanceof Unfold && !(index > 0 && plan.get(index - 1) instanceof Expand));
        }
    }

    /** Returns the index of the first node of {@code plan} whose input is likely to repeat vertices. */
    static int findRepeatingFrontier(List<PlanNode> plan) {
        int index = 0;
        for (int hopCount = 0; index < plan.size() && hopCount < MIN_EARLIER_HOP_COUNT; index++) {
            hopCount += countHops(plan.get(index));
        }
        return index;
    }

    private static int countHops(PlanNode node) {
        if (node instanceof Repeat) {
            return MIN_EARLIER_HOP_COUNT;
        }
        return node instanceof Expand
                        || node instanceof ExpandDistinct
                        || node instanceof Search
                        || node instanceof PlanNode.EdgeScan
                        || node instanceof OrderedRead
                        || node instanceof TermSearch
                        || node instanceof Apply
                        || node instanceof Branch
                ? 1
                : 0;
    }

    private static @Nullable PlanNode chooseReducer(Observation observation, boolean isSequence, boolean mayMerge) {
        if (observation == Observation.FIRST_OCCURRENCES) {
            return new Dedup(List.of(), false);
        }
        // Merging moves a row forward to its first duplicate.
        return mayMerge && (observation != Observation.SEQUENCE || !isSequence)
                ? new MergeRows(false, observation != Observation.DISTINCT_ROWS)
                : null;
    }

    private static Observation findObservation(List<PlanNode> plan, int start, PlanUsage usage) {
        boolean dependsOnlyOnValue = true;
        for (int index = start; index < plan.size(); index++) {
            PlanNode node = plan.get(index);
            if (node instanceof Dedup dedup) {
                return dependsOnlyOnValue && dedup.children().isEmpty()
                        ? Observation.FIRST_OCCURRENCES
                        : Observation.DISTINCT_ROWS;
            }
            if (Plans.isStateful(node)) {
                return ignoresOrder(node) ? Observation.MULTISET : Observation.SEQUENCE;
            }
            dependsOnlyOnValue = dependsOnlyOnValue && Plans.dependsOnlyOnValue(node);
        }
        return dependsOnlyOnValue && usage.resultLimit() == 1 ? Observation.FIRST_OCCURRENCES : Observation.SEQUENCE;
    }

    private static boolean ignoresOrder(PlanNode node) {
        return (node instanceof Reduce reduce && reduce.reduction() != Reduction.FOLD)
                || (node instanceof GroupBy group
                        && group.value().size() == 1
                        && ignoresOrder(group.value().getFirst()));
    }

    private static boolean removesDuplicates(PlanNode node) {
        return node instanceof MergeRows || node instanceof Dedup || DistinctPathRules.prunesRows(node);
    }
}
