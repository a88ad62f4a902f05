package io.stratagraph.front.fallback.semantics;

import io.stratagraph.front.query.Reducer;
import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.model.value.NumberSum;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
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
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ReducingBarrierStep;
import org.jspecify.annotations.Nullable;

/** Makes sums and means use {@link NumberSum}, and minima and maxima use {@link Reducer}. */
final class ReductionRewriter {
    private ReductionRewriter() {}

    /** Must visit a {@code group()} after every change to its value traversal. */
    static void rewriteStep(Step<?, ?> step) {
        switch (step) {
            case SumGlobalStep<?> _ -> Steps.replaceStep(step, new SumStep(step, NumberSum::getSum));
            case MeanGlobalStep<?, ?> _ -> Steps.replaceStep(step, new SumStep(step, NumberSum::getMean));
            case SumLocalStep<?, ?> _ ->
                replaceLocalReduction(step, items -> addItems(items).getSum());
            case MeanLocalStep<?, ?> _ ->
                replaceLocalReduction(step, items -> addItems(items).getMean());
            case MinGlobalStep<?> _ -> setReducer(step, Reducer.MIN);
            case MaxGlobalStep<?> _ -> setReducer(step, Reducer.MAX);
            case MinLocalStep<?, ?> _ -> replaceLocalReduction(step, items -> findExtremum(items, Reducer.MIN));
            case MaxLocalStep<?, ?> _ -> replaceLocalReduction(step, items -> findExtremum(items, Reducer.MAX));
            case CountLocalStep<?> _ -> Steps.replaceStep(step, input -> List.of(countItems(Steps.getItems(input))));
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
            BinaryOperator<?> reducer = barrier instanceof SumStep sum
                    ? sum.createGroupReducer()
                    : new GroupStep.GroupBiOperator<>(
                            barrier.getMemoryComputeKey().getReducer());
            Steps.getSideEffects(named).register(named.getSideEffectKey(), null, reducer);
        }
    }

    @SuppressWarnings("unchecked")
    private static void setReducer(Step<?, ?> step, Reducer reducer) {
        ((ReducingBarrierStep<?, @Nullable Object>) step).setReducingBiOperator(reducer);
    }

    /** An input without items has no result. */
    private static void replaceLocalReduction(Step<?, ?> step, Function<Collection<?>, @Nullable Object> reduction) {
        Steps.replaceStep(step, input -> {
            Collection<?> items = Steps.getItems(input);
            return items.isEmpty() ? items : Collections.singleton(reduction.apply(items));
        });
    }

    /** {@link BulkSet#size} truncates to 32 bits. */
    private static long countItems(Collection<?> items) {
        return items instanceof BulkSet<?> bulkSet ? bulkSet.longSize() : items.size();
    }

    private static NumberSum addItems(Collection<?> items) {
        NumberSum sum = new NumberSum();
        if (items instanceof BulkSet<?> bulkSet) {
            bulkSet.forEach((item, bulk) -> sum.add(SumStep.requireNumber(item), bulk));
        } else {
            items.forEach(item -> sum.add(SumStep.requireNumber(item), 1));
        }
        return sum;
    }

    private static @Nullable Object findExtremum(Collection<?> items, Reducer reducer) {
        Object result = null;
        for (Object item : CanonicalValues.ignoreBulk(items)) {
            result = reducer.apply(result, item);
        }
        return result;
    }
}
