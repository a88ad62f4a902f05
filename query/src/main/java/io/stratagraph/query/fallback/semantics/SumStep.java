package io.stratagraph.query.fallback.semantics;

import io.stratagraph.model.value.NumberSum;
import io.stratagraph.query.plan.value.Reduction;
import java.util.Set;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ReducingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.jspecify.annotations.Nullable;

/**
 * {@code sum()}, {@code mean()} or {@code fold(seed, sum)} on a {@link NumberSum}.
 *
 * <p>{@code group()} merges the states of this barrier per key. A state is a {@code NumberSum}, or a number that
 * {@code withSideEffect()} supplied.
 */
final class SumStep extends ReducingBarrierStep<Object, Object> {
    private final String description;
    private final Function<NumberSum, @Nullable Number> finisher;
    private final boolean emitsWithoutInput;

    SumStep(Step<?, ?> original, Function<NumberSum, @Nullable Number> finisher) {
        super(original.getTraversal());
        this.description = original.toString();
        this.finisher = finisher;
        this.emitsWithoutInput = original instanceof FoldStep;
        setSeedSupplier(NumberSum::new);
        setReducingBiOperator((left, right) -> toSum(left).addAll(toSum(right)));
    }

    private static NumberSum toSum(@Nullable Object state) {
        return state instanceof NumberSum sum ? sum : new NumberSum().add(Reduction.requireNumber(state), 1);
    }

    @Override
    public Object projectTraverser(Traverser.Admin<Object> traverser) {
        return new NumberSum().add(Reduction.requireNumber(traverser.get()), traverser.bulk());
    }

    @Override
    public void processAllStarts() {
        if (emitsWithoutInput || starts.hasNext()) {
            super.processAllStarts();
        }
    }

    @Override
    public @Nullable Object generateFinalResult(@Nullable Object state) {
        return state instanceof NumberSum sum ? finisher.apply(sum) : state;
    }

    @Override
    public Set<TraverserRequirement> getRequirements() {
        return Set.of(TraverserRequirement.OBJECT, TraverserRequirement.BULK);
    }

    @Override
    public String toString() {
        return description;
    }
}
