package io.stratagraph.front.tinkerpop.process;

import io.stratagraph.front.tinkerpop.structure.TransactionGraph;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ConstantTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.Mutating;
import org.apache.tinkerpop.gremlin.process.traversal.step.SideEffectCapable;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.HasStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddEdgeStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeOtherVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ElementMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.LabelStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeElementStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertiesStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.FailStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.InjectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.ProfileSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.jspecify.annotations.Nullable;

/** Forms the cohorts that reads alone do not: of the ids that a query names, and of the survivors of filters. */
final class ReadAheadPlanner {
    /** A loop runs its starts one at a time, so a small level of it is not worth a cohort of its own. */
    private static final int MIN_LOOP_COHORT_SIZE = 32;

    private final Traversal.Admin<?, ?> root;
    private final TransactionGraph graph;
    private final List<@Nullable Object> namedIds = new ArrayList<>();
    /** Whether the result depends on how the steps interleave, which buffering would change. */
    private boolean hasSideEffects;

    ReadAheadPlanner(Traversal.Admin<?, ?> root, TransactionGraph graph) {
        this.root = root;
        this.graph = graph;
    }

    void plan() {
        TraversalHelper.applyTraversalRecursively(
                traversal -> traversal.getSteps().forEach(this::inspectStep), root);
        if (namedIds.size() > 1) {
            graph.getSearch().expectVertices(namedIds);
        }
        if (!hasSideEffects) {
            insertFrontierSteps(root, 1);
        }
    }

    private void inspectStep(Step<?, ?> step) {
        hasSideEffects |= step instanceof Mutating
                || step instanceof FailStep
                || (step instanceof SideEffectCapable && !(step instanceof ProfileSideEffectStep));
        if (step instanceof SearchStep<?, ?> search && search.returnsVertex() && search.getIds() != null) {
            namedIds.addAll(Arrays.asList(search.getIds()));
        } else if (step instanceof InjectStep<?> inject) {
            collectIds(Arrays.asList(inject.getInjections()));
        } else if (step instanceof MergeElementStep || step instanceof AddEdgeStepContract) {
            for (Traversal.Admin<?, ?> argument : ((TraversalParent) step).getLocalChildren()) {
                if (argument instanceof ConstantTraversal<?, ?> constant) {
                    collectIds(constant.next());
                }
            }
        }
    }

    /** Collects the vertices in {@code value}, and the ids in its maps that {@code mergeV} and {@code mergeE} take. */
    private void collectIds(@Nullable Object value) {
        if (value instanceof Vertex) {
            namedIds.add(value);
        } else if (value instanceof Collection<?> items) {
            items.forEach(this::collectIds);
        } else if (value instanceof Map<?, ?> map) {
            map.forEach((key, member) -> {
                if (key == T.id || key instanceof Direction) {
                    namedIds.add(member);
                } else {
                    collectIds(member);
                }
            });
        }
    }

    private void insertFrontierSteps(Traversal.Admin<?, ?> traversal, int minCohortSize) {
        // Whether steps since the last read may have discarded or reordered the members of its cohort.
        boolean diverged = !traversal.isRoot();
        for (int index = 0; index < traversal.getSteps().size(); index++) {
            Step<?, ?> step = traversal.getSteps().get(index);
            if (diverged && readsVertices(step)) {
                traversal.addStep(index++, new FrontierStep<>(traversal, graph, minCohortSize));
                diverged = false;
            }
            if (step instanceof RepeatStep<?> loop && loop.getRepeatTraversal() != null) {
                insertFrontierSteps(loop.getRepeatTraversal(), MIN_LOOP_COHORT_SIZE);
            }
            if (step instanceof AdjacencyStep || step instanceof SearchStep) {
                diverged = false;
            } else {
                diverged |= !keepsCohort(step);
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

    private static boolean keepsCohort(Step<?, ?> step) {
        return step instanceof NoOpBarrierStep || step instanceof EdgeVertexStep || step instanceof EdgeOtherVertexStep;
    }
}
