package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.semantics.Steps;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.LoopTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.ComparatorHolder;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DiscardStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DropStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.HasStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.NotStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.TraversalFilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.WherePredicateStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CountGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FlatMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GraphStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GroupCountStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.VertexStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.InjectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.ProfileSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.EmptyStep;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.AbstractTraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.IncidentToAdjacentStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.RepeatUnrollStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;

/**
 * Merges the traversers that reach one vertex by several paths, so that the work of a hop grows with the vertices and not
 * with the paths. It replaces TinkerPop's optimization strategies, most of which change results.
 *
 * <p>A merging barrier makes the steps before it run early, and moves a traverser forward to its first duplicate. So none
 * is inserted where effects interleave with reads, where it could reorder a sequence, or if traversers have sacks or
 * no bulk.
 */
final class BulkingStrategy extends AbstractTraversalStrategy<TraversalStrategy.OptimizationStrategy>
        implements TraversalStrategy.OptimizationStrategy {
    private static final int MAX_BARRIER_SIZE = 2_500;

    /** Bounds the steps that unrolling creates. A loop that stays merges the traversers of each iteration itself. */
    private static final int MAX_UNROLLED_ITERATIONS = 32;

    @Override
    public void apply(Traversal.Admin<?, ?> root) {
        if (!root.isRoot()
                || root.getSideEffects().getSackInitialValue() != null
                || Steps.hasRequirement(root, TraverserRequirement.ONE_BULK)) {
            return;
        }
        if (!TraversalHelper.hasStepOfAssignableClassRecursively(DropStep.class, root)) {
            // Turns outE().inV() into out(), unless the edge has a step label or some step reads the path.
            TraversalHelper.applyTraversalRecursively(IncidentToAdjacentStrategy.instance()::apply, root);
        }
        if (!TraversalHelper.anyStepRecursively(BulkingStrategy::preventsUnrolling, root) && !loopsOverSequence(root)) {
            // Repeats the body of repeat().times(n), if it consists of moves and has() steps.
            TraversalHelper.applyTraversalRecursively(RepeatUnrollStrategy.instance()::apply, root);
        }
        if (!Steps.hasRequirement(root, TraverserRequirement.PATH)) {
            insertBarriers(root, false);
        }
    }

    private static boolean preventsUnrolling(Step<?, ?> step) {
        return StepEffects.isEffect(step)
                || (step instanceof RepeatStep<?> loop
                        && (TraversalHelper.hasRepeatStepParent(step.getTraversal())
                                || (loop.getUntilTraversal() instanceof LoopTraversal<?> times
                                        && times.getMaxLoops() > MAX_UNROLLED_ITERATIONS)));
    }

    /** A loop merges the traversers of one input at a time, which keeps a sequence. Unrolled, it might get no barrier. */
    private static boolean loopsOverSequence(Traversal.Admin<?, ?> root) {
        return root.getSteps().stream()
                .dropWhile(step -> !definesSequence(step))
                .anyMatch(step -> StepEffects.containsStep(step, RepeatStep.class::isInstance));
    }

    private static boolean definesSequence(Step<?, ?> step) {
        return StepEffects.containsStep(
                step, nested -> nested instanceof ComparatorHolder || nested instanceof InjectStep);
    }

    private static void insertBarriers(Traversal.Admin<?, ?> traversal, boolean isInputSequence) {
        boolean isSequence = isInputSequence;
        boolean mayHaveDuplicates = false;
        boolean isBufferable = isFreeOfEffects(traversal.getStartStep());
        for (int index = 0; index < traversal.getSteps().size(); index++) {
            Step<?, ?> step = traversal.getSteps().get(index);
            isSequence = isSequence || definesSequence(step);
            // A barrier in the body of a loop would make the loop consume all of its input first.
            if (isBufferable && step instanceof TraversalParent parent && !(step instanceof RepeatStep)) {
                for (Traversal.Admin<?, ?> child : parent.getLocalChildren()) {
                    insertBarriers(child, isSequence);
                }
                for (Traversal.Admin<?, ?> child : parent.getGlobalChildren()) {
                    insertBarriers(child, isSequence);
                }
            }
            if (isBufferable
                    && mayHaveDuplicates
                    && movesToVertices(step)
                    && gainsFromBulk(step.getNextStep())
                    && (!isSequence || hidesMerging(step.getNextStep()))) {
                traversal.addStep(++index, new NoOpBarrierStep<>(traversal, MAX_BARRIER_SIZE));
            }
            mayHaveDuplicates |= step instanceof FlatMapStep
                    || step instanceof VertexStepContract
                    || (step instanceof GraphStepContract<?, ?> search && search.getIds().length == 0);
            if (StepEffects.isFullBarrier(step)) {
                isBufferable = isFreeOfEffects(step.getNextStep());
            }
        }
    }

    /** Returns whether no effect runs while traversers move from {@code first} to the next full barrier. */
    private static boolean isFreeOfEffects(Step<?, ?> first) {
        for (Step<?, ?> step = first; !(step instanceof EmptyStep); step = step.getNextStep()) {
            if (StepEffects.isFullBarrier(step)) {
                return !(step instanceof TraversalParent parent
                        && StepEffects.containsStep(parent.getLocalChildren(), StepEffects::isEffect));
            }
            if (StepEffects.hasEffects(step)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the steps from {@code first} on move and filter, and then count or keep only first occurrences. */
    private static boolean hidesMerging(Step<?, ?> first) {
        Step<?, ?> step = first;
        while (step instanceof VertexStepContract
                || step instanceof EdgeVertexStep
                || step instanceof HasStep
                || step instanceof TraversalFilterStep
                || step instanceof NotStep
                || step instanceof WherePredicateStep) {
            step = step.getNextStep();
        }
        return step instanceof CountGlobalStep || step instanceof GroupCountStep || StepPatterns.isPlainDedup(step);
    }

    private static boolean movesToVertices(Step<?, ?> step) {
        return step instanceof EdgeVertexStep || (step instanceof VertexStepContract<?> move && move.returnsVertex());
    }

    private static boolean gainsFromBulk(Step<?, ?> next) {
        return !(next instanceof Barrier
                        || next instanceof EmptyStep
                        || next instanceof DiscardStep
                        || next instanceof ProfileSideEffectStep)
                && StepPatterns.getLimit(next) == StepPatterns.NO_LIMIT;
    }
}
