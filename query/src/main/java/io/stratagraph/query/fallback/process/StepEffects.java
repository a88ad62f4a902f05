package io.stratagraph.query.fallback.process;

import java.util.List;
import java.util.function.Predicate;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.LocalBarrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.Mutating;
import org.apache.tinkerpop.gremlin.process.traversal.step.SideEffectCapable;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DropStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.FilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.AddPropertyStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.FailStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.ProfileSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.CollectingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.EmptyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ReducingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.SupplyingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;

/** Classifies steps by what they do besides emitting traversers, which decides whether they may run earlier or less often. */
final class StepEffects {
    private StepEffects() {}

    /** Returns whether {@code step} itself changes the graph. */
    static boolean isMutation(Step<?, ?> step) {
        return step instanceof Mutating || step instanceof AddPropertyStepContract;
    }

    /** Returns whether {@code step} itself changes the graph or a side effect, or is {@code fail()}. */
    static boolean isEffect(Step<?, ?> step) {
        return isMutation(step)
                || step instanceof FailStep
                || (step instanceof SideEffectCapable && !(step instanceof ProfileSideEffectStep));
    }

    /** Returns whether {@code step} or a step nested in it is an effect. */
    static boolean hasEffects(Step<?, ?> step) {
        return containsStep(step, StepEffects::isEffect);
    }

    /** Returns whether {@code step} or a step nested in it passes {@code test}. */
    static boolean containsStep(Step<?, ?> step, Predicate<Step<?, ?>> test) {
        return test.test(step)
                || (step instanceof TraversalParent parent
                        && (containsStep(parent.getLocalChildren(), test)
                                || containsStep(parent.getGlobalChildren(), test)));
    }

    /** Returns whether a step of {@code traversals}, at any depth, passes {@code test}. */
    static boolean containsStep(List<? extends Traversal.Admin<?, ?>> traversals, Predicate<Step<?, ?>> test) {
        return traversals.stream().anyMatch(traversal -> TraversalHelper.anyStepRecursively(test::test, traversal));
    }

    /**
     * Returns whether the steps from {@code first} on, or their parent, may update or drop an input of that step while they process
     * an earlier one.
     *
     * @param hasDistinctInputs whether a write to the current element cannot affect a later input
     */
    static boolean mayChangeLaterInputs(Step<?, ?> first, Traversal.Admin<?, ?> traversal, boolean hasDistinctInputs) {
        boolean isAtInput = hasDistinctInputs;
        for (Step<?, ?> step = first; !(step instanceof EmptyStep); step = step.getNextStep()) {
            if ((isUpdate(step) && !(isAtInput && changesInput(step)))
                    || (step instanceof TraversalParent parent
                            && (containsStep(parent.getLocalChildren(), StepEffects::isUpdate)
                                    || containsStep(parent.getGlobalChildren(), StepEffects::isUpdate)))) {
                return true;
            }
            if (isFullBarrier(step)) {
                return false;
            }
            isAtInput &= step instanceof FilterStep || changesInput(step);
        }
        return !traversal.isRoot() && !StepPatterns.isExistenceTest(traversal);
    }

    private static boolean changesInput(Step<?, ?> step) {
        return step instanceof AddPropertyStepContract || step instanceof DropStep;
    }

    private static boolean isUpdate(Step<?, ?> step) {
        return changesInput(step) || step instanceof MergeStepContract;
    }

    /** Returns whether {@code step} consumes all of its input before it emits anything. */
    static boolean isFullBarrier(Step<?, ?> step) {
        return switch (step) {
            case NoOpBarrierStep<?> barrier -> barrier.getMaxBarrierSize() == Integer.MAX_VALUE;
            case ReducingBarrierStep<?, ?> _,
                    CollectingBarrierStep<?> _,
                    SupplyingBarrierStep<?, ?> _,
                    LocalBarrier<?> _ -> true;
            default -> false;
        };
    }
}
