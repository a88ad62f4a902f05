package io.stratagraph.query.fallback.semantics;

import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.model.value.EquivalenceMap;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.language.CanonicalPredicate;
import io.stratagraph.query.plan.value.ListOperation;
import io.stratagraph.query.plan.value.Values;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalSideEffects;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.PredicateTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.SideEffectCapable;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.BranchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DedupGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.FilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.HasStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.IsStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.PathFilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.WhereTraversalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.DedupLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.DifferenceStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.DisjunctStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GraphStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GroupCountStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GroupStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.IntersectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MatchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.TreeStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.VertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.AggregateStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.GroupCountSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.GroupSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.TreeSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ReducingBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.jspecify.annotations.Nullable;

/** Makes the steps that compare, sort or collect distinct values treat all representations of a value as that value. */
final class EqualityRewriter {
    private EqualityRewriter() {}

    static void rewritePredicates(Step<?, ?> step) {
        switch (step) {
            case HasStep<?> has -> {
                for (HasContainer container : List.copyOf(has.getHasContainers())) {
                    has.removeHasContainer(container);
                    has.addHasContainer(
                            new HasContainer(container.getKey(), CanonicalPredicate.convert(container.getPredicate())));
                }
            }
            case IsStep<?> is ->
                Steps.replaceStep(is, new IsStep<>(is.getTraversal(), CanonicalPredicate.convert(is.getPredicate())));
            case BranchStep<?, ?, ?> branch -> rewriteOptions(branch);
            default -> {}
        }
    }

    private static <S, E, M> void rewriteOptions(BranchStep<S, E, M> branch) {
        branch.getTraversalOptions()
                .replaceAll(option -> option.getValue0() instanceof PredicateTraversal<?> test
                                && test.getPredicate() instanceof P<?> predicate
                        ? option.setAt0(new PredicateTraversal<M>(CanonicalPredicate.convert(predicate)))
                        : option);
    }

    static void rewriteStep(Step<?, ?> step) {
        switch (step) {
            case DedupGlobalStep<?> dedup -> {
                if (!takesElements(dedup)
                        || !dedup.getLocalChildren().isEmpty()
                        || !dedup.getScopeKeys().isEmpty()) {
                    MappedModulator.wrapModulators(dedup, CanonicalValues::canonicalize);
                }
            }
            case OrderGlobalStep<?, ?> sort
            when sort.getLocalChildren().isEmpty() -> {
                // Inside group(), the step has already derived its comparator from having no modulator.
                OrderGlobalStep<?, ?> replacement = new OrderGlobalStep<>(sort.getTraversal());
                MappedModulator.wrapModulators(replacement, GremlinValues::toSortKey);
                Steps.replaceStep(sort, replacement);
            }
            case OrderGlobalStep<?, ?> sort -> MappedModulator.wrapModulators(sort, GremlinValues::toSortKey);
            case OrderLocalStep<?, ?> sort ->
                MappedModulator.wrapModulators(sort, value -> new SortKey(GremlinValues.toSortKey(value)));
            case PathFilterStep<?> filter
            when filter.getLocalChildren().isEmpty() -> Steps.replaceStep(filter, new SimplePathStep(filter));
            case PathFilterStep<?> filter -> MappedModulator.wrapModulators(filter, CanonicalValues::canonicalize);
            case TreeStep<?> tree -> MappedModulator.wrapModulators(tree, createInterner());
            case TreeSideEffectStep<?> tree -> MappedModulator.wrapModulators(tree, createInterner());
            case GroupStep<?, ?, ?> _, GroupCountStep<?, ?> _ -> mergeEquivalentKeys(step);
            case GroupSideEffectStep<?, ?, ?> _, GroupCountSideEffectStep<?, ?> _, AggregateStep<?> _ ->
                mergeEquivalentMembers(Steps.getSideEffects(step), ((SideEffectCapable<?, ?>) step).getSideEffectKey());
            case DedupLocalStep<?, ?> _ ->
                Steps.replaceStep(step, input -> List.of(EquivalenceMap.createSet(Values.getItems(input.get()))));
            case IntersectStep<?, ?> intersect ->
                SetOperationStep.replaceStep(step, ListOperation.INTERSECT, intersect.getParameterItems());
            case DifferenceStep<?, ?> difference ->
                SetOperationStep.replaceStep(step, ListOperation.DIFFERENCE, difference.getParameterItems());
            case DisjunctStep<?, ?> disjunct ->
                SetOperationStep.replaceStep(step, ListOperation.DISJUNCT, disjunct.getParameterItems());
            case MergeStep<?, ?> _ ->
                SetOperationStep.replaceStep(step, ListOperation.MERGE, Steps.readArgument(step, "parameterItems"));
            case WhereTraversalStep.WhereEndStep end ->
                end.getScopeKeys()
                        .forEach(variable ->
                                Steps.replaceStep(end, new WhereVariableStep(end.getTraversal(), variable)));
            case MatchStep.MatchEndStep end ->
                end.getMatchKey()
                        .ifPresent(variable ->
                                Steps.adaptInput(end, "unify", input -> unifyWithVariable(input, variable)));
            default -> {}
        }
    }

