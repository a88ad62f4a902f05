package io.stratagraph.query.fallback.process;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.query.fallback.structure.TransactionGraph;
import io.stratagraph.query.language.TieBreaker;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ValueTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.ConnectiveStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DedupGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.NotStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.TraversalFilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ConstantStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeOtherVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ElementMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.IdStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.LabelStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PathStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ProjectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertiesStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertyMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.IdentityStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.jspecify.annotations.Nullable;

/** Recognizes the steps that can be pushed down into the step before them. */
final class StepPatterns {
    static final int NO_LIMIT = AdjacencyQuery.NO_LIMIT;

    private StepPatterns() {}

    /** Returns the first step from {@code step} on that does more than merge equal traversers. */
    static Step<?, ?> skipBarriers(Step<?, ?> step) {
        Step<?, ?> current = step;
        while (current instanceof NoOpBarrierStep || current instanceof IdentityStep) {
            current = current.getNextStep();
        }
        return current;
    }

    /** Returns how many traversers the steps from {@code first} on pass or skip at most, or else no limit. */
    static int getLimit(Step<?, ?> first) {
        Step<?, ?> step = skipBarriers(first);
        while (isOneToOne(step)) {
            step = skipBarriers(step.getNextStep());
        }
        long high = step instanceof RangeGlobalStepContract<?> range ? range.getHighRange() : -1;
        return high < 0 || high > NO_LIMIT ? NO_LIMIT : Math.max(1, (int) high);
    }

    /** Returns whether {@code step} emits exactly one traverser for each input, and has no effect. */
    private static boolean isOneToOne(Step<?, ?> step) {
        return switch (step) {
            case IdStep<?> _, LabelStep<?> _, ElementMapStep<?, ?> _, ConstantStep<?, ?> _, EdgeOtherVertexStep _ ->
                true;
            case PropertyMapStep<?, ?> _, ProjectStep<?, ?> _ -> !StepEffects.hasEffects(step);
            case PathStep<?> path -> path.getLocalChildren().isEmpty();
            case EdgeVertexStep endpoint -> endpoint.getDirection() != Direction.BOTH;
            default -> false;
        };
    }

    /** Returns the order if {@code step} sorts by one property and breaks ties as storage does, or else null. */
    static @Nullable PropertyOrder getOrder(@Nullable Step<?, ?> step) {
        if (!(step instanceof OrderGlobalStep<?, ?> sort)
                || sort.getComparators().size() != 2
                || !((Object) sort.getComparators().getLast().getValue1() instanceof TieBreaker(PropertyOrder order))
                || order.key().isEmpty()
                || Graph.Hidden.isHidden(order.key())) {
            return null;
        }
        // A strategy of the client may have changed what the modulator reads.
        Traversal.Admin<?, ?> modulator = sort.getComparators().getFirst().getValue0();
        boolean readsKey = modulator instanceof ValueTraversal<?, ?> value
                ? value.getBypassTraversal() == null
                : modulator.getSteps().size() == 1 && modulator.getStartStep() instanceof PropertiesStep;
        return readsKey ? order : null;
    }

    /** Returns whether {@code step} is {@code dedup()} without step labels or a modulator. */
    static boolean isPlainDedup(Step<?, ?> step) {
        return step instanceof DedupGlobalStep<?> dedup
                && dedup.getScopeKeys().isEmpty()
                && dedup.getLocalChildren().isEmpty();
    }

    /** Returns whether the parent of {@code traversal} asks only if it has a result. */
    static boolean isExistenceTest(Traversal.Admin<?, ?> traversal) {
        Step<?, ?> parent = traversal.getParent().asStep();
        return parent instanceof TraversalFilterStep
                || parent instanceof NotStep
                || parent instanceof ConnectiveStep
                || (parent instanceof RepeatStep && !(traversal.getEndStep() instanceof RepeatStep.RepeatEndStep));
    }

    static TransactionGraph getGraph(Traversal.Admin<?, ?> traversal) {
        return (TransactionGraph)
                TraversalHelper.getRootTraversal(traversal).getGraph().orElseThrow();
    }
}
