package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.structure.PassThroughStep;
import io.stratagraph.query.fallback.structure.WorkBudget;
import io.stratagraph.query.plan.value.Values;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ProductStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.UnfoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.SackValueStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.jspecify.annotations.Nullable;

/** Passes traversers on unchanged, and charges the request's budget where work or memory can grow without a read. */
final class BudgetStep extends AbstractStep<Object, Object> implements PassThroughStep {
    /** A slot in an array that grows by copying. */
    private static final int FOLDED_ITEM_BYTES = 12;

    private static final int PAIR_BYTES = 64;

    private final Consumer<Traverser<?>> charger;

    /** A child traversal gets further input, and a {@link RebulkStep} pauses the input of the steps before it. */
    private final boolean isEndFinal;

    /**
     * Set only with {@code isEndFinal}. Each {@code fold()} of a chain of upserts polls its input again
     * after the end, and would otherwise pass through all earlier steps.
     */
    private boolean hasInputEnded;

    private BudgetStep(Traversal.Admin<?, ?> traversal, Consumer<Traverser<?>> charger, boolean isEndFinal) {
        super(traversal);
        this.charger = charger;
        this.isEndFinal = isEndFinal;
    }

    static void insertInto(Traversal.Admin<?, ?> traversal, WorkBudget budget) {
        boolean isEndFinal = traversal.isRoot() && !TraversalHelper.hasStepOfClass(RebulkStep.class, traversal);
        for (int index = traversal.getSteps().size() - 1; index >= 0; index--) {
            Step<?, ?> step = traversal.getSteps().get(index);
            insertStep(traversal, index + 1, createOutputCharger(step, budget), isEndFinal);
            insertStep(traversal, index, createInputCharger(step, budget), isEndFinal);
        }
    }

    private static void insertStep(
            Traversal.Admin<?, ?> traversal, int index, @Nullable Consumer<Traverser<?>> charger, boolean isEndFinal) {
        if (charger != null) {
            traversal.addStep(index, new BudgetStep(traversal, charger, isEndFinal));
        }
    }

    private static @Nullable Consumer<Traverser<?>> createInputCharger(Step<?, ?> step, WorkBudget budget) {
        if (step instanceof RepeatStep.RepeatEndStep) {
            return input -> chargeValue(budget, input.get());
        }
        if (step instanceof FoldStep) {
            return input -> {
                budget.chargeWork(input.bulk());
                budget.chargeMemory(WorkBudget.BYTES_PER_UNIT + input.bulk() * FOLDED_ITEM_BYTES);
            };
        }
        if (step instanceof ProductStep<?, ?> product) {
            return createProductCharger(product, budget);
        }
        ToLongFunction<@Nullable Object> estimator = StepAllocations.findInputEstimator(step);
        return estimator == null ? null : input -> budget.chargeMemory(estimator.applyAsLong(input.get()));
    }

    private static @Nullable Consumer<Traverser<?>> createOutputCharger(Step<?, ?> step, WorkBudget budget) {
        if (step instanceof UnfoldStep) {
            return output -> chargeValue(budget, output.get());
        }
        if (step instanceof SackValueStep) {
            return output ->
                    budget.chargeMemory(StepAllocations.estimateShallowBytes(CopiedSack.getValue(output.sack())));
        }
        return StepAllocations.createsValue(step)
                ? output -> budget.chargeMemory(StepAllocations.estimateShallowBytes(output.get()))
                : null;
    }

    /** A loop can double the size of a value in each iteration. */
    private static void chargeValue(WorkBudget budget, @Nullable Object value) {
        budget.chargeWork(1 + StepAllocations.countUnits(value));
        budget.chargeMemory(WorkBudget.BYTES_PER_UNIT);
    }

    /** Charges all pairs before the first exists, which for a computed operand is at the end of its traversal. */
    private static Consumer<Traverser<?>> createProductCharger(ProductStep<?, ?> product, WorkBudget budget) {
        long[] inputSize = new long[1];
        Consumer<@Nullable Object> pairCharger = operand ->
                budget.chargeMemory(inputSize[0] * Values.getItems(operand).size() * PAIR_BYTES);
        for (Traversal.Admin<?, ?> child : product.getLocalChildren()) {
            insertStep(child, child.getSteps().size(), operand -> pairCharger.accept(operand.get()), false);
        }
        return input -> {
            inputSize[0] = Values.getItems(input.get()).size();
            pairCharger.accept(product.getParameterItems());
        };
    }

    @Override
    protected Traverser.Admin<Object> processNextStart() {
        if (hasInputEnded || !starts.hasNext()) {
            hasInputEnded = isEndFinal;
            throw FastNoSuchElementException.instance();
        }
        Traverser.Admin<Object> traverser = starts.next();
        charger.accept(traverser);
        return traverser;
    }

    @Override
    public void reset() {
        super.reset();
        hasInputEnded = false;
    }
}
