package io.stratagraph.query.fallback.semantics;

import io.stratagraph.model.value.NumberSum;
import io.stratagraph.query.language.Reducer;
import io.stratagraph.query.plan.value.Extremum;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.query.plan.value.Values;
import java.util.Collections;
import java.util.List;
import java.util.function.BinaryOperator;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.Grouping;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CountLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GroupStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MaxGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MaxLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MeanGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MeanLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MinGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MinLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SumGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SumLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.GroupSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ReducingBarrierStep;
import org.jspecify.annotations.Nullable;

/** Makes sums and means use {@link NumberSum}, and minima and maxima use {@link Extremum} or, with {@code local}, {@link Reduction}. */
final class ReductionRewriter {
    private ReductionRewriter() {}

    /** Must visit a {@code group()} after every change to its value traversal. */
    static void rewriteStep(Step<?, ?> step) {
        switch (step) {
            case SumGlobalStep<?> _ -> Steps.replaceStep(step, new SumStep(step, NumberSum::getSum));
            case MeanGlobalStep<?, ?> _ -> Steps.replaceStep(step, new SumStep(step, NumberSum::getMean));
            case SumLocalStep<?, ?> _ -> replaceLocalReduction(step, Reduction.SUM);
            case MeanLocalStep<?, ?> _ -> replaceLocalReduction(step, Reduction.MEAN);
            case MinGlobalStep<?> _ -> setReducer(step, Extremum.MIN);
            case MaxGlobalStep<?> _ -> setReducer(step, Extremum.MAX);
            case MinLocalStep<?, ?> _ -> replaceLocalReduction(step, Reduction.MIN);
            case MaxLocalStep<?, ?> _ -> replaceLocalReduction(step, Reduction.MAX);
            case CountLocalStep<?> _ -> replaceLocalReduction(step, Reduction.COUNT);
            case FoldStep<?, ?> fold when !fold.isListFold() -> rewriteFold(fold);
            case Grouping<?, ?, ?> group -> refreshReducer(group);
            default -> {}
        }
    }

    private static void rewriteFold(FoldStep<?, ?> fold) {
        if (fold.getSeedSupplier().get() instanceof Number seed
                && Reducer.SUM.equals(Steps.readArgument(fold.getBiOperator(), "biFunction"))) {
            Steps.replaceStep(
                    fold,
                    new SumStep(
                            fold,
                            sum -> new NumberSum().add(seed, 1).addAll(sum).getSum()));
        }
    }

    /** A group has cached the first barrier of its value traversal, and that barrier's reducer. */
    private static <S, V> void refreshReducer(Grouping<S, ?, V> group) {
        group.resetBarrierFromValueTraversal();
        Barrier<?> barrier = group.determineBarrierStep(group.getValueTraversal());
        if (barrier != null && group instanceof GroupSideEffectStep<?, ?, ?> named) {
            BinaryOperator<?> reducer = new GroupStep.GroupBiOperator<>(
                    barrier.getMemoryComputeKey().getReducer());
            Steps.getSideEffects(named).register(named.getSideEffectKey(), null, reducer);
        }
    }

    @SuppressWarnings("unchecked")
    private static void setReducer(Step<?, ?> step, Extremum reducer) {
        ((ReducingBarrierStep<?, @Nullable Object>) step).setReducingBiOperator(reducer);
    }

    private static void replaceLocalReduction(Step<?, ?> step, Reduction reduction) {
        Steps.replaceStep(step, input -> {
            Object result = reduction.reduceItems(input.get());
            return Values.isAbsent(result) ? List.of() : Collections.singleton(result);
        });
    }
}
