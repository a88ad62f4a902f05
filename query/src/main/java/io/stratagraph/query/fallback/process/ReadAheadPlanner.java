package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.structure.TransactionGraph;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.HasStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeOtherVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ElementMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.LabelStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertiesStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;

/** Forms the prefetch groups that reads alone do not: of the ids that a query names, and of the survivors of filters. */
final class ReadAheadPlanner {
    /** A loop runs its starts one at a time, so a small level of it is not worth a prefetch group of its own. */
    private static final int MIN_LOOP_PREFETCH_GROUP_SIZE = 32;

    private final Traversal.Admin<?, ?> root;
    private final TransactionGraph graph;
    private final LiteralLookups literals = new LiteralLookups();
    /** Whether the result depends on how the steps interleave, which buffering would change. */
    private boolean hasSideEffects;

    ReadAheadPlanner(Traversal.Admin<?, ?> root, TransactionGraph graph) {
        this.root = root;
        this.graph = graph;
    }

    void plan() {
        TraversalHelper.applyTraversalRecursively(
                traversal -> traversal.getSteps().forEach(this::inspectStep), root);
        literals.prefetch(root, graph);
        if (!hasSideEffects) {
            insertFrontierSteps(root, 1);
        }
    }

    private void inspectStep(Step<?, ?> step) {
        hasSideEffects |= StepEffects.isEffect(step);
        literals.inspectStep(step);
    }

    private void insertFrontierSteps(Traversal.Admin<?, ?> traversal, int minPrefetchGroupSize) {
        // Whether steps since the last read may have discarded or reordered the members of its prefetch group.
        boolean diverged = !traversal.isRoot();
        for (int index = 0; index < traversal.getSteps().size(); index++) {
            Step<?, ?> step = traversal.getSteps().get(index);
            if (diverged && readsVertices(step)) {
                traversal.addStep(index++, new FrontierStep<>(traversal, graph, minPrefetchGroupSize));
                diverged = false;
            }
            if (step instanceof RepeatStep<?> loop && loop.getRepeatTraversal() != null) {
                insertFrontierSteps(loop.getRepeatTraversal(), MIN_LOOP_PREFETCH_GROUP_SIZE);
            }
            if (step instanceof AdjacencyStep || step instanceof SearchStep) {
                diverged = false;
            } else {
                diverged |= !keepsPrefetchGroup(step);
            }
        }
    }

    private static boolean readsVertices(Step<?, ?> step) {
        return step instanceof AdjacencyStep
                || step instanceof HasStep
                || step instanceof PropertiesStep
                || step instanceof ElementMapStep
                || step instanceof LabelStep
                || (step instanceof TraversalParent parent
                        && !(step instanceof Barrier
                                && parent.getLocalChildren().isEmpty()));
    }

    private static boolean keepsPrefetchGroup(Step<?, ?> step) {
        return step instanceof NoOpBarrierStep || step instanceof EdgeVertexStep || step instanceof EdgeOtherVertexStep;
    }
}
