package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.structure.PassThroughStep;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;

/**
 * Ends the input of a range once the range is full. TinkerPop's step takes one more traverser before it stops, so {@code
 * property(key, value).limit(1)} would change two elements and return one, and
 * {@code repeat(...).until(...).limit(1)} would search for a second result.
 */
final class InputLimitStep<S> extends AbstractStep<S, S> implements PassThroughStep {
    private final long limit;
    private long passedCount;

    private InputLimitStep(Traversal.Admin<?, ?> traversal, long limit) {
        super(traversal);
        this.limit = limit;
    }

    /**
     * Inserts a step before each range. A range in a loop counts per iteration, and gets none. Nor does one that follows
     * only side effects, which Gremlin lets see the further traverser.
     */
    static void insertInto(Traversal.Admin<?, ?> traversal) {
        boolean followsMutation = false;
        boolean followsEffect = false;
        for (int index = 0; index < traversal.getSteps().size(); index++) {
            Step<?, ?> step = traversal.getSteps().get(index);
            if ((followsMutation || !followsEffect)
                    && step instanceof RangeGlobalStepContract<?> range
                    && range.getHighRange() > 0
                    && !TraversalHelper.hasRepeatStepParent(traversal)) {
                traversal.addStep(index++, new InputLimitStep<>(traversal, range.getHighRange()));
            }
            followsEffect = followsEffect || StepEffects.hasEffects(step);
            followsMutation = followsMutation || StepEffects.containsStep(step, StepEffects::isMutation);
        }
    }

    @Override
    protected Traverser.Admin<S> processNextStart() {
        if (passedCount >= limit) {
            throw FastNoSuchElementException.instance();
        }
        Traverser.Admin<S> traverser = starts.next();
        passedCount += Math.min(traverser.bulk(), limit - passedCount);
        return traverser;
    }

    @Override
    public void reset() {
        super.reset();
        passedCount = 0;
    }
}
