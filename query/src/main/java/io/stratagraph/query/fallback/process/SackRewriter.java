package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.semantics.Steps;
import io.stratagraph.query.fallback.structure.WorkBudget;
import io.stratagraph.query.language.Reducer;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.process.traversal.Operator;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalSideEffects;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.LambdaCollectingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SackStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ScalarMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.SackValueStep;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.util.TraverserSet;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.jspecify.annotations.Nullable;

/** Makes the merge operator and the steps that use a sack accept a {@link CopiedSack}. */
final class SackRewriter {
    /** These do not change a sack that they merge with itself. */
    private static final Set<Object> IDEMPOTENT_MERGERS =
            Set.of(Reducer.MIN, Reducer.MAX, Operator.min, Operator.max, Operator.and, Operator.or, Operator.assign);

    private SackRewriter() {}

    /** Rewrites {@code root} and returns true if its result can depend on whether a sack is merged with itself. */
    static boolean tryRewrite(Traversal.Admin<?, ?> root, WorkBudget budget) {
        TraversalSideEffects sideEffects = root.getSideEffects();
        BinaryOperator<@Nullable Object> merger = sideEffects.getSackMerger();
        if (merger == null
                || IDEMPOTENT_MERGERS.contains(merger)
                || !TraversalHelper.hasStepOfAssignableClassRecursively(SackStep.class, root)) {
            return false;
        }
        sideEffects.<@Nullable Object>setSack(
                sideEffects.getSackInitialValue(),
                sideEffects.getSackSplitter(),
                (first, second) -> CopiedSack.mergeSacks(first, second, merger, budget));
        Steps.forEachStep(root, SackRewriter::rewriteStep);
        return true;
    }

    /** Gives each emitting loop of {@code root} input buffers of type {@link LoopBuffer}. It must follow every edit of the steps. */
    static void replaceLoopBuffers(Traversal.Admin<?, ?> root) {
        Steps.forEachStep(root, step -> {
            if (step instanceof RepeatStep<?> loop && loop.getEmitTraversal() != null) {
                Steps.replaceInputBuffer(loop, new LoopBuffer<>());
                loop.getGlobalChildren()
                        .forEach(body -> Steps.replaceInputBuffer(body.getStartStep(), new LoopBuffer<>()));
            }
        });
    }

    @SuppressWarnings("unchecked")
    private static void rewriteStep(Step<?, ?> step) {
        switch (step) {
            case SackStep<?, ?> _ -> Steps.replaceStep(step, new ReadSackStep(step.getTraversal()));
            case SackValueStep<?, ?, ?> update -> {
                var operator =
                        (BiFunction<@Nullable Object, @Nullable Object, @Nullable Object>) update.getSackFunction();
                BinaryOperator<@Nullable Object> adapter = (sack, operand) ->
                        CopiedSack.replaceValue(sack, operator.apply(CopiedSack.getValue(sack), operand));
                Steps.writeField(step, "sackFunction", adapter);
            }
            // barrier(normSack) gives each copy its share of the sack, and those shares add up.
            case LambdaCollectingBarrierStep<?> barrier -> {
                Consumer<TraverserSet<Object>> unmark = traversers ->
                        traversers.forEach(traverser -> traverser.sack(CopiedSack.getValue(traverser.sack())));
                Steps.writeField(
                        step,
                        "barrierConsumer",
                        unmark.andThen(((LambdaCollectingBarrierStep<Object>) barrier).getBarrierConsumer()));
            }
            default -> {}
        }
    }

    /**
     * A merge changes the tags of its argument from null to an empty set, which makes it unequal to other traversers. A loop emits a
     * traverser after it has buffered it, so this buffer merges a clone.
     */
    @SuppressWarnings("serial")
    private static final class LoopBuffer<S> extends TraverserSet<S> {
        @Override
        public boolean add(Traverser.Admin<S> traverser) {
            boolean mergesCopy = traverser.sack() instanceof CopiedSack && contains(traverser);
            return super.add(mergesCopy ? traverser.split() : traverser);
        }
    }

    private static final class ReadSackStep extends ScalarMapStep<Object, @Nullable Object> {
        ReadSackStep(Traversal.Admin<?, ?> traversal) {
            super(traversal);
        }

        @Override
        protected @Nullable Object map(Traverser.Admin<Object> traverser) {
            return CopiedSack.getValue(traverser.sack());
        }

        @Override
        public Set<TraverserRequirement> getRequirements() {
            return Set.of(TraverserRequirement.SACK);
        }
    }
}
