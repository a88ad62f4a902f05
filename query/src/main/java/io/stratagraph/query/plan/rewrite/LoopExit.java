package io.stratagraph.query.plan.rewrite;

import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.LoopTest;
import io.stratagraph.query.plan.PlanNode.ReadLoops;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.Test;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.jspecify.annotations.Nullable;

/**
 * The results of a loop, if they are its walks of at most {@code maxHopCount} hops that end at a vertex which passes {@code target}.
 *
 * @param includesStart whether a walk of no hops counts
 * @param needsFilter whether that holds only after the filter that follows the loop, which equals {@code target}
 * @param endsOtherWalks whether the walks of {@code maxHopCount} hops to other vertices are results too
 * @param mayRepeatWalks whether one walk can be both emitted and the end of the loop
 */
record LoopExit(
        ElementFilter target,
        long maxHopCount,
        boolean includesStart,
        boolean needsFilter,
        boolean endsOtherWalks,
        boolean mayRepeatWalks) {
    /** A condition on {@code loops()} that holds for no smaller count is not recognized. */
    private static final int MAX_LOOP_COUNT = 256;

    /** Returns null unless the {@code until}, {@code times} and {@code emit} of {@code loop} test only one target and the loop counter. */
    static @Nullable LoopExit tryParse(Repeat loop, @Nullable PlanNode next) {
        boolean isUntilFirst = loop.before().until() != null || loop.before().times() != PlanNode.UNBOUNDED;
        LoopTest exit = isUntilFirst ? loop.before() : loop.after();
        List<PlanNode> emit = loop.before().emit() == null
                ? loop.after().emit()
                : loop.before().emit();
        long maxHopCount = isUntilFirst ? exit.times() : Math.max(1, exit.times());
        Set<ElementFilter> targets = new HashSet<>();
        for (List<PlanNode> alternative : listAlternatives(exit.until())) {
            long count = findFirstCount(alternative, loop, isUntilFirst ? 0 : 1, true);
            if (count != PlanNode.UNBOUNDED) {
                maxHopCount = Math.min(maxHopCount, count);
            } else if (!addTarget(alternative, targets)) {
                return null;
            }
        }
        boolean includesStart = loop.before().emit() != null || (isUntilFirst && !targets.isEmpty());
        boolean emitsAll = emit != null && emit.isEmpty();
        if (emit == null ? targets.isEmpty() : !emitsAll && !addTarget(emit, targets)) {
            return null;
        }
        boolean needsFilter =
                (emitsAll || maxHopCount != PlanNode.UNBOUNDED) && next != null && addTarget(List.of(next), targets);
        if (targets.size() != 1 || maxHopCount < 1 || (emitsAll && !needsFilter)) {
            return null;
        }
        return new LoopExit(
                targets.iterator().next(),
                maxHopCount,
                includesStart,
                needsFilter,
                !needsFilter && maxHopCount != PlanNode.UNBOUNDED,
                emit != null && !loop.before().equals(LoopTest.NONE));
    }

    /** Returns the number of iterations that a filter in the body of {@code loop} allows; unbounded unless it tests only the loop counter. */
    static long findIterationCount(PlanNode filter, Repeat loop) {
        return filter instanceof Exists exists && exists.children().size() == 1
                ? findFirstCount(exists.children().getFirst(), loop, 0, exists.isNegated())
                : PlanNode.UNBOUNDED;
    }

    private static List<List<PlanNode>> listAlternatives(@Nullable List<PlanNode> condition) {
        if (condition == null) {
            return List.of();
        }
        return condition.size() == 1 && condition.getFirst() instanceof Exists exists && !exists.isNegated()
                ? exists.children()
                : List.of(condition);
    }

    private static boolean addTarget(List<PlanNode> condition, Set<ElementFilter> targets) {
        if (condition.size() == 1 && ValueFilters.convertNode(condition.getFirst()) instanceof Has has) {
            targets.add(has.filter());
            return true;
        }
        return false;
    }

    /** Returns the first loop count from {@code start} on for which {@code loops().is(...)} has {@code outcome}, or else unbounded. */
    private static long findFirstCount(List<PlanNode> condition, Repeat loop, int start, boolean outcome) {
        if (condition.size() == 2
                && condition.getFirst() instanceof ReadLoops(String name)
                && (name == null || name.equals(loop.name()))
                && condition.getLast() instanceof Test test
                && test.predicate() instanceof P<?> predicate
                && PropertyFilters.tryTranslate("", predicate) != null) {
            for (int count = start; count <= MAX_LOOP_COUNT; count++) {
                if (test.predicate().test(count) == outcome) {
                    return count;
                }
            }
        }
        return PlanNode.UNBOUNDED;
    }
}
