package io.stratagraph.front.tinkerpop.process;

import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.IdentityStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.SideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.AbstractTraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.CountStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.EarlyLimitStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.IdentityRemovalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.InlineFilterStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.RepeatUnrollStrategy;

/**
 * Keeps {@link EarlyLimitStrategy} from merging two ranges, by putting an identity step between them. Its merge changes
 * results: an empty intersection also deletes the later steps, so {@code range(1, 2).limit(0).count()} yields nothing
 * instead of 0, and {@code skip(1).skip(1)} becomes an illegal range.
 */
final class RangeSeparationStrategy extends AbstractTraversalStrategy<TraversalStrategy.OptimizationStrategy>
        implements TraversalStrategy.OptimizationStrategy {
    @Override
    public void apply(Traversal.Admin<?, ?> traversal) {
        int previousRangeIndex = -1;
        for (int index = 0; index < traversal.getSteps().size(); index++) {
            Step<?, ?> step = traversal.getSteps().get(index);
            if (step instanceof RangeGlobalStepContract) {
                if (previousRangeIndex >= 0) {
                    traversal.addStep(previousRangeIndex + 1, new IdentityStep<>(traversal));
                    index++;
                }
                previousRangeIndex = index;
            } else if (!(step instanceof MapStep || step instanceof SideEffectStep)) {
                previousRangeIndex = -1;
            }
        }
    }

    /** These remove identity steps, add ranges or make them adjacent. */
    @Override
    public Set<Class<? extends OptimizationStrategy>> applyPrior() {
        return Set.of(
                IdentityRemovalStrategy.class,
                CountStrategy.class,
                InlineFilterStrategy.class,
                RepeatUnrollStrategy.class);
    }

    @Override
    public Set<Class<? extends OptimizationStrategy>> applyPost() {
        return Set.of(EarlyLimitStrategy.class);
    }
}
