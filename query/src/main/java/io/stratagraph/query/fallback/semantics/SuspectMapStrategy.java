package io.stratagraph.query.fallback.semantics;

import io.stratagraph.query.language.SuspectMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.AbstractLambdaTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ConstantTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.AllStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.AnyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.IsStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.NoneStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.WherePredicateStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeEdgeStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeElementStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ProjectStep;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.AbstractTraversalStrategy;
import org.jspecify.annotations.Nullable;

/** Makes the steps that match or compare a computed value refuse a {@link SuspectMap}. Only a traversal that has one needs it. */
public final class SuspectMapStrategy extends AbstractTraversalStrategy<TraversalStrategy.FinalizationStrategy>
        implements TraversalStrategy.FinalizationStrategy {

    @Override
    public void apply(Traversal.Admin<?, ?> root) {
        if (root.isRoot()) {
            Set<@Nullable Object> names = new HashSet<>(root.getSideEffects().keys());
            Steps.forEachStep(root, step -> names.addAll(step.getLabels()));
            Steps.forEachStep(root, step -> guardStep(step, names));
        }
    }

    /** {@code select()} seeks the {@code names} of labels and side effects in its input first, so a miss of one is no lost entry. */
    private static void guardStep(Step<?, ?> step, Set<@Nullable Object> names) {
        switch (step) {
            case MergeEdgeStep<?> _ ->
                List.of("mergeTraversal", "outVTraversal", "inVTraversal")
                        .forEach(field -> guardCriteria(step, field, names));
            case MergeElementStep<?, ?, ?> _ -> guardCriteria(step, "mergeTraversal", names);
            case ProjectStep<?, ?> project -> Steps.replaceStep(step, new TrackingProjectStep<>(project, names));
            case WherePredicateStep<?> where -> MappedModulator.wrapModulators(where, SuspectMapStrategy::checkValue);
            case IsStep<?> is when comparesWithItems(is.getPredicate()) -> guardInput(step);
            case AllStep<?, ?> _, AnyStep<?, ?> _, NoneStep<?, ?> _ -> guardInput(step);
            default -> {}
        }
    }

    private static void guardCriteria(Step<?, ?> merge, String fieldName, Set<@Nullable Object> names) {
        if (Steps.readArgument(merge, fieldName) instanceof Traversal.Admin<?, ?> child) {
            MappedModulator guarded = MappedModulator.mapFirst(
                    child,
                    child instanceof ConstantTraversal
                            ? SuspectMapStrategy::checkValue
                            : SuspectMapStrategy::checkComputedCriteria);
            Steps.writeField(merge, fieldName, new TrackingCriteria(guarded, names));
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

    /** Makes its result suspect if it missed a key of a suspect map, and so lacks an entry or has a substitute for it. */
    private static final class TrackingProjectStep<S, E> extends ProjectStep<S, E> {
        private final Set<@Nullable Object> names;

        TrackingProjectStep(ProjectStep<S, E> original, Set<@Nullable Object> names) {
            super(
                    original.getTraversal(),
                    original.getTraversalRing(),
                    original.getProjectKeys().toArray(String[]::new));
            this.names = names;
        }

        @Override
        @SuppressWarnings("unchecked")
        protected Map<String, E> map(Traverser.Admin<S> traverser) {
            Set<@Nullable Object> missedKeys = new HashSet<>();
            Map<String, E> result = SuspectMap.recordMissedKeys(missedKeys, () -> super.map(traverser));
            return names.containsAll(missedKeys) ? result : (Map<String, E>) (Map<?, ?>) new SuspectMap(result);
        }
    }

    /** Refuses a match or an endpoint whose traversal missed a key of a suspect map. */
    private static final class TrackingCriteria extends AbstractLambdaTraversal<Object, Object> {
        private final Set<@Nullable Object> names;

        TrackingCriteria(MappedModulator criteria, Set<@Nullable Object> names) {
            this.bypassTraversal = criteria;
            this.names = names;
        }

        @Override
        public Object next() {
            Set<@Nullable Object> missedKeys = new HashSet<>();
            Object criteria = SuspectMap.recordMissedKeys(missedKeys, super::next);
            if (!names.containsAll(missedKeys)) {
                throw SuspectMap.createRefusal();
            }
            return criteria;
        }

        @Override
        public String toString() {
            return bypassTraversal.toString();
        }
    }
}
