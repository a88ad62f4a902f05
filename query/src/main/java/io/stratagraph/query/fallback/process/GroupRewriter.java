package io.stratagraph.query.fallback.process;

import java.util.HashMap;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.FilteringBarrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.Grouping;
import org.apache.tinkerpop.gremlin.process.traversal.step.SideEffectCapable;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DedupGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GroupStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.GroupSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.ProfileSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.SideEffectCapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.SideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.CollectingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.EmptyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ReducingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.jspecify.annotations.Nullable;

/**
 * Makes the value of each key of {@code group()} the first result of the value traversal on that key's traversers, and
 * removes a key without a result. TinkerPop returns the internal state of the traversal's first barrier for such a key.
 */
final class GroupRewriter {
    /** The value of a key without a result, until a {@link RemoveKeysStep} or {@link GroupSideEffects} removes the key. */
    static final Object NO_RESULT = new Object();

    private GroupRewriter() {}

    static void rewriteGroups(Traversal.Admin<?, ?> traversal) {
        for (int index = traversal.getSteps().size() - 1; index >= 0; index--) {
            Step<?, ?> step = traversal.getSteps().get(index);
            if (step instanceof GroupSideEffectStep<?, ?, ?> named) {
                named.getValueTraversal().addStep(0, new CopyStep<>(named.getValueTraversal()));
            }
            if (step instanceof Grouping<?, ?, ?> group) {
                if (rewriteValueTraversal(group) && !(step instanceof GroupSideEffectStep)) {
                    insertKeyRemoval(traversal, index);
                }
            } else if (step instanceof SideEffectCapStep<?, ?> cap
                    && !(step.getPreviousStep() instanceof ProfileSideEffectStep)) {
                excludeFinishedGroups(cap);
            }
        }
    }

    /** Returns whether the value traversal may now yield {@link #NO_RESULT}. */
    private static <S, V> boolean rewriteValueTraversal(Grouping<S, ?, V> group) {
        Traversal.Admin<S, V> values = group.getValueTraversal();
        Step<?, ?> barrier = findInnerBarrier(group);
        if (barrier == null) {
            return false;
        }
        if (barrier instanceof FilteringBarrier && !(barrier instanceof CollectingBarrierStep)) {
            boolean isDistinct = barrier instanceof DedupGlobalStep<?> dedup
                    && dedup.getLocalChildren().isEmpty()
                    && dedup.getScopeKeys().isEmpty();
            GroupBufferStep<?> buffer = new GroupBufferStep<>(values, StepPatterns.getLimit(barrier), isDistinct);
            values.addStep(TraversalHelper.stepIndex(barrier, values), buffer);
            if (group instanceof GroupSideEffectStep<?, ?, ?> named) {
                TraversalHelper.getRootTraversal(values)
                        .getSideEffects()
                        .register(
                                named.getSideEffectKey(),
                                null,
                                new GroupStep.GroupBiOperator<>(
                                        buffer.getMemoryComputeKey().getReducer()));
            }
        }
        values.addStep(new FirstResultStep(values));
        group.resetBarrierFromValueTraversal();
        return true;
    }

    /** Returns the first barrier of the value traversal, or null if there is none or its state is the result. */
    private static <S, V> @Nullable Step<?, ?> findInnerBarrier(Grouping<S, ?, V> group) {
        return group.determineBarrierStep(group.getValueTraversal()) instanceof Step<?, ?> barrier
                        && !(barrier instanceof ReducingBarrierStep && barrier.getNextStep() instanceof EmptyStep)
                ? barrier
                : null;
    }

    /** Names the steps whose side effects {@code cap} finishes, so that it finishes no group a second time. */
    @SuppressWarnings("unchecked")
    private static void excludeFinishedGroups(SideEffectCapStep<?, ?> cap) {
        cap.sideEffectCapableSteps = new HashMap<>();
        for (var writer : TraversalHelper.getStepsOfAssignableClassRecursively(
                SideEffectCapable.class, TraversalHelper.getRootTraversal(cap.getTraversal()))) {
            if (cap.getSideEffectKeys().contains(writer.getSideEffectKey())
                    && !(writer instanceof GroupSideEffectStep)) {
                cap.sideEffectCapableSteps.putIfAbsent(writer.getSideEffectKey(), writer);
            }
        }
    }

    private static void insertKeyRemoval(Traversal.Admin<?, ?> traversal, int index) {
        RemoveKeysStep removal = new RemoveKeysStep(traversal);
        TraversalHelper.copyLabels(traversal.getSteps().get(index), removal, true);
        traversal.addStep(index + 1, removal);
    }

    /** A named group gives one traverser to both its value traversal and the next step, and either may change its bulk. */
    private static final class CopyStep<S> extends AbstractStep<S, S> {
        CopyStep(Traversal.Admin<?, ?> traversal) {
            super(traversal);
        }

        @Override
        protected Traverser.Admin<S> processNextStart() {
            return starts.next().split();
        }
    }

    /** Emits its first input, or else {@link #NO_RESULT}. */
    private static final class FirstResultStep extends AbstractStep<Object, Object> {
        private boolean hasEmitted;

        FirstResultStep(Traversal.Admin<?, ?> traversal) {
            super(traversal);
        }

        @Override
        protected Traverser.Admin<Object> processNextStart() {
            if (hasEmitted) {
                throw FastNoSuchElementException.instance();
            }
            hasEmitted = true;
            return starts.hasNext()
                    ? starts.next()
                    : getTraversal().getTraverserGenerator().generate(NO_RESULT, this, 1);
        }

        @Override
        public void reset() {
            super.reset();
            hasEmitted = false;
        }
    }

    /** Removes the keys without a result from a finished group. */
    private static final class RemoveKeysStep extends SideEffectStep<Map<?, ?>> {
        RemoveKeysStep(Traversal.Admin<?, ?> traversal) {
            super(traversal);
        }

        @Override
        protected void sideEffect(Traverser.Admin<Map<?, ?>> traverser) {
            traverser.get().values().removeIf(NO_RESULT::equals);
        }
    }
}
