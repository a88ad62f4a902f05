package io.stratagraph.query.fallback.process;

import io.stratagraph.query.language.CountPredicates;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.IsStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CountGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;

/** Lets a test of a degree, such as {@code where(inE().count().is(lt(100)))}, stop counting at a supernode. */
final class CountLimiter {
    private CountLimiter() {}

    /** Limits the count in {@code count().is(predicate)} at the end of a condition, whose value nothing reads. */
    static void limitFinalCount(Traversal.Admin<?, ?> traversal) {
        if (StepPatterns.isExistenceTest(traversal)
                && traversal.getEndStep() instanceof IsStepContract<?> test
                && test.getPreviousStep() instanceof CountGlobalStep<?> count
                && !(count.getPreviousStep() instanceof RangeGlobalStepContract)
                && !TraversalHelper.anyStepRecursively(StepEffects::isEffect, traversal)) {
            Long limit = CountPredicates.findCountLimit(test.getPredicate());
            if (limit != null) {
                traversal.addStep(traversal.getSteps().size() - 2, new RangeGlobalStep<>(traversal, 0, limit));
            }
        }
    }
}
