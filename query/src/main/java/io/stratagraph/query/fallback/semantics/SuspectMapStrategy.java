package io.stratagraph.query.fallback.semantics;

import io.stratagraph.query.language.SuspectMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ConstantTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.AllStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.AnyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.IsStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.NoneStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.WherePredicateStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeEdgeStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeElementStep;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.AbstractTraversalStrategy;

/** Makes the steps that match or compare a computed value refuse a {@link SuspectMap}. Only a traversal that has one needs it. */
public final class SuspectMapStrategy extends AbstractTraversalStrategy<TraversalStrategy.FinalizationStrategy>
        implements TraversalStrategy.FinalizationStrategy {

    @Override
    public void apply(Traversal.Admin<?, ?> root) {
        if (root.isRoot()) {
            Steps.forEachStep(root, SuspectMapStrategy::guardStep);
        }
    }

    private static void guardStep(Step<?, ?> step) {
        switch (step) {
            case MergeEdgeStep<?> _ ->
                List.of("mergeTraversal", "outVTraversal", "inVTraversal").forEach(field -> guardCriteria(step, field));
            case MergeElementStep<?, ?, ?> _ -> guardCriteria(step, "mergeTraversal");
            case WherePredicateStep<?> where -> MappedModulator.wrapModulators(where, SuspectMapStrategy::checkValue);
            case IsStep<?> is when comparesWithItems(is.getPredicate()) -> guardInput(step);
            case AllStep<?, ?> _, AnyStep<?, ?> _, NoneStep<?, ?> _ -> guardInput(step);
            default -> {}
        }
    }

    private static void guardCriteria(Step<?, ?> merge, String fieldName) {
        if (Steps.readArgument(merge, fieldName) instanceof Traversal.Admin<?, ?> child) {
            MappedModulator guarded = MappedModulator.mapFirst(
                    child,
                    child instanceof ConstantTraversal
                            ? SuspectMapStrategy::checkValue
                            : SuspectMapStrategy::checkComputedCriteria);
            Steps.writeField(merge, fieldName, guarded);
        }
    }

    /** A map that was built from the entries of a suspect map is empty too, and would match every element. */
    private static Object checkComputedCriteria(Object criteria) {
        if (criteria instanceof Map<?, ?> map && map.isEmpty()) {
            throw SuspectMap.createRefusal();
        }
        return checkValue(criteria);
    }

    /** Any other comparison has the same outcome whatever a map has lost, or tests it for being empty. */
    private static boolean comparesWithItems(P<?> predicate) {
        Object operand = predicate.getValue();
        return (Object) predicate.getBiPredicate() instanceof Compare
                && (operand instanceof Collection || (operand instanceof Map<?, ?> map && !map.isEmpty()));
    }

    private static void guardInput(Step<?, ?> step) {
        Steps.adaptInput(step, "refuseSuspectMap", input -> {
            SuspectMap.checkAbsent(input.get());
            return input;
        });
    }

    private static Object checkValue(Object value) {
        SuspectMap.checkAbsent(value);
        return value;
    }
}
