package io.stratagraph.front.fallback.process;

import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;

/**
 * Ends the input of a range once the range is full. TinkerPop's step takes one more traverser before it stops, so {@code
 * property(key, value).limit(1)} would change two elements and return one.
 */
final class WriteLimitStep<S> extends AbstractStep<S, S> {
    private final long limit;
    private long passedCount;

    private WriteLimitStep(Traversal.Admin<?, ?> traversal, long limit) {
        super(traversal);
        this.limit = limit;
    }

    /** Inserts a step before each range that follows a mutation. A range in a loop counts per iteration, and gets none. */
    static void insertInto(Traversal.Admin<?, ?> traversal) {
        boolean followsMutation = false;
        for (int index = 0; index < traversal.getSteps().size(); index++) {
            Step<?, ?> step = traversal.getSteps().get(index);
            if (followsMutation
                    && step instanceof RangeGlobalStepContract<?> range
                    && range.getHighRange() > 0
                    && !TraversalHelper.hasRepeatStepParent(traversal)) {
                traversal.addStep(index++, new WriteLimitStep<>(traversal, range.getHighRange()));
            }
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
