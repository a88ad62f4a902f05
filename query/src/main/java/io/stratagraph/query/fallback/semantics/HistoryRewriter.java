package io.stratagraph.query.fallback.semantics;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeOtherVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GraphStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MatchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertiesStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SelectOneStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SelectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.VertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.RequirementsStep;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.jspecify.annotations.Nullable;

/** Corrects {@code select(all, ...)} and {@code select(mixed, ...)}, which return every value of a step label. */
final class HistoryRewriter {
    private HistoryRewriter() {}

    static void rewriteStep(Step<?, ?> step) {
        switch (step) {
            case SelectOneStep<?, ?> select -> rewriteSelection(step, select.getPop(), select.getScopeKeys());
            case SelectStep<?, ?> select -> rewriteSelection(step, select.getPop(), select.getScopeKeys());
            default -> {}
        }
    }

    private static void rewriteSelection(Step<?, ?> step, Pop pop, Set<String> keys) {
        Traversal.Admin<?, ?> root = TraversalHelper.getRootTraversal(step.getTraversal());
        if ((pop == Pop.all || pop == Pop.mixed)
                && !Steps.requestsMerging(step)
                && keys.stream().anyMatch(key -> mayMiscountVisits(root, key))) {
            // Without the whole path, two visits of an equal value are recorded as one. With it, traversers of
            // different paths would not merge.
            root.addStep(new RequirementsStep<>(root, Set.of(TraverserRequirement.PATH)));
        }
        if (pop == Pop.mixed) {
            Steps.adaptInput(
                    step, "mixed values", input -> Steps.substituteValue(input, resolveMixedValues(input, keys)));
        }
    }

    /** A read step records each of its outputs. Another step records a visit correctly if it is the only one. */
    private static boolean mayMiscountVisits(Traversal.Admin<?, ?> root, String label) {
        if (TraversalHelper.hasStepOfAssignableClassRecursively(MatchStep.class, root)) {
            return true;
        }
        List<Step<?, ?>> labeledSteps = new ArrayList<>();
        Steps.forEachStep(root, step -> {
            if (step.getLabels().contains(label)) {
                labeledSteps.add(step);
            }
        });
        return !labeledSteps.stream().allMatch(HistoryRewriter::isReadStep)
                && (labeledSteps.size() > 1
                        || !labeledSteps.getFirst().getTraversal().isRoot());
    }

    private static boolean isReadStep(Step<?, ?> step) {
        return step instanceof GraphStep
                || step instanceof VertexStep
                || step instanceof EdgeVertexStep
                || step instanceof EdgeOtherVertexStep
                || step instanceof PropertiesStep;
    }

    /**
     * Returns a map from which the step selects {@code keys}. TinkerPop would append the later values to a first one that is a list,
     * and fail after a null.
     */
    private static Map<Object, @Nullable Object> resolveMixedValues(Traverser.Admin<Object> input, Set<String> keys) {
        Map<Object, @Nullable Object> scope = new HashMap<>();
        for (String key : keys) {
            if (input.get() instanceof Map<?, ?> map && map.containsKey(key)) {
                scope.put(key, map.get(key));
            } else if (!input.getSideEffects().exists(key) && input.path().hasLabel(key)) {
                List<?> values = input.path().get(Pop.all, key);
                scope.put(key, values.size() == 1 ? values.getFirst() : values);
            }
        }
        return scope;
    }
}
