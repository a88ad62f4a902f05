package io.stratagraph.query.fallback.semantics;

import io.stratagraph.query.language.SuspectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ConstantTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ValueTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.Mutating;
import org.apache.tinkerpop.gremlin.process.traversal.step.Scoping;
import org.apache.tinkerpop.gremlin.process.traversal.step.SideEffectCapable;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.AllStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.AnyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.IsStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.NoneStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.WherePredicateStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ElementMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FormatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeEdgeStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeElementStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertiesStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertyMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SelectOneStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SelectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.TraversalSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.AbstractTraversalStrategy;

/** Makes the steps that match or compare a computed value refuse a {@link SuspectMap}. Only a traversal that has one needs it. */
public final class SuspectMapStrategy extends AbstractTraversalStrategy<TraversalStrategy.FinalizationStrategy>
        implements TraversalStrategy.FinalizationStrategy {

    @Override
    public void apply(Traversal.Admin<?, ?> root) {
        if (root.isRoot()) {
            Set<Step<?, ?>> harmlessSteps = findTrailingSteps(root);
            Set<Step<?, ?>> discardedSteps = createStepSet();
            if (!mayMatchStoredValue(root, harmlessSteps)) {
                harmlessSteps.addAll(findValueSteps(root));
                discardedSteps.addAll(findDiscardedSteps(root));
            }
            Steps.forEachStep(root, step -> {
                if (step instanceof SelectOneStep || step instanceof SelectStep) {
                    ignoreHarmlessMisses(step, ((Scoping) step).getScopeKeys(), !harmlessSteps.contains(step));
                }
                if (!harmlessSteps.contains(step) && !discardedSteps.contains(step)) {
                    EntryReads.recordMisses(step);
                }
            });
            Steps.forEachStep(root, SuspectMapStrategy::guardStep);
        }
    }

    /**
     * Gives {@code select} an ordinary copy of a suspect input if its result reaches no match, or if its {@code keys} are labels or side
     * effects in scope, which it seeks in its input first.
     */
    private static void ignoreHarmlessMisses(Step<?, ?> select, Set<String> keys, boolean mayReachMatch) {
        boolean maySelectLabels = !followsUnlabeledSelect(select);
        Steps.adaptInput(select, "ignoreMissedKeys", input -> {
            if (!(input.get() instanceof SuspectMap map)) {
                return input;
            }
            boolean selectsLabels = maySelectLabels
                    && keys.stream()
                            .allMatch(key -> input.getSideEffects().exists(key)
                                    || input.path().hasLabel(key));
            return mayReachMatch && !selectsLabels ? input : Steps.substituteValue(input, new LinkedHashMap<>(map));
        });
    }

    /** Returns the steps of each {@code sideEffect()} that passes no value to a match, neither directly nor by a side effect. */
    private static Set<Step<?, ?>> findDiscardedSteps(Traversal.Admin<?, ?> root) {
        Set<Step<?, ?>> discardedSteps = createStepSet();
        Steps.forEachStep(root, step -> {
            if (step instanceof TraversalSideEffectStep<?> parent) {
                List<Step<?, ?>> steps = listSteps(parent.getLocalChildren().getFirst());
                if (steps.stream().noneMatch(SuspectMapStrategy::mayPassValueToMatch)) {
                    discardedSteps.addAll(steps);
                }
            }
        });
        return discardedSteps;
    }

    private static boolean mayPassValueToMatch(Step<?, ?> step) {
        return step instanceof MergeElementStep || step instanceof SideEffectCapable;
    }

    private static List<Step<?, ?>> listSteps(Traversal.Admin<?, ?> traversal) {
        List<Step<?, ?>> steps = new ArrayList<>();
        Steps.forEachStep(traversal, steps::add);
        return steps;
    }

    /** In {@code select('map').select('key')}, the first step has no purpose unless the second selects a key. */
    private static boolean followsUnlabeledSelect(Step<?, ?> step) {
        Step<?, ?> previous = step.getPreviousStep();
        return previous.getLabels().isEmpty()
                && (previous instanceof SelectOneStep
                        || (previous instanceof NoOpBarrierStep && followsUnlabeledSelect(previous)));
    }

    private static Set<Step<?, ?>> createStepSet() {
        return Collections.newSetFromMap(new IdentityHashMap<>());
    }

    /** Returns the steps after the last merge, whose results reach no match. */
    private static Set<Step<?, ?>> findTrailingSteps(Traversal.Admin<?, ?> root) {
        List<Step<?, ?>> allSteps = listSteps(root);
        // A step is listed after its children, so a loop follows the merges in its body.
        int firstTrailingIndex = allSteps.size();
        boolean hasPendingMerge = false;
        for (int index = 0; index < allSteps.size(); index++) {
            Step<?, ?> step = allSteps.get(index);
            hasPendingMerge |= step instanceof MergeElementStep;
            if (hasPendingMerge && step.getTraversal().isRoot()) {
                firstTrailingIndex = index + 1;
                hasPendingMerge = false;
            }
        }
        Set<Step<?, ?>> trailingSteps = createStepSet();
        trailingSteps.addAll(allSteps.subList(firstTrailingIndex, allSteps.size()));
        return trailingSteps;
    }

    /** Returns the steps that only compute a value to store. */
    private static Set<Step<?, ?>> findValueSteps(Traversal.Admin<?, ?> root) {
        Set<Step<?, ?>> valueSteps = createStepSet();
        Steps.forEachStep(root, step -> {
            for (Traversal.Admin<?, ?> child : listValueTraversals(step)) {
                List<Step<?, ?>> childSteps = listSteps(child);
                if (childSteps.stream().noneMatch(SuspectMapStrategy::mayPassValueToMatch)) {
                    valueSteps.addAll(childSteps);
                }
            }
        });
        return valueSteps;
    }

    /** Returns whether a step whose result may reach a match reads properties, and so perhaps a value that the statement has stored. */
    private static boolean mayMatchStoredValue(Traversal.Admin<?, ?> root, Set<Step<?, ?>> trailingSteps) {
        Set<Step<?, ?>> valueSteps = findValueSteps(root);
        Set<Step<?, ?>> discardedSteps = findDiscardedSteps(root);
        return listSteps(root).stream()
                .filter(step ->
                        !trailingSteps.contains(step) && !valueSteps.contains(step) && !discardedSteps.contains(step))
                .anyMatch(SuspectMapStrategy::readsProperties);
    }

    private static boolean readsProperties(Step<?, ?> step) {
        return switch (Steps.getOriginalStep(step)) {
            case PropertiesStep<?> _, PropertyMapStep<?, ?> _, ElementMapStep<?, ?> _, FormatStep<?> _ -> true;
            case TraversalParent parent -> parent.getLocalChildren().stream().anyMatch(SuspectMapStrategy::selectsKey);
            default -> false;
        };
    }

    private static boolean selectsKey(Traversal.Admin<?, ?> modulator) {
        return modulator instanceof MappedModulator mapped
                ? selectsKey(mapped.getBypassTraversal())
                : modulator instanceof ValueTraversal;
    }

    private static List<? extends Traversal.Admin<?, ?>> listValueTraversals(Step<?, ?> step) {
        if (step instanceof MergeElementStep) {
            return Stream.of("onCreateTraversal", "onMatchTraversal")
                    .<Traversal.Admin<?, ?>>mapMulti((field, children) -> {
                        if (Steps.readArgument(step, field) instanceof Traversal.Admin<?, ?> child) {
                            children.accept(child);
                        }
                    })
                    .toList();
        }
        return step instanceof Mutating && step instanceof TraversalParent parent
                ? parent.getLocalChildren()
                : List.of();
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
        SuspectMap.checkNoMissedKey();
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