    private static boolean takesElements(Step<?, ?> step) {
        Step<?, ?> source = step.getPreviousStep();
        return source instanceof VertexStep || source instanceof EdgeVertexStep || source instanceof GraphStep;
    }

    /** Returns a function that maps each value to the first equivalent one that it was given. */
    private static UnaryOperator<Object> createInterner() {
        EquivalenceMap<Object> firstValues = new EquivalenceMap<>();
        return value -> value instanceof Element ? value : firstValues.computeIfAbsent(value, _ -> value);
    }

    @SuppressWarnings("unchecked")
    private static void mergeEquivalentKeys(Step<?, ?> group) {
        ((ReducingBarrierStep<?, Object>) group).setSeedSupplier(EquivalenceMap::new);
    }

    private static void mergeEquivalentMembers(TraversalSideEffects sideEffects, String key) {
        Object initialValue = sideEffects.get(key);
        if (initialValue instanceof Map<?, ?> entries) {
            EquivalenceMap<Object> map = new EquivalenceMap<>();
            map.putAll(entries);
            sideEffects.set(key, map);
        } else if (initialValue instanceof Set<?> members && !(initialValue instanceof BulkSet)) {
            sideEffects.set(key, EquivalenceMap.createSet(members));
        }
    }

    /** The end of a pattern compares with {@code equals}, so an equivalent value takes the variable's representation. */
    private static Traverser.Admin<Object> unifyWithVariable(Traverser.Admin<Object> input, String variable) {
        if (input.get() instanceof Element || !input.path().hasLabel(variable)) {
            return input;
        }
        Object boundValue = input.path().get(Pop.last, variable);
        return CanonicalValues.areEquivalent(input.get(), boundValue)
                ? Steps.substituteValue(input, boundValue)
                : input;
    }

    /** {@code order(local)} casts its keys to {@code Comparable}, which elements and collections are not. */
    private record SortKey(Object value) implements Comparable<SortKey> {
        @Override
        public int compareTo(SortKey other) {
            return Order.asc.compare(value, other.value);
        }
    }

    /** The end of {@code where(... .as(variable))}. */
    private static final class WhereVariableStep extends WhereTraversalStep.WhereEndStep {
        private final String variable;
        private @Nullable Object boundValue;

        WhereVariableStep(Traversal.Admin<?, ?> traversal, String variable) {
            super(traversal, variable);
            this.variable = variable;
        }

        @Override
        @SuppressWarnings({"rawtypes", "unchecked"})
        public void processStartTraverser(Traverser.Admin traverser) {
            boundValue = getSafeScopeValue(Pop.last, variable, traverser);
        }

        @Override
        protected boolean filter(Traverser.Admin<Object> traverser) {
            return CanonicalValues.areEquivalent(traverser.get(), boundValue);
        }
    }

    /** {@code simplePath()} or {@code cyclicPath()} without {@code by()}. A modulator would make it copy each path. */
    private static final class SimplePathStep extends FilterStep<Object> {
        private final PathFilterStep<?> original;

        SimplePathStep(PathFilterStep<?> original) {
            super(original.getTraversal());
            this.original = original;
        }

        @Override
        protected boolean filter(Traverser.Admin<Object> traverser) {
            Path path = traverser.path().subPath(original.getFromLabel(), original.getToLabel());
            Set<@Nullable Object> seenValues = new HashSet<>();
            List<Object> values = path.objects();
            // Hashing a collection for each path takes time in its size, and it can equal only another collection.
            boolean comparesCollections = hasSeveralCollections(values);
            for (Object value : values) {
                if (!comparesCollections && value instanceof Collection) {
                    continue;
                }
                if (!seenValues.add(value instanceof Element ? value : CanonicalValues.canonicalizeNullable(value))) {
                    return !original.isSimple();
                }
            }
            return original.isSimple();
        }

        private static boolean hasSeveralCollections(List<Object> values) {
            int count = 0;
            for (Object value : values) {
                count += value instanceof Collection ? 1 : 0;
            }
            return count > 1;
        }

        @Override
        public Set<TraverserRequirement> getRequirements() {
            return original.getRequirements();
        }

        @Override
        public String toString() {
            return original.toString();
        }
    }
}
