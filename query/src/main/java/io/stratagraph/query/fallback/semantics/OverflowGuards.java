package io.stratagraph.query.fallback.semantics;

import io.stratagraph.query.language.QueryLimits;
import io.stratagraph.query.plan.value.Bulks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.LoopTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.Mutating;
import org.apache.tinkerpop.gremlin.process.traversal.step.SideEffectCapable;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.CoinStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DedupGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.LoopsStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MatchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ComputerAwareStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.EmptyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.SupplyingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;

/**
 * Refuses a request before a bulk or a loop counter overflows, neither of which TinkerPop checks.
 *
 * <p>Invariant: the bulks of all inputs of a step that adds bulks total at most {@code Long.MAX_VALUE}. Each sum that
 * the step forms is a part of that total. Where {@code dedup()} will discard the bulks, they are reset to 1
 * instead, so a query for the reachable vertices succeeds at any depth.
 */
final class OverflowGuards {
    /** TinkerPop's loop counter is a {@code short}. */
    private static final int MAX_LOOP_COUNT = Short.MAX_VALUE;
    /**
     * Each adding step multiplies the largest bulk by at most its number of input traversers, which is far below 2^31
     * within a request's limits. So two such steps outside a loop cannot reach 2^63.
     */
    private static final int MAX_UNGUARDED_STEP_COUNT = 2;

    private record AddingStep(Step<?, ?> step, boolean isBulkDiscarded) {}

    private final List<AddingStep> addingSteps = new ArrayList<>();
    private final List<Step<?, ?>> loopEnds = new ArrayList<>();
    private boolean readsLoopCounter;

    private OverflowGuards() {}

    static void insertInto(Traversal.Admin<?, ?> root) {
        OverflowGuards guards = new OverflowGuards();
        Steps.forEachStep(root, guards::inspectLoopStep);
        guards.collectAddingSteps(root, false);
        if (!guards.loopEnds.isEmpty() || guards.addingSteps.size() > MAX_UNGUARDED_STEP_COUNT) {
            guards.insertBulkGuards();
        }
        if (guards.readsLoopCounter) {
            guards.loopEnds.forEach(step -> Steps.adaptInput(step, "loop limit", OverflowGuards::checkLoopCount));
        }
    }

    private void collectAddingSteps(Traversal.Admin<?, ?> traversal, boolean isOutputBulkDiscarded) {
        boolean isBulkDiscarded = isOutputBulkDiscarded;
        for (Step<?, ?> step : traversal.getSteps().reversed()) {
            isBulkDiscarded = (isBulkDiscarded || step instanceof DedupGlobalStep) && !dependsOnBulk(step);
            if (addsBulks(step)) {
                addingSteps.add(new AddingStep(step, isBulkDiscarded));
            }
            if (step instanceof TraversalParent parent) {
                parent.getLocalChildren().forEach(child -> collectAddingSteps(child, false));
                for (Traversal.Admin<?, ?> child : parent.getGlobalChildren()) {
                    collectAddingSteps(child, isBulkDiscarded);
                }
            }
        }
    }

    /** Returns whether the bulks of the inputs of {@code step} may affect more than the bulks of its outputs. */
    private static boolean dependsOnBulk(Step<?, ?> step) {
        boolean countsInputs =
                step instanceof Barrier && !(step instanceof NoOpBarrierStep || step instanceof DedupGlobalStep);
        if (countsInputs || step instanceof SideEffectCapable || step instanceof Mutating || step instanceof CoinStep) {
            return true;
        }
        return step instanceof TraversalParent parent
                && Stream.concat(parent.getLocalChildren().stream(), parent.getGlobalChildren().stream())
                        .flatMap(child -> child.getSteps().stream())
                        .anyMatch(OverflowGuards::dependsOnBulk);
    }

    private void inspectLoopStep(Step<?, ?> step) {
        if (step instanceof RepeatStep.RepeatEndStep) {
            loopEnds.add(step);
        }
        readsLoopCounter |= step instanceof LoopsStep
                || (step instanceof RepeatStep<?> loop && loop.getUntilTraversal() instanceof LoopTraversal)
                || (step instanceof RangeGlobalStep && TraversalHelper.hasRepeatStepParent(step.getTraversal()));
    }

    private static boolean addsBulks(Step<?, ?> step) {
        return switch (step) {
            case DedupGlobalStep<?> _, FoldStep<?, ?> _, SupplyingBarrierStep<?, ?> _ -> false;
            // A nested match() must stay the first step of its pattern. The enclosing one has counted its inputs.
            case MatchStep<?, ?> _ ->
                !(step.getPreviousStep() instanceof EmptyStep
                        && step.getTraversal().getParent() instanceof MatchStep);
            case Barrier<?> _, ComputerAwareStep<?, ?> _, MatchStep.MatchEndStep _ -> true;
            default -> false;
        };
    }

    /** The steps that fill one side effect share a total, and so do the patterns of {@code match()}, which feed each other. */
    private void insertBulkGuards() {
        Map<String, BulkTotal> sideEffectTotals = new HashMap<>();
        BulkTotal matchTotal = new BulkTotal();
        for (AddingStep addingStep : addingSteps) {
            Step<?, ?> step = addingStep.step();
            if (addingStep.isBulkDiscarded()) {
                Steps.adaptInput(step, "unit bulk", OverflowGuards::resetBulk);
                continue;
            }
            BulkTotal total = switch (step) {
                case SideEffectCapable<?, ?> writer ->
                    sideEffectTotals.computeIfAbsent(writer.getSideEffectKey(), _ -> new BulkTotal());
                case MatchStep<?, ?> _, MatchStep.MatchEndStep _ -> matchTotal;
                default -> new BulkTotal();
            };
            Steps.adaptInput(step, "bulk limit", total::addTraverser);
        }
    }

    private static Traverser.Admin<Object> resetBulk(Traverser.Admin<Object> traverser) {
        traverser.setBulk(1);
        return traverser;
    }

    private static Traverser.Admin<Object> checkLoopCount(Traverser.Admin<Object> traverser) {
        if (traverser.loops() == MAX_LOOP_COUNT) {
            throw QueryLimits.newLimitError("counted iterations of one repeat()", MAX_LOOP_COUNT);
        }
        return traverser;
    }

    private static final class BulkTotal {
        private long total;

        Traverser.Admin<Object> addTraverser(Traverser.Admin<Object> traverser) {
            total = Bulks.addBulks(total, traverser.bulk());
            return traverser;
        }
    }
}
