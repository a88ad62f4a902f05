package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.query.plan.value.Values;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A reduction of one value, or the steps from an {@link Unfold} of a short list to a reduction. The value may be absent. */
final class ItemReduction implements Expression {
    private final QueryContext context;
    private final Function<@Nullable Object, Collection<?>> unfolder;

    /** Null stands for a {@code dedup}. */
    private final @Nullable Expression[] itemSteps;

    private final Reduction reduction;
    private boolean hasDedup;

    ItemReduction(Scope scope, List<PlanNode> steps) {
        this.context = scope.context;
        this.unfolder = steps.getFirst() instanceof Unfold unfold ? unfold.function() : Collections::singletonList;
        this.reduction = ((Reduce) steps.getLast()).reduction();
        this.itemSteps = new Expression[Math.max(0, steps.size() - 2)];
        for (int index = 0; index < itemSteps.length; index++) {
            PlanNode node = steps.get(index + 1);
            hasDedup |= node instanceof Dedup;
            itemSteps[index] = node instanceof Dedup ? null : ScalarSteps.compileStep(scope, node);
        }
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object value, @Nullable PathNode path, @Nullable Object sack) {
        Collection<?> items = Values.isAbsent(value) ? List.of() : unfolder.apply(value);
        int itemCount = items.size();
        // An evaluation cannot yield, so its work is limited.
        if (itemCount > TraverserBatch.MAX_SIZE || (itemCount > 1 && context.isFarPastSlice())) {
            return NEEDS_OPERATORS;
        }
        context.recordWork(itemCount);
        @Nullable Expression[] steps = hasDedup && itemCount > 1 ? addDedups(itemCount) : itemSteps;
        Reduction.Accumulator accumulator = null;
        for (Object item : items) {
            Object result = item;
            for (int index = 0; index < steps.length && !Values.isAbsent(result); index++) {
                Expression step = steps[index];
                result = step == null ? result : step.evaluate(result, path, sack);
                if (Expression.needsOperators(result) || context.isFarPastSlice()) {
                    return NEEDS_OPERATORS;
                }
            }
            if (!Values.isAbsent(result)) {
                accumulator = accumulator == null ? reduction.createAccumulator() : accumulator;
                accumulator.addValue(result, 1);
            }
        }
        Object result = ReduceOperator.getResult(reduction, accumulator);
        if (reduction == Reduction.FOLD) {
            // The list must stay within the limits of a value.
            context.measureValue(result);
        }
        return result;
    }

    /** Returns the item steps with a new state for each {@code dedup}. */
    private @Nullable Expression[] addDedups(int itemCount) {
        @Nullable Expression[] steps = itemSteps.clone();
        for (int index = 0; index < steps.length; index++) {
            if (steps[index] == null) {
                Set<@Nullable Object> seenKeys = HashSet.newHashSet(itemCount);
                steps[index] = (item, _, _) -> {
                    context.measureValue(item);
                    return seenKeys.add(Values.canonicalize(item)) ? item : Values.ABSENT;
                };
            }
        }
        return steps;
    }
}
